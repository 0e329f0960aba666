"""Small blocks beside a backlog break `full-blocks`, unless the record shows a reason for them."""

from collections.abc import Callable

import pytest
from story import JOINER, NODES, Story

from kestrel_checker.promises import full_blocks

LIMIT, FLOOR = 16, 8
ACCEPTED: dict = {"ok": {"accepted": 0, "rejected": []}}


def refusal(code: str) -> dict:
    return {"error": {"code": code, "retryable": True}}


@pytest.fixture(autouse=True)
def low_floor(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(full_blocks, "FLOOR", FLOOR)


class Backlog(Story):
    """Account 0 pays itself `waiting` times, and each block takes the next `size` of those."""

    def __init__(self, waiting: int = 200) -> None:
        super().__init__(block_limit=LIMIT)
        self.size, self.waiting, self.quorum_s = 0, waiting, 0.0
        #: What each node adds to its usage with each block, and what its status says besides.
        self.spends = {node: {"cpu_ms": 100, "waited_ms": 300} for node in NODES}
        self.says: dict = {}
        self.start([JOINER])
        self.blocks(10)
        self.note("batch", first=0, transfers=[(0, 0, 1, n) for n in range(waiting)], flaws=[])

    def offer(self, first: int = 0, reply: dict = ACCEPTED) -> None:
        serials = list(range(first, self.waiting))
        self.note("submission", node=1, sent=self.now, serials=serials, reply=reply)

    def pay(self) -> dict[int, tuple]:
        balance, paid = self.accounts[0]
        nonces = range(paid, min(paid + self.size, self.waiting))
        self.accounts[0] = balance, paid + len(nonces)
        return {nonce: (0, 0, 1, nonce) for nonce in nonces}

    def status(self, node: int) -> None:
        super().status(node)
        self.lines[-1]["status"] |= self.says
        usage = {what: ms * self.head.height for what, ms in self.spends[node].items()}
        self.note("usage", node=node, usage=usage)

    def run(self, blocks: int, size: int) -> None:
        def wait(_: object) -> None:
            self.now += self.quorum_s

        self.size = size
        for _ in range(blocks):
            self.block(before_final=wait)

    def complaints(self, timed: bool = False) -> list[str]:
        """Once the rest has become final."""
        while self.accounts[0][1] < self.waiting:
            self.run(1, LIMIT)
        verdict = self.verdict(timed)
        assert verdict.counts["transfers"] == self.waiting
        return verdict.broken["full-blocks"]


@pytest.mark.parametrize("reply", [ACCEPTED, refusal("mempool_full")])
def test_small_blocks_beside_a_backlog(reply: dict) -> None:
    story = Backlog()
    story.offer(reply=reply)
    story.run(21, size=5)
    words = "16 of the 30 blocks up to {} held 5 transfers on average, and left out 132"
    assert story.complaints() in ([words.format(last)] for last in range(31, 46))


@pytest.mark.parametrize(("blocks", "size"), [(20, 5), (30, 6)])
def test_fewer_such_blocks_or_larger_ones_pass(blocks: int, size: int) -> None:
    story = Backlog()
    story.offer()
    story.run(blocks, size)
    assert not story.complaints()


def restart(story: Backlog, node: int, misbehave: tuple = ()) -> None:
    story.kill(node)
    story.start([node], misbehave)


def thin_link(story: Backlog) -> None:
    story.lines[0]["scenario"]["links"] = {"mbit_s": None, "joiner_mbit_s": 0.1}


CASES: dict[str, tuple[Callable[[Backlog], object], bool]] = {
    "a dead node": (lambda it: it.kill(2), False),
    "a restart of another node": (lambda it: restart(it, 2), False),
    "a restart of the node that took them": (lambda it: restart(it, 1), True),
    "a slow quorum": (lambda it: setattr(it, "quorum_s", 0.6), True),
    "a busy node": (lambda it: it.spends[2].update(cpu_ms=900), True),
    "a starved node": (lambda it: it.spends[2].update(waited_ms=1100), True),
    "incomplete leaders": (lambda it: it.says.update(complete=False, fill=0.5), True),
    "slow reads": (lambda it: it.says.update(host_warnings=["slow_reads"]), True),
    "a liar": (lambda it: restart(it, 2, ("junk_block",)), True),
    "lost packets": (lambda it: it.step("loss", [2], share=0.1), True),
    "a thin link": (thin_link, True),
    "an attack": (lambda it: it.step("attack", [2]), True),
    "an attack that ended": (lambda it: (it.step("attack", [2]), it.step("heal", [])), False),
    "junk": (lambda it: (it.step("junk", [2]), it.lines[-1].update(ended=it.now + 15)), True),
}


@pytest.mark.parametrize("case", CASES)
def test_what_excuses_small_blocks(case: str) -> None:
    story, (plant, excuses) = Backlog(), CASES[case]
    story.offer()
    plant(story)
    story.run(30, size=3)
    assert bool(story.complaints()) != excuses


@pytest.mark.parametrize(("first", "reply"), [(100, ACCEPTED), (0, refusal("sender_full"))])
def test_transfers_behind_a_gap_or_over_a_senders_share_are_no_backlog(
    first: int, reply: dict
) -> None:
    story = Backlog()
    story.offer(first, reply)
    story.run(30, size=3)
    assert not story.complaints()


@pytest.mark.parametrize(
    ("held", "timed", "broken"), [(20, True, False), (25, True, True), (25, False, False)]
)
def test_blocks_may_not_stay_at_the_floor_where_times_count(
    held: int, timed: bool, broken: bool
) -> None:
    story = Backlog(waiting=300)
    story.offer()
    story.run(held, size=FLOOR)
    assert bool(story.complaints(timed)) == broken
