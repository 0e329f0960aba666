"""What an honest node may say about an account."""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import accumulate
from math import inf

from .. import trie
from ..evidence import CURRENT_S, SLACK_S, Evidence, who
from ..replay import encode
from ..timeline import Period
from ..verdict import Verdict
from ..wire import Invalid, require

#: So long after its lease has ended, a node needs a quorum to answer its poll (docs/network.md).
RENEWAL_S = 1.0


def answers_are_right(evidence: Evidence, verdict: Verdict) -> None:
    """A reply is the retryable refusal, or agrees with the replay at the height that it names."""
    for query in evidence.honest("query"):
        match query["reply"]:
            case {"error": error}:
                verdict.count("refusals")
                if (error["code"], error["retryable"]) != ("not_yet_available", True):
                    verdict.breaks("refusal", f"{who(query)} failed with {error['code']}")
            case {"ok": answer}:
                verdict.count("answers")
                verdict.count("proofs", "min_height" in query)
                try:
                    _check(evidence, query, answer)
                except Invalid as why:
                    about = f"account {query['account']} at height {answer['height']}"
                    verdict.breaks("right-answer", f"{who(query)}, {about}: {why}")


def heights_are_final(evidence: Evidence, verdict: Verdict) -> None:
    """An answer can be right, and still given before anyone could know."""
    earliest = _earliest_finality(evidence)
    for query, answer in _answered(evidence):
        height = answer["height"]
        if 0 < height < len(earliest) and query["t"] + SLACK_S < earliest[height]:
            verdict.breaks("final-height", f"{who(query)} answered before {height} was final")


def returning_nodes_catch_up(evidence: Evidence, verdict: Verdict) -> None:
    """After a start or a pause, a node does not answer from the time before it."""
    for query, answer in _answered_as_current(evidence):
        woken = min(evidence.timeline.of(query).woken, query["asked"])
        height, known_by = answer["height"], woken - CURRENT_S - SLACK_S
        if height >= evidence.head_at(known_by):
            continue
        if _is_hidden(evidence, height + 1, known_by) and _is_misled(evidence, query, height):
            verdict.count("answers from before a block that at most f knew to be final")
        else:
            verdict.breaks("catch-up", f"{who(query)} answered from before its return")


def answers_are_fresh(evidence: Evidence, verdict: Verdict) -> None:
    """No answer is older than a node may believe itself current."""
    for query, answer in _answered_as_current(evidence):
        is_old = answer["height"] < evidence.head_at(query["asked"] - CURRENT_S - SLACK_S)
        if is_old and _is_misled(evidence, query, answer["height"]):
            verdict.count("old answers that f + 1 validators backed")
        elif is_old:
            behind = evidence.head_at(query["asked"]) - answer["height"]
            verdict.breaks("fresh", f"{who(query)} answered from {behind} blocks ago")


def _check(evidence: Evidence, query: dict, answer: dict) -> None:
    height, number = answer["height"], query["account"]
    require(height <= evidence.replay.height, "no block is final there")
    header = evidence.chain.headers[height]
    require(answer["state_root"] == header.state_root.hex(), "that is not the final root")
    account = evidence.replay.account(number, height)
    require(answer["exists"] == (account is not None), f"`exists` is {answer['exists']}")
    said = int(answer["balance"]), int(answer["nonce"])
    require(said == (account or (0, 0)), f"it said {said}, not {account}")
    if "min_height" in query:
        require(height >= query["min_height"], "that is below `min_height`")
        require(proof := answer.get("proof"), "the proof is missing")
        if height > 0:
            require(proof["certificate"], "the proof has no certificate")
            proved = evidence.chain.check_final(proof["headers"], proof["certificate"])
            require(proved.digest == header.digest, "the proof is of another block")
        key = evidence.replay.population.key(number)
        value = trie.look_up(bytes.fromhex(proof["path"]), header.state_root, key)
        require(value == (account and encode(account)), "the proof shows something else")
    else:
        require(answer.get("proof") is None, "it has a proof that was not asked for")


def _answered(evidence: Evidence) -> Iterator[tuple[dict, dict]]:
    return ((q, q["reply"]["ok"]) for q in evidence.honest("query") if "ok" in q["reply"])


def _answered_as_current(evidence: Evidence) -> Iterator[tuple[dict, dict]]:
    """Less those that docs/network.md excuses: `stale`, and f + 1 liars."""

    @cache
    def is_outvoted(time: float, epoch: int) -> bool:
        """Whether more than f members of that epoch's set then attested to an old head."""
        nodes, signers = evidence.timeline.at(time).nodes, evidence.chain.set_of(epoch)
        lying = (n for n, node in enumerate(nodes) if node.active and "stale_head" in node.modes)
        keys = {evidence.vote_key(node, time) for node in lying}
        return sum(member.vote_key in keys for member in signers.members) > signers.faulty

    for query, answer in _answered(evidence):
        next_height = min(answer["height"] + 1, evidence.chain.height)
        epoch = next_height // evidence.chain.genesis.epoch_blocks
        time = evidence.timeline.at(query["asked"]).start
        if query["purpose"] != "audit" and not is_outvoted(time, epoch):
            yield query, answer


def _is_hidden(evidence: Evidence, height: int, time: float) -> bool:
    """Whether so few validators had called that height final that a quorum may not know of it."""
    signers = evidence.chain.set_of(height // evidence.chain.genesis.epoch_blocks)
    finals = (e for e in evidence.record["final"] if e["height"] >= height and e["t"] < time)
    knowing = {evidence.vote_key(event["node"], event["t"]) for event in finals}
    return sum(member.vote_key in knowing for member in signers.members) <= signers.faulty


def _is_misled(evidence: Evidence, query: dict, height: int) -> bool:
    """Whether f + 1 validators lied or were cut off with the node, as docs/network.md excuses.
    If the height was already old when the node came back, a quorum must have done so since."""
    signers = evidence.chain.set_of((height + 1) // evidence.chain.genesis.epoch_blocks)
    members = {member.vote_key for member in signers.members}
    node, asked, timeline = query["node"], query["asked"], evidence.timeline
    ahead = [event for event in evidence.record["final"] if event["height"] > height]

    def backers(period: Period, time: float) -> int:
        """Members in reach that lie, or whose process had not called a later block final yet."""
        knowing = {e["node"] for e in ahead if period.nodes[e["node"]].started < e["t"] < time}
        keys = {
            evidence.vote_key(other, period.start)
            for other, condition in enumerate(period.nodes)
            if condition.active
            and node not in condition.unheard_by
            and (other not in knowing or not condition.honest)
        }
        return len(keys & members)

    back = _back_without_a_lease(evidence, query)
    polled = (backers(period, period.start) for period in timeline.between(back, query["t"]))
    if evidence.final_at(height + 1) < back and all(count < signers.quorum for count in polled):
        return False
    since = asked - CURRENT_S - SLACK_S
    cut_off = (period for period in timeline.between(since, asked) if period.nodes[node].unheard_by)
    return any(backers(period, since) > signers.faulty for period in cut_off)


def _back_without_a_lease(evidence: Evidence, query: dict) -> float:
    """When the node was started, or else woken from a pause that no lease can have outlasted."""
    condition = evidence.timeline.of(query)
    asleep = condition.woken - CURRENT_S - RENEWAL_S - SLACK_S
    before = evidence.timeline.between(asleep, condition.woken)[:-1]
    is_short = any(period.nodes[query["node"]].active for period in before)
    return condition.started if is_short else condition.woken


def _earliest_finality(evidence: Evidence) -> list[float]:
    """For each height, a time before which no quorum had voted to finalize it or a descendant."""
    seen = defaultdict(dict)
    for vote in evidence.record["vote"]:
        if vote["step"] == "finalize":
            seen[vote["block"]].setdefault(vote["node"], vote["t"])
    unwatched = _unwatched(evidence)

    def voted(node: int, block: str) -> float:
        proposed = evidence.first_sight.get(block, {"t": -inf})["t"] - SLACK_S
        unseen = next((start for start, end in unwatched[node] if end >= proposed), inf)
        return min(seen[block].get(node, inf), unseen)

    own = []
    for header in evidence.chain.headers:
        times = sorted(voted(node, header.digest.hex()) for node in evidence.record.nodes)
        own.append(times[evidence.chain.set_of(header.epoch).quorum - 1])
    # The last block's certificate may be that of a descendant which the record lacks.
    if own[-1] == inf:
        own[-1] = evidence.final_at(evidence.chain.height)
    return list(accumulate(reversed(own), min))[::-1]


def _unwatched(evidence: Evidence) -> dict[int, list[tuple[float, float]]]:
    """For each node, the spans in which it may have voted without the lab hearing of it in time."""
    spans = defaultdict(list)
    for node, streams in evidence.record.by_node("stream").items():
        changes = [(-inf, False), *((line["t"], line["open"]) for line in streams), (inf, True)]
        closed = [(a, b) for (a, is_open), (b, _) in zip(changes, changes[1:]) if not is_open]
        for period in evidence.timeline.periods:
            if period.nodes[node].active and period.nodes[node].byzantine:
                spans[node].append((period.start, period.end))
            elif period.nodes[node].active:
                both = ((max(a, period.start), min(b, period.end)) for a, b in closed)
                spans[node] += [(a, b) for a, b in both if a < b]
                # A kill or a pause can fall between a vote and its event.
                if not evidence.timeline.at(period.end).nodes[node].active:
                    spans[node].append((period.end, period.end))
    return spans
