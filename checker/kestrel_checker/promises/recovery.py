"""Faults may cost time, but only so much. The definitions are in docs/lab.md."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import accumulate, pairwise
from math import inf

from ..evidence import SLACK_S, Evidence, who
from ..timeline import Period
from ..verdict import Verdict
from . import first_vote
from .first_vote import HALT_S

#: From the end of the faults until a node is on duty again.
DUTY_S = 10.0
#: After a halt, or among liars.
HARD_DUTY_S = 15.0
#: For a vote or an answer.
ON_TIME_S = 1.0
#: Blocks that a good answer may be behind.
MAX_LAG = 3
GOOD_SHARE = 0.99
#: In a larger set a validator does not lead for this long after its start (docs/consensus.md).
SMALL_SET, NEWCOMER_S = 20, 60.0
#: In this time every validator learns whether another is there, and whether it is complete.
KNOWN_S = 20.0
#: The fill of a huge state may outlast a run, if its pace in the last seconds would end it in time.
PACE_S, LONGEST_FILL_S = 180.0, 2 * 3600.0
#: For so long after a step, a node may still jump because of it.
JUMP_S = 60.0
#: A status of one process may be stamped so long after the step that starts the next.
STRAGGLING_S = 2
#: How a node ends when its disk is full (docs/disasters.md).
FULL_DISK_EXIT = "exit status: 1"


def nothing_stops(evidence: Evidence, verdict: Verdict) -> None:
    """No node ends by itself, the timeline runs to its end, and every fill completes."""
    record, timeline = evidence.record, evidence.timeline
    for line in record["exit"]:
        life = timeline.between(timeline.of(line).started, line["t"])
        if not any((period.nodes[line["node"]].disk or {}).get("full") for period in life):
            verdict.breaks("no-crash", f"{who(line)} ended: {line['how']}")
        elif line["how"] != FULL_DISK_EXIT:
            verdict.breaks("no-crash", f"{who(line)} ended on a full disk with {line['how']}")
        else:
            verdict.count("exits on a full disk")
    for line in record["failure"]:
        verdict.breaks("recovers", f"the run stopped at {line['t']:.0f} s: {line['why']}")
    if not record["end"] or evidence.chain.height == 0:
        verdict.breaks("recovers", "the record is cut short, or has no block")

    last = timeline.at(record.finish)
    for node, statuses in record.by_node("status").items():
        condition = last.nodes[node]
        if condition.active and condition.honest and condition.fill and not record["failure"]:
            since = [line["status"] for line in statuses if line["t"] >= last.start]
            # Whoever has said so must still say so in the closing audit.
            audits = [line for line in record.by_node("audit")[node] if line["t"] > record.finish]
            is_huge = evidence.replay.is_huge
            needs = _projected_fill_s(statuses, last.start, record.finish) if is_huge else inf
            if needs < LONGEST_FILL_S:
                verdict.count("fills excused since the run is too short for such a state")
                words = f"node {node} would need {needs / 60:.1f} minutes for the whole state"
                verdict.measure("slowest unfinished fill", needs, words)
            elif not any(status["complete"] for status in since):
                verdict.breaks("completes", f"node {node} was not complete in the end")
            elif not all(audit["claimed_complete"] for audit in audits):
                verdict.breaks("true-complete", f"node {node} took back its `complete`")


def no_node_restarts_itself(evidence: Evidence, verdict: Verdict) -> None:
    """Each status names its process, and only a step may bring another."""
    starts = [line for line in evidence.record["step"] if line["step"]["do"] == "start"]
    for node, statuses in evidence.record.by_node("status").items():
        times = [line["t"] for line in starts if node in line["nodes"]]
        for earlier, line in pairwise(statuses):
            if earlier["status"].get("started_ms") == line["status"].get("started_ms"):
                continue
            was_started = any(earlier["t"] - STRAGGLING_S <= time <= line["t"] for time in times)
            if evidence.timeline.of(earlier).honest and not was_started:
                verdict.breaks("no-crash", f"{who(line)} had started itself again")


def nodes_return_to_duty(evidence: Evidence, verdict: Verdict) -> None:
    """Holds every honest node to the limit each time that the faults end, not just the victims."""
    votes, queries = evidence.record.by_node("vote"), evidence.record.by_node("query")
    for period, end, limit in _calm_periods(evidence):
        if period.start < 0:
            verdict.count("starts before the record, excused until it began")
            period = replace(period, start=0.0)
        for node, condition in enumerate(period.nodes):
            if not (condition.active and condition.honest):
                continue
            if not _can_get_state(evidence, period, node):
                verdict.count("returns excused since nobody in reach had the state")
                continue
            voting = _voting_from(evidence, node, votes[node], period.start, end)
            if voting[0] - period.start > limit:
                waited = first_vote.excused_s(evidence, node, period.start, end, limit)
                verdict.count("first votes excused while the state was scarce", waited > 0)
                voting = (voting[0] - waited, *voting[1:])
            answering = _answering_from(evidence, queries[node], period.start, end)
            # A streak that the next fault cut short may yet have failed, so it gives no figure.
            (since, why), shown = max(voting[:2], answering[:2]), voting[2] and answering[2]
            took = since - period.start
            if took > limit:
                after = f"the {period.cause} at {period.start:.1f} s"
                why += _starvation(evidence, since)
                verdict.breaks("duty", f"node {node} took {took:.1f} s after {after}: {why}")
            verdict.count("returns to duty", shown)
            duty_s = round(took, 2) if shown or took > limit else None
            facts = {"node": node, "t": period.start, "after": period.cause, "limit_s": limit}
            verdict.recoveries.append({**facts, "duty_s": duty_s})


def returns_are_timed(evidence: Evidence, verdict: Verdict) -> None:
    """Breaks no promise. It times each node from its own return, also while others are away."""
    votes, queries = evidence.record.by_node("vote"), evidence.record.by_node("query")
    for node, start, end in _spans_fit_for_duty(evidence):
        if end - start < DUTY_S or evidence.head_at(start) == 0:
            continue
        voting = _voting_from(evidence, node, votes[node], start, end)
        since, why = max(voting[:2], _answering_from(evidence, queries[node], start, end)[:2])
        words = f"node {node} took {since - start:.1f} s from {start:.1f} s on: {why}"
        verdict.measure("slowest node from its own return", since - start, words)


def newcomers_do_not_lead(evidence: Evidence, verdict: Verdict) -> None:
    """Judged only while no fault keeps a newcomer from learning how old the others are."""
    for header in evidence.chain.headers[1:]:
        signers = evidence.chain.set_of(header.epoch)
        sight = evidence.first_sight.get(header.digest.hex())
        if len(signers.members) <= SMALL_SET or sight is None:
            continue
        now, nodes = sight["t"], evidence.timeline.at(sight["t"]).nodes
        # A Byzantine validator may claim any age, so it counts as neither old nor new.
        truthful = (n for n, c in enumerate(nodes) if c.active and not c.byzantine)
        began = {n: nodes[n].started for n in truthful}
        ages = {evidence.vote_key(node, now): now - time for node, time in began.items()}
        older = sum(ages.get(each.vote_key, 0) > NEWCOMER_S + SLACK_S for each in signers.members)
        if 3 * older <= len(signers.members):
            continue
        resting = {key for key, age in ages.items() if _should_rest(evidence, age, now)}
        # Most runs are too short to have any such block, and then show nothing about this promise.
        if any(each.vote_key in resting for each in signers.members):
            verdict.count("blocks while newcomers rested")
        if (leader := signers.leader(header.epoch, header.view).vote_key) in resting:
            how = f"block {header.height} has a leader {ages[leader]:.1f} s old"
            verdict.breaks("settles", how)


def filling_nodes_do_not_lead(evidence: Evidence, verdict: Verdict) -> None:
    """Judged once every node has had time to learn who is there, and who is complete."""
    for header in evidence.chain.headers[1:]:
        signers, now = evidence.chain.set_of(header.epoch), evidence.seen_at(header)
        period, since = evidence.timeline.at(now), now - KNOWN_S
        if len(signers.members) <= SMALL_SET or period.start > since or period.troubled:
            continue
        complete, filling = set(), set()
        for node, condition in enumerate(period.nodes):
            key, said = evidence.vote_key(node, now), evidence.completeness(node, since, now + 1)
            if key not in signers.vote_keys or not (condition.active and condition.honest):
                continue
            if said == {False}:
                filling.add(key)
            elif said == {True} and condition.started < since - NEWCOMER_S:
                complete.add(key)
        if filling and len(complete) >= 2 * signers.faulty:
            verdict.count("blocks while filling validators rested")
            if signers.leader(header.epoch, header.view).vote_key in filling:
                verdict.breaks("settles", f"block {header.height} has a leader that is filling")


def _projected_fill_s(statuses: list[dict], last_step: float, end: float) -> float:
    """How long a whole fill takes at its recent pace. Infinite unless it still moves at the end."""
    last = [line["status"] for line in statuses if end - DUTY_S <= line["t"] <= end]
    rose = last and all(last[0][field] < last[-1][field] for field in ("fill", "fill_bytes"))
    if not rose or last[-1]["complete"]:
        return inf
    fills = [(line["status"]["fill"], line["t"]) for line in statuses if line["t"] <= end]
    # A step may cause a jump, which sets `fill` back. Only new highs count after any later fall.
    settled = [it for it in fills if it[1] >= last_step] or fills[-1:]
    _, origin = min([it for it in settled if it[1] <= last_step + JUMP_S] or settled[:1])
    since = min(time for _, time in fills if time >= max(origin, end - PACE_S))
    gain = last[-1]["fill"] - max(fill for fill, time in fills if origin <= time <= since)
    if gain <= 0:
        return inf
    # A late step must not hide a standstill before it.
    low, low_at = min(it for it in fills if it[1] >= end - PACE_S)
    return max((fills[-1][1] - since) / gain, (fills[-1][1] - low_at) / (last[-1]["fill"] - low))


def _spans_fit_for_duty(evidence: Evidence) -> Iterator[tuple[int, float, float]]:
    """Each node's longest spans in which it runs in touch with a quorum, whoever else is away."""
    since: dict[int, float] = {}
    for period in evidence.timeline.between(-inf, evidence.record.finish):
        fit = _in_touch_with_a_quorum(evidence, period)
        yield from ((node, since.pop(node), period.start) for node in sorted(since.keys() - fit))
        since |= dict.fromkeys(fit - since.keys(), period.start)
    yield from ((node, start, evidence.record.finish) for node, start in since.items())


def _in_touch_with_a_quorum(evidence: Evidence, period: Period) -> set[int]:
    """The honest ones among the most nodes that hear the same others, if those have a quorum."""
    if any(it.lossy or it.skew or it.disk for it in period.nodes):
        return set()
    sides = defaultdict(set)
    for node, condition in enumerate(period.nodes):
        if condition.active:
            sides[condition.unheard_by].add(node)
    side = max(sides.values(), key=len, default=set())
    honest = {node for node in side if period.nodes[node].honest}
    return honest if _has_quorum(evidence, period, side) else set()


def _has_quorum(evidence: Evidence, period: Period, nodes: Iterable[int]) -> bool:
    signers = evidence.chain.set_after(evidence.head_at(period.start))
    keys = {evidence.vote_key(node, period.start) for node in nodes}
    keys -= evidence.byzantine_keys(period.start, period.start)
    return len(signers.vote_keys & keys) >= signers.quorum


def _can_get_state(evidence: Evidence, period: Period, node: int) -> bool:
    holders = [node, *period.useful_peers(node)]
    return any(evidence.has_held_state(holder, period.start + DUTY_S) for holder in holders)


def _should_rest(evidence: Evidence, age: float, now: float) -> bool:
    life = evidence.timeline.between(now - age, now)
    return age < NEWCOMER_S - SLACK_S and not any(period.troubled for period in life)


def _starvation(evidence: Evidence, until: float) -> str:
    """It excuses nothing, but tells the reader whether to suspect the machine."""
    worst = 0
    for lines in evidence.record.by_node("usage").values():
        waited = [x["usage"].get("waited_ms", 0) for x in lines if until - 4 <= x["t"] <= until + 1]
        worst = max([worst, *(later - earlier for earlier, later in zip(waited, waited[1:]))])
    return f" (a node then waited {worst} ms for cores in one second)" if worst else ""


def _calm_periods(evidence: Evidence) -> Iterator[tuple[Period, float, float]]:
    """Those in which no fault goes on but for liars and dead nodes, and a quorum runs."""
    for period in evidence.timeline.periods:
        end = min(evidence.record.finish, period.end)
        if period.cause not in ("start", "resume", "heal") or end - period.start < DUTY_S:
            continue
        head = evidence.head_at(period.start)
        running = [node for node, condition in enumerate(period.nodes) if condition.running]
        if _has_quorum(evidence, period, running) and not period.troubled:
            halted = head == evidence.head_at(period.start - HALT_S)
            liars = not all(period.nodes[node].honest for node in running)
            yield period, end, HARD_DUTY_S if halted or liars else DUTY_S


#: When a streak began, what came before it, and whether it ran its whole length.
Streak = tuple[float, str, bool]


def _voting_from(evidence: Evidence, node: int, votes: list, start: float, end: float) -> Streak:
    """The first streak of on-time votes. None is due outside the set, or to a Byzantine leader."""
    length = evidence.record.run["scenario"]["watch"]["streak"]
    cast = {vote["block"]: vote["t"] for vote in reversed(votes) if vote["step"] == "notarize"}
    key, why = evidence.vote_key(node, start), "no block was final before"
    streak: list = []
    is_founder = node < len(evidence.chain.genesis.validators)
    headers = evidence.chain.headers[evidence.head_at(start) + 1 :]
    signs = (key in evidence.chain.set_of(header.epoch).vote_keys for header in headers[:length])
    if not (all(signs) if headers else is_founder):
        return start, "", True

    for header in headers:
        if evidence.may_be_hidden(header):
            continue
        block = header.digest.hex()
        proposed = evidence.first_sight.get(block, {"t": start})["t"]
        if proposed + ON_TIME_S > end or len(streak) == length:
            break
        if block in cast and start <= cast[block] <= proposed + ON_TIME_S:
            streak.append(cast[block])
        else:
            how = f"{cast[block] - proposed:.2f} s late" if block in cast else "missing"
            streak, why = [], f"its vote at height {header.height} was {how}"
    return streak[0] if streak else end, why, len(streak) == length


def _answering_from(evidence: Evidence, queries: list, start: float, end: float) -> Streak:
    """The first window in which enough probes got good answers."""
    length = evidence.record.run["scenario"]["watch"]["streak"]
    probes = [q for q in queries if q["purpose"] in ("cold", "absent", "changed")]
    probes = [q for q in probes if start <= q["asked"] <= end - ON_TIME_S]
    probes.sort(key=lambda probe: probe["asked"])
    good = [_is_good(evidence, probe) for probe in probes]
    good_before = [0, *accumulate(good)]
    if not probes:
        return start, "", False

    last, why = 0, "it gave no good answer before"
    for first, probe in enumerate(probes):
        while last < len(probes) and probes[last]["asked"] <= probe["asked"] + length:
            last += 1
        whole = last < len(probes)
        # A window that is cut short has failed only if its full length could not have saved it.
        size = last - first if whole else max(last - first, len(probes) * length / (end - start))
        bad = (last - first) - (good_before[last] - good_before[first])
        if good[first] and bad <= (1 - GOOD_SHARE) * size:
            return probe["t"], why, whole
        if not good[first]:
            why = f"its reply to a probe at {probe['asked']:.1f} s was not good"
    return end, why, False


def _is_good(evidence: Evidence, probe: dict) -> bool:
    """That it is also right is judged elsewhere."""
    answer = probe["reply"].get("ok")
    recent = answer and answer["height"] + MAX_LAG >= evidence.head_at(probe["asked"])
    return bool(recent) and probe["t"] - probe["asked"] <= ON_TIME_S
