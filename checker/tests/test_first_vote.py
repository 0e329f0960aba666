"""A blank validator's first vote may wait, but only while every condition for that holds."""

from collections.abc import Callable

import pytest
from story import JOINER, STREAK, Story


class Join(Story):
    """Each node's status has the share of the state that `fills` gives it, by the height."""

    def __init__(self) -> None:
        super().__init__()
        self.fills: dict[int, Callable[[int], float]] = {
            1: lambda _: 0.5,
            2: lambda _: 0.5,
            JOINER: lambda height: height / 100,
        }

    def status(self, node: int) -> None:
        fill = self.fills.get(node, lambda _: 1.0)(self.head.height)
        super().status(node, fill, fetched=int(100 * fill))
        self.last("status")["status"]["first_vote"] = "waits_for_copies"

    def join(self, fill: bool = True) -> None:
        self.blocks(3)
        self.start([JOINER])
        self.last("step")["step"]["fill"] = fill

    def is_late_after(self, blocks: int) -> bool:
        """Whether `duty` is broken if the joiner lets so many more blocks go by, and then votes."""
        self.blocks(blocks, voters=[0, 1, 2])
        self.blocks(STREAK + 3)
        return any(how.startswith(f"node {JOINER}") for how in self.verdict().broken["duty"])


@pytest.fixture
def story() -> Join:
    return Join()


def test_the_first_vote_may_wait_while_the_state_is_scarce(story: Join) -> None:
    story.join()
    assert not story.is_late_after(40)


@pytest.mark.parametrize("node", [1, JOINER])
@pytest.mark.parametrize(("blocks", "is_late"), [(7, False), (12, True)])
def test_the_first_vote_is_due_once_enough_are_complete(
    story: Join, node: int, blocks: int, is_late: bool
) -> None:
    story.join()
    story.blocks(20, voters=[0, 1, 2])
    del story.fills[node]
    assert story.is_late_after(blocks) == is_late


def test_the_first_vote_may_not_wait_with_the_fill_off(story: Join) -> None:
    story.join(fill=False)
    assert story.is_late_after(12)


@pytest.mark.parametrize(("most", "blocks"), [(0, 12), (0.1, 40)])
def test_the_first_vote_may_not_wait_for_a_fill_that_stands_still(
    story: Join, most: float, blocks: int
) -> None:
    story.fills[JOINER] = lambda height: min(height / 100, most)
    story.join()
    assert story.is_late_after(blocks)


@pytest.mark.parametrize(("gap", "is_late"), [(14, False), (28, True)])
def test_a_later_gain_does_not_excuse_a_long_standstill(
    story: Join, gap: int, is_late: bool
) -> None:
    story.fills[JOINER] = lambda height: ((height >= 5) + (height >= 5 + gap)) / 100
    story.join()
    assert story.is_late_after(gap + 5) == is_late


def test_the_first_vote_may_not_wait_through_a_halt(story: Join) -> None:
    story.join()
    story.blocks(5, voters=[0, 1, 2])
    story.now += 20
    assert story.is_late_after(5)


def test_a_validator_that_has_voted_with_its_disk_may_not_wait(story: Join) -> None:
    story.join()
    story.block()
    story.kill(JOINER)
    story.start([JOINER])
    assert story.is_late_after(12)
