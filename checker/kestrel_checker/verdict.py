"""What was checked, and what was found broken."""

from collections import Counter, defaultdict

EXAMPLES = 5


def incomplete_shares(counts: Counter[str]) -> dict[str, float]:
    """The shares of the votes and of the answers that came from incomplete nodes."""
    kinds = "votes", "answers"
    return {what: counts[f"{what} of incomplete nodes"] / max(counts[what], 1) for what in kinds}


def describe(counts: Counter[str]) -> list[str]:
    shares = (f"{share:.1%} of {what}" for what, share in incomplete_shares(counts).items())
    checked = ", ".join(f"{count:,} {what}" for what, count in counts.items() if count)
    return [f"checked: {checked}", "from incomplete nodes: " + " and ".join(shares)]


class Verdict:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        #: By the promise's name in docs/promises.md.
        self.broken: dict[str, list[str]] = defaultdict(list)
        #: One for each node and each time that the faults ended.
        self.recoveries: list[dict] = []
        #: The worst case of each measure, for the reader: its size, and the words for it.
        self.worst: dict[str, tuple[float, str]] = {}

    def count(self, what: str, more: int = 1) -> None:
        self.counts[what] += more

    def breaks(self, promise: str, how: str) -> None:
        self.broken[promise].append(how)

    def measure(self, what: str, size: float, words: str) -> None:
        self.worst[what] = max(self.worst.get(what, (size, words)), (size, words))

    def add(self, other: "Verdict") -> None:
        self.counts.update(other.counts)
        self.recoveries += other.recoveries
        for what, case in other.worst.items():
            self.measure(what, *case)
        for promise, hows in other.broken.items():
            self.broken[promise] += hows

    def to_json(self) -> dict:
        broken = {name: hows[:100] for name, hows in self.broken.items()}
        found = {"broken": broken, "worst": self.worst, "recoveries": self.recoveries}
        return {"checked": self.counts, **found}

    def __str__(self) -> str:
        lines = describe(self.counts)
        if times := [each["duty_s"] for each in self.recoveries if each["duty_s"] is not None]:
            lines.append(f"slowest return to duty: {max(times):.1f} s")
        lines += [f"{what}: {words}" for what, (_, words) in self.worst.items()]
        for promise, hows in self.broken.items():
            lines.append(f"BROKEN `{promise}`, {len(hows)} times:")
            lines += [f"  {how}" for how in hows[:EXAMPLES]]
        return "\n".join(lines if self.broken else [*lines, "every promise was kept"])
