"""What the scripts `promises_*.py` share. Each adds clients, episodes and judges to
`promise_check.py`, and takes its arguments. All of that script's clients and judges run too."""

import collections
import copy
import gc
import json
import multiprocessing
import random
import sys
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, Self

import promise_check as base

Entry = dict[str, Any]

base.PROMISES |= {
    "P40": "key files, and a private chain",
    "P188": "a bundle applies whole",
    "P189": "deadlines",
    "P190": "shared accounts",
    "P191": "a valid bundle becomes final",
    "P192": "receipts",
    "P193": "pages of an account's payments",
    "P194": "statements",
    "P195": "burned fees, and the supply",
    "P196": "payments with terms, and `cancel`",
    "P197": "a new chain has every account",
    "P198": "paid once across a refounding",
    "P199": "the old chain harms nobody",
    "P200": "a replaced primary signs nothing",
    "P201": "a kill keeps the logged paths",
    "P202": "right votes on shared reads",
    "P203": "no deletion without two archives",
    "P204": "archived blocks are served",
    "P205": "an archive that is away is no copy",
    "P206": "the throughput comes back",
    "P207": "gates have disks read back",
}


class SteadyRun(base.Run):
    """Its load goes by the clock, and another process signs it, so that a high rate is reached."""

    def start_clients(self) -> None:
        self.signed, sink = multiprocessing.Pipe(duplex=False)
        fork = multiprocessing.get_context("fork")
        fork.Process(target=self.sign_for_ever, args=[sink], daemon=True).start()
        self.due, self.counted = 0.0, base.now()
        self.stock: list[bytes] = []
        gc.freeze()
        super().start_clients()

    def sign_for_ever(self, sink: Connection) -> None:
        """In this process, each batch of the usual load goes into the pipe."""
        vars(self).update(insist=sink.send, submit=lambda *_: None)
        rng = random.Random()
        while True:
            self.bursts = [400]
            super().send_load(rng)

    def send_load(self, rng: random.Random) -> None:
        passed, self.counted = base.now() - self.counted, base.now()
        self.due = min(4000, self.due + passed * self.options.rate * self.pace)
        while len(self.stock) < self.due:
            self.stock += self.signed.recv()
        batch, self.stock = self.stock[: int(self.due)], self.stock[int(self.due) :]
        self.due -= len(batch)
        if batch:
            self.insist(batch)
            self.submit(self.some_node(rng), batch)


class Judge(base.Judge):
    """`PARTS` names the methods that run after those of the first script."""

    PARTS = ""

    def judge(self, parts: str | None = None) -> Self:
        if parts is None:
            super().judge()
        return super().judge(parts or self.PARTS)


class Lie(NamedTuple):
    """One entry of this `kind` that `fits` is changed, and that `part` of the judge runs again."""

    promise: str
    name: str
    kind: str
    fits: Callable[[Entry], Any]
    change: Callable[[Entry], Any]
    part: str


def failed_wait(promise: str) -> Lie:
    return Lie(
        promise,
        "something that never happened",
        "wait",
        lambda it: it["promise"] == promise and it["held"],
        lambda it: it.update(held=False),
        "processes",
    )


def plant(true: Judge, lies: list[Lie]) -> int:
    """Each lie must add a complaint under its promise."""
    missed = 0
    for lie in lies:
        found, verdict = [it for it in true.of[lie.kind] if lie.fits(it)], "no place for it"
        if found:
            saved = json.dumps(entry := found[len(found) // 2])
            lie.change(entry)
            judge = copy.copy(true)
            judge.checked, judge.broken = collections.Counter(), collections.defaultdict(list)
            new = set(judge.judge(lie.part).broken[lie.promise]) - set(true.broken[lie.promise])
            entry.clear()
            entry.update(json.loads(saved))
            verdict, missed = "caught" if new else "MISSED", missed + (not new)
        print(f"{lie.promise:4} {lie.name}: {verdict}", flush=True)
    return int(missed > 0)


def main(
    about: str | None,
    flags: str,
    run: type[base.Run],
    nemesis: type[base.Nemesis],
    judge: type[Judge],
    lies: Callable[[Any], list[Lie]],
) -> None:
    """`flags` are the defaults, which the command line overrides."""

    def doctor(entries: list[Entry]) -> int:
        true = judge(entries).judge()
        return plant(true, lies(true))

    sys.argv[1:1] = f"--validators 4 --minutes 0 {flags}".split()
    sys.exit(base.main(run, nemesis, judge, doctor, about))
