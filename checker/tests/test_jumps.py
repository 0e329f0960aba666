"""The repair after a jump excuses neither a restart nor a late return to duty."""

import pytest
from story import JOINER, Story

from kestrel_checker.promises import recovery


class Jumping(Story):
    """Each status names its process, and says that a node holds what `fills` has for it."""

    def __init__(self) -> None:
        self.processes, self.fills = {}, {}
        super().__init__()
        self.start([JOINER])
        self.blocks(3)

    def start(self, nodes: list[int], misbehave=()) -> None:
        super().start(nodes, misbehave)
        self.processes |= dict.fromkeys(nodes, self.now)

    def status(self, node: int) -> None:
        super().status(node, self.fills.get(node, 1.0))
        self.lines[-1]["status"]["started_ms"] = self.processes[node]

    def jump(self, nodes: list[int]) -> None:
        """Each in turn is away for a block."""
        for node in nodes:
            self.kill(node)
            self.block()
            self.fills[node] = 0.0
            self.start([node])
            self.block()


@pytest.mark.parametrize("jumpers", [[], [0]])
@pytest.mark.parametrize(("restarts", "broken"), [(False, []), (True, ["no-crash"])])
def test_no_node_may_start_itself_again(jumpers, restarts, broken):
    story = Jumping()
    story.jump(jumpers)
    story.blocks(6)
    if restarts:
        story.processes[0] = story.now
    story.fills.clear()
    story.blocks(2)
    assert list(story.verdict().broken) == broken


@pytest.mark.parametrize(("lies", "jumpers"), [(True, [1, 2, 3]), (False, [0, 1, 2, 3])])
def test_duty_is_due_in_time_although_jumps_have_left_nobody_complete(lies, jumpers):
    story = Jumping()
    if lies:
        story.kill(0)
        story.start([0], misbehave=["tease"])
    story.jump(jumpers)
    story.blocks(int(recovery.HARD_DUTY_S) + 2, voters=[0, 1, 2])
    story.fills.clear()
    story.blocks(3)
    assert list(story.verdict().broken) == ["duty"]
