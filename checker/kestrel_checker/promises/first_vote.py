"""When a blank validator may hold its first vote back (P19 in docs/promises.md).

What the node says about that vote counts for nothing. Each condition is read off the record.
"""

from itertools import pairwise
from math import inf

from ..evidence import SLACK_S, Evidence

#: With no final block for this long, the chain has halted.
HALT_S = 3.0
#: A fill is advancing for so many seconds after each gain, and before its first.
ADVANCING_S = 15.0
#: A state that is further behind is no copy of the present one.
OLDEST_COPY_BLOCKS = 30
STEP_S = 0.5


def excused_s(evidence: Evidence, node: int, start: float, end: float, limit: float) -> float:
    """For how long from `start` the vote may wait. A break of `limit` seconds ends that."""
    if not evidence.timeline.at(start).nodes[node].fill:
        return 0.0
    end, gains = min(end, _first_vote_at(evidence, node, start)), _gains(evidence, node, start)
    excused = now = start
    while now < min(end, excused + limit):
        if (
            evidence.is_incomplete({"node": node, "t": now})
            and _is_advancing(gains, now)
            and _is_scarce(evidence, node, now)
            and evidence.head_at(now) > evidence.head_at(now - HALT_S)
        ):
            excused = now
        now += STEP_S
    return excused - start


def _first_vote_at(evidence: Evidence, node: int, time: float) -> float:
    """When the node first voted for a block with the disk that it has at `time`."""
    steps = (x for x in evidence.record["step"] if node in x["nodes"] and x["t"] <= time)
    lost = max((line["t"] for line in steps if _loses_votes(line["step"])), default=-inf)
    votes = (x for x in evidence.record["vote"] if x["node"] == node and x["step"] == "notarize")
    return next((vote["t"] for vote in votes if vote["t"] > lost), inf)


def _loses_votes(step: dict) -> bool:
    if step["do"] in ("restore", "flip"):
        return (step.get("under") or "consensus").startswith("consensus")
    return step["do"] in ("wipe", "init")


def _gains(evidence: Evidence, node: int, since: float) -> list[float]:
    """The times at which both its share of the state and the bytes of its fill had grown."""
    lines = [x for x in evidence.statuses(node, since, inf) if not x["status"].get("opening")]
    gains, held, fetched = [], 0.0, 0
    for earlier, line in pairwise(lines):
        held, status = min(held, earlier["status"]["fill"]), line["status"]
        if status["fill"] > held and status["fill_bytes"] > fetched:
            gains.append(line["t"])
            held, fetched = status["fill"], status["fill_bytes"]
    return gains


def _is_advancing(gains: list[float], now: float) -> bool:
    counted = [gain for gain in gains if gain <= now] or gains[:1]
    return any(abs(now - gain) <= ADVANCING_S for gain in counted)


def _is_scarce(evidence: Evidence, node: int, now: float) -> bool:
    """Whether at most f of the validators in the node's reach are complete."""
    head = evidence.head_at(now)
    signers = evidence.chain.set_after(head)
    complete = {
        evidence.vote_key(peer, now)
        for peer in evidence.timeline.at(now).peers(node)
        for line in evidence.statuses(peer, now - SLACK_S, now)
        if line["status"]["complete"] and line["status"]["height"] + OLDEST_COPY_BLOCKS >= head
    }
    return len(complete & signers.vote_keys) <= signers.faulty
