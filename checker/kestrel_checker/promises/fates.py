"""What an honest node may say has become of a transfer that is in a final block."""

from ..evidence import SLACK_S, Evidence, who
from ..verdict import Verdict

#: A node finds every transfer of so many of the newest blocks, by default (docs/api.md).
INDEXED_BLOCKS = 3600
#: For this long after its start a node may say that it is not ready.
STARTING_S = 5.0


def fates_are_true(evidence: Evidence, verdict: Verdict) -> None:
    """A node names the right block, or says which heights it searched, and that is not one."""
    for line in evidence.honest("fate"):
        height, reply = evidence.replay.final.get(line["serial"]), line["reply"]
        if height is None or "lost" in reply:
            continue
        verdict.count("fates")
        if how := _falsehood(reply.get("ok") or reply["error"], height):
            verdict.breaks("fates", f"{who(line)} {how}, of a transfer in block {height}")


def fates_survive_restarts(evidence: Evidence, verdict: Verdict) -> None:
    """A node that had a block as final finds its transfers for as long as it keeps its disk."""
    finals, window = {}, min(INDEXED_BLOCKS, evidence.record.history_blocks or INDEXED_BLOCKS)
    for event in evidence.honest("final"):
        finals[event["node"], evidence.timeline.of(event).harmed, event["height"]] = event

    for line in evidence.honest("fate"):
        node, height = line["node"], evidence.replay.final.get(line["serial"])
        condition = evidence.timeline.of(line)
        final = finals.get((node, condition.harmed, height))
        if height is None or final is None or "lost" in line["reply"] or condition.flipped:
            continue
        storing = evidence.timeline.between(final["t"] - SLACK_S, final["t"] + SLACK_S)
        stored = not any(p.nodes[node].crashed or p.nodes[node].disk for p in storing)
        ready = max(final["t"] + SLACK_S, condition.woken + STARTING_S) < line["asked"]
        # Just after a fault of its disk it may still refuse, but say nothing else.
        refuses = line["reply"].get("error", {}).get("code") == "not_yet_available"
        lately = evidence.timeline.between(line["asked"] - (SLACK_S if refuses else 0), line["t"])
        ready = ready and not any(period.nodes[node].disk for period in lately)
        recent = evidence.head_at(line["t"]) - height < window
        if stored and ready and recent:
            verdict.count("fates after a restart", final["t"] < condition.started)
            if line["reply"].get("ok", {}).get("status") != "final":
                verdict.breaks("fates", f"{who(line)} did not find a transfer of block {height}")


def _falsehood(said: dict, height: int) -> str | None:
    kind = said.get("status") or said["code"]
    if kind not in ("pending", "parked", "final", "dropped", "not_found", "not_yet_available"):
        return f"failed with {kind}"
    if kind == "final" and said["height"] != height:
        return f"named block {said['height']}"
    if said.get("reason") == "conflict":
        return "said that another had taken the nonce"
    if kind in ("dropped", "not_found") and "searched" not in said:
        return f"said {kind}, and not where it had searched"
    if any(run["from"] <= height <= run["to"] for run in said.get("searched", [])):
        return "said that it had searched that block in vain"
    return None
