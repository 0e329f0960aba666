"""What a block's timestamp says."""

from ..evidence import SLACK_S, Evidence
from ..verdict import Verdict

#: How far ahead of a voter's clock a timestamp may be (docs/protocol.md).
BOUND_S = 3600


def stamps_are_their_leaders_clocks(evidence: Evidence, verdict: Verdict) -> None:
    """Honest leaders with true clocks stamp rising times, none in the future, whatever the others
    stamp between them. No final block is stamped over an hour ahead of every clock."""
    steps = (line["step"] for line in evidence.record["step"])
    fastest = max([0, *(step["seconds"] for step in steps if step["do"] == "skew")])
    latest, checked = None, 0
    for header in evidence.chain.headers[1:]:
        sight = evidence.first_sight.get(header.digest.hex())
        seen = sight["t"] if sight else evidence.final_at(header.height)
        ahead = header.timestamp / 1000 - evidence.record.run["unix_s"] - seen - SLACK_S
        is_true = _has_a_true_clock(evidence, header, seen)
        if ahead > (0 if is_true else BOUND_S + fastest):
            verdict.breaks("one-chain", f"block {header.height} is stamped in the future")
        elif is_true:
            if latest and header.timestamp <= latest.timestamp:
                verdict.breaks("one-chain", f"time runs backwards at block {header.height}")
            latest, checked = header, checked + 1
    verdict.count("timestamps of true clocks", checked)


def _has_a_true_clock(evidence: Evidence, header, seen: float) -> bool:
    """Whether its leader was honest and not skewed in the seconds in which it can have built it."""
    leader = evidence.chain.set_of(header.epoch).leader(header.epoch, header.view)
    return not any(
        (condition.skewed or not condition.honest)
        and evidence.vote_key(node, seen) == leader.vote_key
        for period in evidence.timeline.between(seen - 5 * SLACK_S, seen)
        for node, condition in enumerate(period.nodes)
    )
