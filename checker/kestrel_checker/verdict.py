"""What was checked, and what was found broken."""

from collections import Counter, defaultdict

EXAMPLES = 5


class Verdict:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        #: By the promise's name in docs/promises.md.
        self.broken: dict[str, list[str]] = defaultdict(list)
        #: One for each node and each time that the faults ended.
        self.recoveries: list[dict] = []

    def count(self, what: str, more: int = 1) -> None:
        self.counts[what] += more

    def breaks(self, promise: str, how: str) -> None:
        self.broken[promise].append(how)

    def to_json(self) -> dict:
        broken = {name: hows[:100] for name, hows in self.broken.items()}
        return {"checked": self.counts, "broken": broken, "recoveries": self.recoveries}

    def __str__(self) -> str:
        lines = ["checked: " + ", ".join(f"{n:,} {what}" for what, n in self.counts.items())]
        if times := [each["duty_s"] for each in self.recoveries if each["duty_s"] is not None]:
            lines.append(f"slowest return to duty: {max(times):.1f} s")
        for promise, hows in self.broken.items():
            lines.append(f"BROKEN `{promise}`, {len(hows)} times:")
            lines += [f"  {how}" for how in hows[:EXAMPLES]]
        return "\n".join(lines if self.broken else [*lines, "every promise was kept"])
