"""A node that undoes a jump starts itself again. That excuses only what it must."""

import pytest
from story import JOINER, Story

from kestrel_checker.promises import recovery

PATIENCE_S = 5


class Rewinding(Story):
    """Each status names its process, and says that a node holds what `fills` has for it."""

    def __init__(self) -> None:
        self.processes, self.fills = {}, {}
        super().__init__()
        network = self.lines[0]["scenario"]["network"]
        network["testnet_args"] = [f"--repair-patience-s={PATIENCE_S}"]
        self.start([JOINER])
        self.blocks(3)

    def start(self, nodes: list[int], misbehave=()) -> None:
        super().start(nodes, misbehave)
        self.processes |= dict.fromkeys(nodes, self.now)

    def status(self, node: int) -> None:
        super().status(node, self.fills.get(node, 1.0))
        self.lines[-1]["status"]["started_ms"] = self.processes[node]

    def jump(self, nodes: list[int], fill: float = 0.0) -> None:
        """Each in turn is away for a block."""
        for node in nodes:
            self.kill(node)
            self.block()
            self.fills[node] = fill
            self.start([node])
            self.block()

    def rewind(self, node: int, fill: float = 1.0) -> None:
        self.processes[node], self.fills[node] = self.now, fill


@pytest.mark.parametrize(
    ("jumps", "waits", "broken"),
    [(True, PATIENCE_S + 1, []), (True, 1, ["no-crash"]), (False, PATIENCE_S + 1, ["no-crash"])],
)
def test_a_node_starts_itself_again_only_when_a_repair_has_stood_still(jumps, waits, broken):
    story = Rewinding()
    story.jump([0] * jumps)
    story.blocks(waits)
    story.rewind(0)
    story.blocks(2)
    verdict = story.verdict()
    assert (list(verdict.broken), verdict.counts["rewinds"]) == (broken, 1)


@pytest.mark.parametrize(("back_to", "broken"), [(0.995, []), (0.5, ["keeps-state"])])
def test_a_rewind_may_lower_the_fill_only_to_a_nearly_whole_state(back_to, broken):
    story = Rewinding()
    story.jump([0], fill=0.999)
    story.blocks(PATIENCE_S + 1)
    story.rewind(0, back_to)
    story.blocks(2)
    story.fills.clear()
    story.blocks(2)
    assert list(story.verdict().broken) == broken


@pytest.mark.parametrize(
    ("lies", "jumpers", "broken"),
    [(True, [1, 2, 3], []), (True, [1, 3], ["duty"]), (False, [0, 1, 2, 3], ["duty"])],
)
def test_duty_waits_for_a_rewind_only_if_a_fault_has_left_nobody_complete(lies, jumpers, broken):
    story = Rewinding()
    if lies:
        story.kill(0)
        story.start([0], misbehave=["tease"])
    story.jump(jumpers)
    story.blocks(int(recovery.HARD_DUTY_S) + 2, voters=[0, 1, 2])
    story.rewind(JOINER)
    story.block()
    story.fills.clear()
    story.blocks(2)
    assert list(story.verdict().broken) == broken


@pytest.mark.parametrize("fault", ["wipe", "lie", "another lie", "rotten votes"])
def test_a_fault_from_which_all_have_recovered_excuses_no_later_rewind(fault):
    story = Rewinding()
    story.kill(0)
    if fault == "wipe":
        story.step("wipe", [0])
    elif fault == "rotten votes":
        story.step("flip", [0], under="consensus", bytes=3)
    elif fault == "lie":
        story.start([0], misbehave=["tease"])
        story.kill(0)
    story.start([0], misbehave=["late_block"] * (fault == "another lie"))
    story.blocks(int(recovery.HARD_DUTY_S) + 2)
    story.jump([0, 1, 2, 3])
    story.blocks(int(recovery.HARD_DUTY_S) + 2, voters=[0, 1, 2])
    story.rewind(JOINER)
    story.block()
    story.fills.clear()
    story.blocks(2)
    assert list(story.verdict().broken) == ["duty"]


@pytest.mark.parametrize(("is_late", "broken"), [(True, ["duty"]), (False, [])])
def test_a_rewind_beside_complete_nodes_gives_no_node_more_time(is_late, broken):
    story = Rewinding()
    story.jump([JOINER])
    story.blocks(PATIENCE_S + 1, voters=[0, 1, 2])
    story.rewind(JOINER)
    story.blocks(7 * is_late, voters=[0, 1, 2])
    story.blocks(12)
    assert list(story.verdict().broken) == broken


@pytest.mark.parametrize(("jumpers", "broken"), [([1, 2, 3], []), ([3], ["duty"])])
def test_an_early_rewind_beside_a_liar_gives_more_time_only_if_nobody_is_complete(jumpers, broken):
    story = Rewinding()
    story.kill(0)
    story.start([0], misbehave=["tease"])
    story.jump(jumpers)
    story.blocks(PATIENCE_S + 1, voters=[0, 1, 2])
    story.rewind(JOINER)
    story.blocks(int(recovery.HARD_DUTY_S) - 3, voters=[0, 1, 2])
    story.fills.clear()
    story.blocks(12)
    assert list(story.verdict().broken) == broken
