"""Reads a record (docs/record.md). Lines stay the JSON objects that they are."""

import gzip
import json
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

FORMAT = 1


def serials_of(submission: dict) -> Sequence[int]:
    serials = submission["serials"]
    if isinstance(serials, dict):
        return range(serials["first"], serials["first"] + serials["count"])
    return serials


class Record:
    def __init__(self, lines: Iterable[dict]) -> None:
        self._kinds: dict[str, list[dict]] = defaultdict(list)
        for line in lines:
            if line["kind"] == "event":
                event = line["event"]
                self._kinds[event["type"]].append({"t": line["t"], "node": line["node"], **event})
            else:
                self._kinds[line["kind"]].append(line)
        for kind, some in self._kinds.items():
            if kind not in ("block", "batch"):
                some.sort(key=lambda line: line["t"])

        [self.run] = self["run"]
        if self.run["format"] != FORMAT:
            raise ValueError(f"cannot read a record of format {self.run['format']}")
        self.nodes = range(len(self.run["nodes"]))
        #: About how many accounts the first state has that no number names (docs/lab.md).
        self.filler = self._flag("filler") or 0
        #: How many of the newest blocks the nodes keep, unless they keep all.
        self.history_blocks = self._flag("history-blocks")
        #: When the load and the probes stopped.
        self.finish = min((line["t"] for line in self["finish"]), default=self._last_time())

    @classmethod
    def read(cls, path: Path) -> "Record":
        def lines() -> Iterator[dict]:
            with gzip.open(path) as file:
                try:
                    yield from (json.loads(line) for line in file if line.endswith(b"\n"))
                except EOFError:  # The lab was killed. The missing `end` is judged.
                    return

        return cls(lines())

    def __getitem__(self, kind: str) -> list[dict]:
        """The lines of one kind, or the events of one type, in order of time."""
        return self._kinds.get(kind, [])

    def by_node(self, kind: str) -> dict[int, list[dict]]:
        groups: dict[int, list[dict]] = {node: [] for node in self.nodes}
        for line in self[kind]:
            groups[line["node"]].append(line)
        return groups

    def wall_clock(self, time: float) -> float:
        """The Unix time that the machine's clock showed at that time of the run."""
        settings = [self.run, *(line for line in self["clock"] if line["t"] <= time)]
        return settings[-1]["unix_s"] + time

    def _flag(self, name: str) -> int | None:
        arguments = " ".join(self.run["scenario"]["network"].get("testnet_args", []))
        return int(found[1]) if (found := re.search(rf"--{name}[= ](\d+)", arguments)) else None

    def _last_time(self) -> float:
        return max(some[-1]["t"] for some in self._kinds.values())
