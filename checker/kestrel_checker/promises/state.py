"""What a node keeps of the state, and what it may claim to hold."""

from collections import defaultdict

from ..evidence import Evidence, who
from ..verdict import Verdict

#: `fill` is an estimate.
FILL_NOISE = 0.02


def verified_state_is_kept(evidence: Evidence, verdict: Verdict) -> None:
    """Only skipped blocks or a harmed disk may cost state: not a restart, and not pruning."""
    # By disk, because an old one must execute again what the one that it replaced had.
    executed = defaultdict(set)
    for event in evidence.record["final"]:
        executed[event["node"], evidence.timeline.of(event).harmed].add(event["height"])

    last: dict[int, dict] = {}
    for line in evidence.honest("status"):
        now = line["status"]
        if now["height"] is None:
            continue
        earlier, last[line["node"]] = last.get(line["node"]), line
        if earlier is None:
            continue
        before, condition = earlier["status"], evidence.timeline.of(line)
        restarted = earlier["t"] < condition.started
        # A process that is killed from outside may answer just after the time planned for its wipe.
        wiped = evidence.timeline.of(earlier).started < condition.harmed < condition.started
        harmed = wiped or condition.harmed > earlier["t"]
        # Damage may come to light at any time, and a jump shows as a height with no event.
        harmed = harmed or _was_ever_flipped(evidence, line)
        heights = range(before["height"] + 1, now["height"] + 1)
        if harmed or not executed[line["node"], condition.harmed].issuperset(heights):
            continue
        verdict.count("restarts compared", restarted)
        if now["fill"] < before["fill"] - FILL_NOISE or before["complete"] > now["complete"]:
            lost = f"went from holding {before['fill']:.4f} to {now['fill']:.4f}"
            verdict.breaks("keeps-state", f"{who(line)} {lost}" + " by a restart" * restarted)


def complete_is_true(evidence: Evidence, verdict: Verdict) -> None:
    """A node that says it is complete answers every query of an audit."""
    for line in evidence.honest("status"):
        if line["status"]["complete"] and line["status"]["fill"] < 1 - FILL_NOISE:
            verdict.breaks("true-complete", f"{who(line)} said `complete` while it was filling")
    queries = evidence.record.by_node("query")
    for audit in evidence.honest("audit"):
        if not audit["claimed_complete"]:
            continue
        verdict.count("audits", audit["cut_off"])
        asked = [
            query
            for query in queries[audit["node"]]
            if query["purpose"] == "audit" and audit["began"] <= query["asked"] <= audit["t"]
        ]
        answered = {query["account"] for query in asked if "ok" in query["reply"]}
        refused = {query["account"] for query in asked if "error" in query["reply"]} - answered
        if refused or not answered or not audit["answered_all"]:
            verdict.breaks("true-complete", f"{who(audit)} said `complete`, and lacks accounts")


def _was_ever_flipped(evidence: Evidence, line: dict) -> bool:
    flips = (step for step in evidence.record["step"] if step["step"]["do"] == "flip")
    return any(step["t"] < line["t"] and line["node"] in step["nodes"] for step in flips)
