"""What a node keeps of the state, and what it may claim to hold."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ..evidence import SLACK_S, Evidence, who
from ..verdict import Verdict

#: `fill` is a sum of floating-point numbers.
ROUNDING = 1e-9
#: The most that an account of a test network takes in a fragment (docs/protocol.md).
ACCOUNT_BYTES = 40
#: A part of the trie in which over three quarters has changed is sent whole (docs/sync.md).
CHANGED_ACCOUNT_BYTES = ACCOUNT_BYTES * 4 / 3
#: The share of the state that each jump may cost, for the top of the trie and for false matches.
JUMP_SHARE = 0.005
#: The share of a huge state that a fill may have received, and not yet stored.
UNSTORED_SHARE = 0.01
#: What a whole fill may cost beyond that, for requests that were sent twice.
SPARE_BYTES = 1_000_000


@dataclass(frozen=True)
class Change:
    """Two statuses in a row of one node, and what happened between them."""

    earlier: dict
    line: dict
    restarted: bool
    harmed: bool
    #: The heights that it passed without executing their blocks.
    skipped: list[int]


def verified_state_is_kept(evidence: Evidence, verdict: Verdict) -> None:
    """Only skipped blocks or a harmed disk may lower `fill`: no restart, power cut or pruning."""
    for change in _changes(evidence):
        if change.harmed or change.skipped:
            continue
        before, now = change.earlier["status"], change.line["status"]
        verdict.count("restarts compared", change.restarted)
        if now["fill"] < before["fill"] - ROUNDING or before["complete"] > now["complete"]:
            lost = f"went from holding {before['fill']:.4f} to {now['fill']:.4f}"
            how = f"{who(change.line)} {lost}" + " by a restart" * change.restarted
            verdict.breaks("keeps-state", how)


def nothing_is_fetched_twice(evidence: Evidence, verdict: Verdict) -> None:
    """A jump hides what a node still holds, but what it has lost shows in what it fetches again.

    Until it is complete, the fill of one disk may receive the state once, and what the skipped
    blocks changed. A disk that was complete may receive only the latter.
    """
    whole = ACCOUNT_BYTES * evidence.replay.accounts
    received: dict[int, float] = defaultdict(float)
    allowed: dict[int, float] = defaultdict(lambda: whole)
    for change in _changes(evidence):
        node, before, now = change.line["node"], change.earlier["status"], change.line["status"]
        if change.harmed:
            received[node], allowed[node] = 0, whole
            continue
        if change.skipped:
            changed = CHANGED_ACCOUNT_BYTES * len(evidence.replay.changed_in(change.skipped))
            allowed[node] += changed + JUMP_SHARE * whole
        if not change.restarted and _is_undisturbed(evidence, change):
            received[node] += now["fill_bytes"] - before["fill_bytes"]
        if not now["complete"]:
            continue
        verdict.count("fills weighed", received[node] > 0)
        what = "fill" if allowed[node] >= whole else "mending"
        _weigh(verdict, change.line, what, received[node], allowed[node] + SPARE_BYTES)
        received[node] = allowed[node] = 0


def unfinished_fills_are_lean(evidence: Evidence, verdict: Verdict) -> None:
    """A huge fill may outlast the run. Unless it has jumped, it has fetched only what it holds."""
    if not evidence.replay.is_huge:
        return
    received: dict[int, float] = defaultdict(float)
    last, jumped = {}, set()
    for change in _changes(evidence):
        node, before, now = change.line["node"], change.earlier["status"], change.line["status"]
        last[node] = change.line
        if change.harmed:
            received[node] = 0
            jumped.discard(node)
        elif change.skipped and before["fill"] > 0:
            jumped.add(node)
        elif not change.restarted and _is_undisturbed(evidence, change):
            received[node] += now["fill_bytes"] - before["fill_bytes"]
    whole = ACCOUNT_BYTES * evidence.replay.accounts
    for node, line in last.items():
        if node not in jumped and received[node] and not line["status"]["complete"]:
            verdict.count("unfinished fills weighed")
            most = (line["status"]["fill"] + UNSTORED_SHARE) * whole + SPARE_BYTES
            _weigh(verdict, line, "fill", received[node], most)


def complete_is_true(evidence: Evidence, verdict: Verdict) -> None:
    """A node that says it is complete answers every query of an audit."""
    for line in evidence.honest("status"):
        if line["status"]["complete"] and line["status"]["fill"] < 1 - ROUNDING:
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
            how = "lacks accounts" if refused else "gave no reply in the audit"
            verdict.breaks("true-complete", f"{who(audit)} said `complete`, and {how}")


def partial_state_is_met(evidence: Evidence, verdict: Verdict) -> None:
    """Breaks no promise. It counts how much of the evidence is about incomplete nodes."""
    answers = (query for query in evidence.honest("query") if "ok" in query["reply"])
    for what, lines in {"votes": evidence.honest("vote"), "answers": answers}.items():
        verdict.count(f"{what} of incomplete nodes", sum(map(evidence.is_incomplete, lines)))


def _weigh(verdict: Verdict, line: dict, what: str, received: float, most: float) -> None:
    how = f"{who(line)} had fetched {received / 1e6:.1f} MB, where {most / 1e6:.1f} were enough"
    if received > most:
        verdict.breaks("keeps-state", how)
    if received:
        verdict.measure(f"{what} nearest to its bound", received / most, how)


def _changes(evidence: Evidence) -> Iterator[Change]:
    # By disk, because an old one must execute again what the one that it replaced had.
    executed = defaultdict(set)
    for event in evidence.record["final"]:
        executed[event["node"], evidence.timeline.of(event).harmed].add(event["height"])

    last: dict[int, dict] = {}
    for line in evidence.honest("status"):
        if line["status"]["height"] is None:
            continue
        earlier = last.get(line["node"])
        if earlier and line["status"].get("opening") and _may_be_opening(evidence, earlier, line):
            # It cannot say yet. Its first word afterwards is held against its last word before.
            complete = earlier["status"]["complete"] and line["status"]["fill"] >= 1 - ROUNDING
            line = {**line, "status": {**line["status"], "complete": complete}}
        last[line["node"]] = line
        if earlier is None:
            continue
        condition = evidence.timeline.of(line)
        # A process that is killed from outside may answer just after the time planned for its wipe.
        wiped = evidence.timeline.of(earlier).started < condition.harmed < condition.started
        # Damage may come to light at any time, and a jump shows as a height with no event.
        harmed = wiped or condition.harmed > earlier["t"] or condition.flipped
        heights = range(earlier["status"]["height"] + 1, line["status"]["height"] + 1)
        skipped = [at for at in heights if at not in executed[line["node"], condition.harmed]]
        yield Change(earlier, line, earlier["t"] < condition.started, harmed, skipped)


def _may_be_opening(evidence: Evidence, earlier: dict, line: dict) -> bool:
    """A process opens its store once, so `opening` cannot hide a later loss."""
    return earlier["status"].get("opening") or earlier["t"] < evidence.timeline.of(line).started


def _is_undisturbed(evidence: Evidence, change: Change) -> bool:
    """Whether all that came meanwhile can have been true, asked for once, and stored in time."""
    node = change.line["node"]
    periods = evidence.timeline.between(change.earlier["t"] - SLACK_S, change.line["t"] + SLACK_S)
    lies = any(period.has_liars for period in periods)
    crashes = any(p.nodes[node].crashed for p in periods if p.start > change.earlier["t"])
    return not (lies or crashes or any(period.troubled for period in periods))
