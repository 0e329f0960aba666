"""All that a judge of a promise may look at."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Container, Iterator
from copy import copy
from functools import cache
from itertools import accumulate
from math import inf

from . import bls
from .chain import Chain
from .ledger import Header, Proposal
from .record import Record
from .replay import Replay
from .timeline import Condition, Timeline
from .wire import Reader, varint

#: How much later than another the lab may stamp a line that a node sent at the same moment.
SLACK_S = 2.0
#: For how long one piece of evidence keeps a node current (docs/network.md).
CURRENT_S = 3.5
#: The lab waits so long for a reply (docs/record.md).
REPLY_S = 2.0


class Evidence:
    def __init__(self, record: Record, timeline: Timeline, chain: Chain, replay: Replay) -> None:
        self.record, self.timeline, self.chain, self.replay = record, timeline, chain, replay
        self._nodes: Container[int] = record.nodes
        self._statuses, self._usage = record.by_node("status"), record.by_node("usage")
        #: The first sight anywhere of each block, by its hash in hex.
        self.first_sight: dict[str, dict] = {}
        for event in sorted(record["proposal"] + record["vote"], key=lambda event: event["t"]):
            if event.get("block"):
                self.first_sight.setdefault(event["block"], event)
        finals = list(self.honest("final"))
        self._final_times = [event["t"] for event in finals]
        self._heads = list(accumulate((event["height"] for event in finals), max))
        self._any_heads = list(accumulate((event["height"] for event in record["final"]), max))
        self._proposals = chain.proposals()
        self._new_keys: dict[tuple[int, float], bytes] = {}
        self._find_new_keys()
        #: The time, height and hash of each block whose `finalize` a quorum signed.
        self.finalized = sorted(self._quorums_to_finalize())
        self._signed_times = [time for time, _, _ in self.finalized]
        self._signed_heads = list(accumulate((height for _, height, _ in self.finalized), max))
        # These are asked again for every node.
        self.has_held_state = cache(self.has_held_state)  # type: ignore[method-assign]
        self.leader_of = cache(self.leader_of)  # type: ignore[method-assign]

    def about(self, nodes: Container[int]) -> "Evidence":
        """The same, but `honest` gives only the lines of those nodes."""
        narrowed = copy(self)
        narrowed._nodes = nodes
        return narrowed

    def honest(self, kind: str) -> Iterator[dict]:
        """The lines of one kind, less those from nodes that were told to misbehave."""
        lines = (line for line in self.record[kind] if line["node"] in self._nodes)
        return (line for line in lines if self.timeline.of(line).honest)

    def head_at(self, time: float) -> int:
        """The newest height that any honest node had called final."""
        known = bisect_right(self._final_times, time)
        return self._heads[known - 1] if known else 0

    def final_by(self, time: float) -> int:
        """The newest height that was final, also if only liars knew it, or nobody."""
        signed = bisect_right(self._signed_times, time)
        return max(self.head_at(time), self._signed_heads[signed - 1] if signed else 0)

    def final_at(self, height: int) -> float:
        """When an honest node first called that height, or a later one, final."""
        place = bisect_right(self._heads, height - 1)
        return self._final_times[place] if place < len(self._heads) else inf

    def told_of(self, height: int, time: float) -> dict[int, float]:
        """The nodes that had called that height or a later one final, and when each last did."""
        finals, first = self.record["final"], bisect_right(self._any_heads, height - 1)
        said = finals[first : bisect_right(finals, time, key=_time)]
        return {event["node"]: event["t"] for event in said if event["height"] >= height}

    def is_incomplete(self, line: dict) -> bool:
        """Whether the line's node denied being complete, both just before it and just after."""
        statuses = self._statuses[line["node"]]
        place = bisect_right(statuses, line["t"], key=_time)
        around = statuses[max(place - 1, 0) : place + 1]
        may_be_whole = (x["status"]["complete"] or x["status"].get("opening") for x in around)
        return len(around) == 2 and not any(may_be_whole)

    def statuses(self, node: int, start: float, end: float) -> list[dict]:
        return _between(self._statuses[node], start, end)

    def usage(self, node: int, start: float, end: float) -> list[dict]:
        return _between(self._usage[node], start, end)

    def completeness(self, node: int, start: float, end: float) -> set[bool]:
        """All that the node's statuses said in that span about being complete."""
        return {line["status"]["complete"] for line in self.statuses(node, start, end)}

    def has_held_state(self, node: int, time: float) -> bool:
        """Whether the disk that the node has then had ever been complete, rotten or not."""
        own = [x for x in self.record["step"] if x["t"] <= time and node in x["nodes"]]
        swap = max(filter(_replaces_state, own), key=_time, default=None)
        if True in self.completeness(node, swap["t"] if swap else -inf, time):
            return True
        if swap is None:
            return self.timeline.periods[0].nodes[node].data == "own"
        copied = [x["t"] for x in own if x["step"]["do"] == "snapshot" and x["t"] < swap["t"]]
        is_restored = swap["step"]["do"] == "restore"
        return is_restored and self.has_held_state(node, max(copied, default=-inf))

    def vote_key(self, node: int, time: float) -> bytes | None:
        """The key that a node had then, unless it is new and has never been seen to vote."""
        founders = self.chain.genesis.validators
        rekeyed = self.timeline.at(time).nodes[node].rekeyed
        if node < len(founders) and rekeyed == -inf:
            return founders[node].vote_key
        return self._new_keys.get((node, rekeyed))

    def byzantine_keys(self, start: float, end: float) -> set[bytes | None]:
        """The vote keys of the validators that were Byzantine at any time in that span."""
        return {
            self.vote_key(node, period.start)
            for period in self.timeline.between(start, end)
            for node, condition in enumerate(period.nodes)
            if condition.byzantine and condition.running
        }

    def seen_at(self, header: Header) -> float:
        """When a final block was first seen anywhere."""
        sight = self.first_sight.get(header.digest.hex())
        return sight["t"] if sight else self.final_at(header.height)

    def leader_of(self, header: Header, seconds: float) -> list[Condition]:
        """Each condition that a block's leader was in, in the seconds before the block was seen."""
        leader = self.chain.set_of(header.epoch).leader(header.epoch, header.view)
        seen = self.seen_at(header)
        return [
            condition
            for period in self.timeline.between(seen - seconds, seen)
            for node, condition in enumerate(period.nodes)
            if self.vote_key(node, period.start) == leader.vote_key
        ]

    def may_be_hidden(self, header: Header) -> bool:
        """Whether its leader may have shown it to whom it liked, and when it liked."""
        return any(it.running and it.may_hide_blocks for it in self.leader_of(header, SLACK_S))

    def proposal(self, vote: dict) -> Proposal | None:
        """What a vote for a block signed: from its event, or else from the final chain."""
        if vote.get("proposal"):
            return Proposal.read(Reader(bytes.fromhex(vote["proposal"])))
        return self._proposals.get((vote["epoch"], vote["view"], bytes.fromhex(vote["block"])))

    def signed(self, vote: dict) -> tuple[bytes, bytes] | None:
        """A vote's message and signature, if the record has enough to tell them."""
        if vote["step"] == "nullify":
            subject = varint(vote["epoch"]) + varint(vote["view"])
        else:
            subject = proposal.encode() if (proposal := self.proposal(vote)) else b""
        if not (subject and vote["signature"]):
            return None
        message = self.chain.genesis.vote_message(vote["step"], subject)
        return message, bytes.fromhex(vote["signature"])

    def _quorums_to_finalize(self) -> Iterator[tuple[float, int, bytes]]:
        """When a quorum had signed each block's `finalize`, with the height that voters gave.

        A liar's vote counts if its signature holds. `real-votes` checks those of the others.
        """
        keys: dict[str, set[bytes]] = defaultdict(set)
        heights = {}
        for vote in self.record["vote"]:
            if vote["step"] != "finalize" or not vote.get("proposal"):
                continue
            signers, proposal = self.chain.set_of(vote["epoch"]), vote["proposal"]
            key = self.vote_key(vote["node"], vote["t"])
            if key not in signers.vote_keys or len(keys[proposal]) >= signers.quorum:
                continue
            if not self.timeline.of(vote).honest:
                if not ((signed := self.signed(vote)) and bls.holds([key], *signed)):
                    continue
            elif vote.get("height"):
                heights[proposal] = vote["height"]
            keys[proposal].add(key)
            if len(keys[proposal]) == signers.quorum and proposal in heights:
                yield (
                    vote["t"],
                    heights[proposal],
                    Proposal.read(Reader(bytes.fromhex(proposal))).block,
                )

    def _find_new_keys(self) -> None:
        """A node that joined the set later is known by the key under which its votes hold."""
        for vote in self.record["vote"]:
            if self.vote_key(vote["node"], vote["t"]) is None and (signed := self.signed(vote)):
                for member in self.chain.set_of(vote["epoch"]).members:
                    if bls.holds([member.vote_key], *signed):
                        rekeyed = self.timeline.of(vote).rekeyed
                        self._new_keys[vote["node"], rekeyed] = member.vote_key


def _replaces_state(line: dict) -> bool:
    step = line["step"]
    return step["do"] in ("wipe", "init", "restore") and step.get("under", "") in ("", "state")


def _between(lines: list[dict], start: float, end: float) -> list[dict]:
    first, last = (bisect_right(lines, time, key=_time) for time in (start, end))
    return lines[first:last]


def _time(line: dict) -> float:
    return line["t"]


def who(line: dict) -> str:
    """How a complaint names the node and the time of a line."""
    return f"node {line['node']} at {line['t']:.2f} s"
