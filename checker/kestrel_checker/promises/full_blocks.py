"""Blocks do not stay small beside a backlog (P43). checker/README.md lists what this lets pass."""

from itertools import accumulate
from math import inf

from ..backlog import left_out
from ..evidence import Evidence
from ..verdict import Verdict

#: Any machine and link carry a block of this size. It is also the least backlog.
FLOOR = 500
#: A block is small if it holds less than this share of what it had room and transfers for.
SMALL = 3 / 4
#: Of so many blocks in a row, at most the second number may be small.
IN_A_ROW, ALLOWED = 30, 15
#: So many transfers for each Mbit/s take under 3% of a link.
TRANSFERS_A_MBIT = 25
#: A quorum that makes a block final so soon after its first sight has time for a larger one.
QUICK_S = 0.5
#: A node whose threads run or wait for a core for longer than this, each second, may lack time.
BUSY_MS = 1000
#: The use of cores is taken over so long before and after a block.
AROUND_S = 2.5
#: For so long after a step, nodes may still be finding each other.
SETTLING_S = 10.0


def blocks_reach_the_floor(evidence: Evidence, verdict: Verdict) -> None:
    """Most blocks reach a size that even a slow machine carries."""
    _judge(evidence, verdict, room=FLOOR)


def blocks_reach_the_limit(evidence: Evidence, verdict: Verdict) -> None:
    """Most blocks reach the chain's limit, also beside a joiner."""
    limits = (evidence.chain.set_after(it).block_limit for it in range(evidence.replay.height))
    is_lossy = (evidence.record.run["scenario"].get("links") or {}).get("loss")
    if max(limits, default=0) > FLOOR and not is_lossy:
        _judge(evidence, verdict, room=inf)


def _judge(evidence: Evidence, verdict: Verdict, room: float) -> None:
    against = "the floor" if room == FLOOR else "the limit"
    room, left = min(room, _carried(evidence)), left_out(evidence)
    blocks = zip(evidence.replay.blocks, evidence.replay.shapes)
    sizes = [len(payments) + sum(shape.seals.values()) for payments, shape in blocks]
    small = [False] * len(left)
    for height in range(2, len(left)):
        limit = evidence.chain.set_after(height - 1).block_limit
        if left[height] >= min(FLOOR, limit) and _had_no_excuse(evidence, height):
            verdict.count(f"blocks beside a backlog, against {against}")
            small[height] = sizes[height] < SMALL * min(room, limit, sizes[height] + left[height])

    before = [0, *accumulate(small)]
    count, last = max(
        (before[h + 1] - before[max(h + 1 - IN_A_ROW, 0)], h) for h in range(len(left))
    )
    if count:
        heights = [h for h in range(max(last + 1 - IN_A_ROW, 0), last + 1) if small[h]]
        held, waiting = (sum(each[h] for h in heights) // count for each in (sizes, left))
        words = f"{count} of the {IN_A_ROW} blocks up to {last} held {held} transfers on average"
        words += f", and left out {waiting}"
        verdict.measure(f"most small blocks against {against}", count, words)
        if count > ALLOWED:
            verdict.breaks("full-blocks", words)


def _carried(evidence: Evidence) -> float:
    """The size of block that the thinnest link surely carries."""
    links = evidence.record.run["scenario"].get("links") or {}
    return TRANSFERS_A_MBIT * min(links.get(cap) or inf for cap in ("mbit_s", "joiner_mbit_s"))


def _had_no_excuse(evidence: Evidence, height: int) -> bool:
    """Whether the record shows that nothing was wrong, and that there was time for more."""
    parent, header = evidence.chain.headers[height - 1 : height + 1]
    now = evidence.seen_at(header)
    period = evidence.timeline.at(now)
    if period.start > now - SETTLING_S or period.troubled or period.has_liars:
        return False
    if any(
        evidence.final_at(it.height) - evidence.seen_at(it) > QUICK_S for it in (parent, header)
    ):
        return False
    running = [node for node, condition in enumerate(period.nodes) if condition.running]
    leader = evidence.chain.set_of(header.epoch).leader(header.epoch, header.view).vote_key
    leading = [node for node in running if evidence.vote_key(node, now) == leader]
    return (
        any(_reads_its_own_state(evidence, node, now) for node in leading)
        and all(_has_time(evidence, node, now) for node in running)
        and not _is_flooded(evidence, now)
    )


def _reads_its_own_state(evidence: Evidence, node: int, now: float) -> bool:
    said = [line["status"] for line in evidence.statuses(node, now - AROUND_S, now + AROUND_S)]
    slow = any("slow_reads" in it.get("host_warnings", []) for it in said)
    return bool(said) and all(it["complete"] for it in said) and not slow


def _has_time(evidence: Evidence, node: int, now: float) -> bool:
    lines = evidence.usage(node, now - AROUND_S, now + AROUND_S)
    if len(lines) < 2:
        return False
    used = [line["usage"]["cpu_ms"] + line["usage"].get("waited_ms", 0) for line in lines]
    # The sum falls when a thread ends, and then tells nothing.
    return used == sorted(used) and used[-1] - used[0] < BUSY_MS * (lines[-1]["t"] - lines[0]["t"])


def _is_flooded(evidence: Evidence, now: float) -> bool:
    """Junk ends with its step, and an attack with the next `heal`."""
    steps = [line for line in evidence.record["step"] if line["t"] <= now]
    ends = [line["ended"] for line in steps if line["step"]["do"] == "junk"]
    turns = [line["step"]["do"] for line in steps if line["step"]["do"] in ("attack", "heal")]
    return turns[-1:] == ["attack"] or any(now < end + SETTLING_S for end in ends)
