"""What a block's timestamp says."""

from math import inf

from ..evidence import SLACK_S, Evidence
from ..verdict import Verdict

#: How far ahead of a voter's clock a timestamp may be (docs/protocol.md).
BOUND_S = 3600


def stamps_are_their_leaders_clocks(evidence: Evidence, verdict: Verdict) -> None:
    """Less the skew of its leader's clock, each timestamp is after the last and not in the future.
    Only a Byzantine leader is excused, and none may stamp over an hour ahead of every clock."""
    steps = (line["step"] for line in evidence.record["step"])
    fastest = max([0, *(step["seconds"] for step in steps if step["do"] == "skew")])
    latest, checked = -inf, 0
    for header in evidence.chain.headers[1:]:
        stamp = header.timestamp / 1000
        # The block can have been built at any time in these seconds, and so under any such skew.
        leader = evidence.leader_of(header, 5 * SLACK_S)
        skews = [condition.skew for condition in leader] or [0]
        may_lie = any(condition.byzantine for condition in leader)
        allowed = BOUND_S + fastest if may_lie else max(skews)
        if stamp - allowed > evidence.record.wall_clock(evidence.seen_at(header) + SLACK_S):
            verdict.breaks("one-chain", f"block {header.height} is stamped in the future")
        elif not may_lie:
            if stamp - min(skews) <= latest:
                verdict.breaks("one-chain", f"time runs backwards at block {header.height}")
            latest, checked = max(latest, stamp - max(skews)), checked + 1
    verdict.count("timestamps of true clocks", checked)
