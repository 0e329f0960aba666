"""What had been done to each node at any moment. It follows from the steps."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from math import inf
from typing import Any

from .record import Record

#: Steps that do nothing to a node.
PASSIVE = {"wait", "measure", "probe", "audit", "reread", "snapshot", "junk", "surge", "burst"}
PASSIVE |= {"replace_governors", "switch_protocol"}
FAULTS = {"kill", "pause", "wipe", "restore", "flip", "partition", "loss", "disk", "skew"}
#: The ways to spoil a reply for state, and those with which none is of any use.
STATE_LIES = ("corrupt", "omit", "missing", "stall", "drip", "junk", "lure")
WITHHOLDING = {"corrupt", "missing", "junk", "tease"}
#: The ways to break the rules of consensus. The mode `byzantine` is a changing mix of them.
BEHAVIOURS = (
    *("selective", "delay", "withhold_votes", "withhold_pieces", "two_blocks", "conflicting_votes"),
    *("edge_stamp", "false_stamp", "false_claims", "false_age", "bad_collector", "bad_relay"),
    "hide_finality",
)


@dataclass(frozen=True)
class Condition:
    """What the steps so far have done to one node."""

    running: bool = False
    paused: bool = False
    #: Whether it is down, and was given no time to save anything.
    crashed: bool = False
    #: When its process was launched, and when it was launched or last resumed.
    started: float = -inf
    woken: float = -inf
    #: "blank", "old" or "flipped" for the process that begins or runs with such data.
    data: str = "own"
    #: When it last lost or harmed its data, or got new keys.
    harmed: float = -inf
    rekeyed: float = -inf
    #: Whether bytes were ever flipped in its data. A copy of that data may come back at any time.
    flipped: bool = False
    fill: bool = True
    #: The ways in which it was told to misbehave.
    modes: frozenset[str] = frozenset()
    #: Whether it misbehaves every time.
    always: bool = False
    #: The nodes that none of its packets reach.
    unheard_by: frozenset[int] = frozenset()
    lossy: bool = False
    #: How many seconds its wall clock is ahead.
    skew: float = 0
    #: The `disk` step in force, and `since` when.
    disk: dict | None = None

    @property
    def active(self) -> bool:
        return self.running and not self.paused

    @property
    def honest(self) -> bool:
        return not self.modes

    @property
    def byzantine(self) -> bool:
        """Whether it may sign, stamp, send and withhold anything, and report none of it."""
        named_only = ("starve", "no_block", "late_block", "junk_block", "unbacked_parent")
        others = ("late_votes", "small_wishes", "bad_body")
        return not self.modes.isdisjoint(
            ["byzantine", "collude", *named_only, *others, *BEHAVIOURS]
        )

    @property
    def lies_about_heads(self) -> bool:
        """Whether it may attest to an old head. A forged head has no certificate to count by."""
        return not self.modes.isdisjoint(["byzantine", "stale_head"])

    @property
    def withholds_state(self) -> bool:
        spoils = self.modes.intersection([*STATE_LIES, "tease"])
        return self.always and bool(spoils) and spoils <= WITHHOLDING

    @property
    def may_hide_blocks(self) -> bool:
        """Whether, as a leader, it may keep others from voting on time for its block."""
        return self.byzantine and not self.modes <= {"false_claims", "false_age", "collude"}

    @property
    def troubled(self) -> bool:
        return bool(self.paused or self.unheard_by or self.lossy or self.skew or self.disk)


@dataclass(frozen=True)
class Period:
    """From the start of one step that did something to the start of the next."""

    start: float
    end: float
    cause: str
    nodes: tuple[Condition, ...]

    @cached_property
    def troubled(self) -> bool:
        return any(node.troubled for node in self.nodes)

    @cached_property
    def has_liars(self) -> bool:
        return any(node.active and not node.honest for node in self.nodes)

    def peers(self, node: int) -> dict[int, Condition]:
        """The other nodes that can hear a request from this one, and whose reply reaches it."""
        return {
            peer: other
            for peer, other in enumerate(self.nodes)
            if peer != node and other.active
            if node not in other.unheard_by and peer not in self.nodes[node].unheard_by
        }

    def useful_peers(self, node: int) -> list[int]:
        """Those from which the node might get state."""
        if node not in self._useful_peers:
            peers = self.peers(node).items()
            self._useful_peers[node] = [peer for peer, other in peers if not other.withholds_state]
        return self._useful_peers[node]

    @cached_property
    def _useful_peers(self) -> dict[int, list[int]]:
        return {}


class Timeline:
    """The run as periods, in each of which every node's condition stays the same."""

    def __init__(self, record: Record) -> None:
        network = record.run["scenario"]["network"]
        first_blank = network["validators"] - network["blank"]
        nodes = [Condition(data="blank" if n >= first_blank else "own") for n in record.nodes]
        self.periods = [Period(-inf, inf, "nothing", tuple(nodes))]
        self.faults = 0
        for line in record["step"]:
            step = line["step"]
            if step["do"] in PASSIVE:
                continue
            _apply(line, nodes)
            if line["t"] < record.finish and (step["do"] in FAULTS or step.get("misbehave")):
                self.faults += 1
            self.periods[-1] = replace(self.periods[-1], end=line["t"])
            self.periods.append(Period(line["t"], inf, step["do"], tuple(nodes)))
        self._starts = [period.start for period in self.periods]

    def at(self, time: float) -> Period:
        return self.periods[bisect_right(self._starts, time) - 1]

    def of(self, line: dict) -> Condition:
        """The condition of the node that a line is about, at the line's time."""
        return self.at(line["t"]).nodes[line["node"]]

    def between(self, start: float, end: float) -> list[Period]:
        return self.periods[bisect_right(self._starts, start) - 1 : bisect_right(self._starts, end)]


def _apply(line: dict, nodes: list[Condition]) -> None:
    def change(who: Iterable[int], **fields: Any) -> None:
        for node in who:
            nodes[node] = replace(nodes[node], **fields)

    def cut(senders: Iterable[int], receivers: Iterable[int]) -> None:
        for node in senders:
            change([node], unheard_by=nodes[node].unheard_by | set(receivers) - {node})

    step, who, now = line["step"], line["nodes"], line["t"]
    match step["do"]:
        case "start":
            change([n for n in who if nodes[n].harmed < nodes[n].started], data="own")
            modes = frozenset(step["misbehave"])
            always = bool(modes) and step.get("misbehave_share") in (None, 1)
            change(who, running=True, paused=False, crashed=False, started=now, woken=now)
            change(who, fill=step["fill"], modes=modes, always=always)
        case "kill":
            change(who, running=False, paused=False, crashed=step.get("how") != "clean")
        case "pause":
            change(who, paused=True)
        case "resume":
            change(who, paused=False, woken=now)
        case "wipe":
            change(who, data="blank", harmed=now)
        case "init":
            change(who, data="blank", harmed=now, rekeyed=now)
        case "restore":
            change(who, data="old", harmed=now)
        case "flip":
            change(who, data="flipped", harmed=now, flipped=True)
        case "partition":
            cut(who, line.get("others", []))
            cut([] if step["one_way"] else line.get("others", []), who)
        case "loss":
            change(who, lossy=True)
        case "skew":
            change(who, skew=step["seconds"])
        case "disk":
            change(who, disk={**step, "since": line["ended"]})
        case "heal":
            everyone = range(len(nodes))
            change(everyone, unheard_by=frozenset(), lossy=False, disk=None)
            change(everyone, skew=0)
