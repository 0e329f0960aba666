"""Finds out which gates have the other disks read back. On an idle chain, one byte of a running
validator's state rots, and another node is replaced over a thin link. Once its gate has opened, has
the rot been found? It prints that for each case, and judges those that docs/api.md promises.

    promises_gates.py PATH/TO/kestrel [--seed S] [--out DIR]

There are no clients but for statuses and events, since a query could meet the rot.
"""

import time

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie


class Run(base.Run):
    def adjust(self, setup: Entry) -> list[str]:
        """All keep every block, or the gate would also wait for the history."""
        for settings in setup["settings"]:
            settings.clear()
        return []


class Nemesis(base.Nemesis):
    def rot(self, node: base.Node) -> None:
        path = max(node.home.glob("data/state/*.run"), key=lambda it: it.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(at := path.stat().st_size // 2)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1]))
        node.note("damage", file=path.name, how="flip", at=at)

    def try_gate(self, gate: str, node: base.Node, fill: bool) -> None:
        run, rotten = self.run, self.nodes[0]
        self.make_whole()
        time.sleep(8)
        log = run.out / "node0.log"
        before = log.stat().st_size
        self.rot(rotten)

        def is_found() -> bool:
            return b"damage" in log.read_bytes()[before:]

        if gate == "ready":
            node.replace_disk()
            node.fill = fill
            node.limit_link(1)
            node.start()
        time.sleep(3)
        early = is_found()
        if gate == "ready":
            self.wait("P145", "it is ready", lambda: node.call("/health/ready")[0] == 200, 120)
        else:
            words = "wait", "--for", gate, "--timeout", "30s"
            self.wait("P149", gate, lambda: run.command(self.rng, *words, nodes=[node])[0] == 0)
        case = dict(gate=gate, validator=node in run.members, fill=fill, early=early)
        case |= dict(complete=node.status["complete"], found=is_found())
        print(case, flush=True)
        run.note("gate", node=node.index, **case)
        node.limit_link(None)
        rotten.stop(clean=True)
        self.verify_disk(rotten, must_pass=False)
        rotten.start()
        self.recover()

    def play(self) -> None:
        run, validator, follower = self.run, self.nodes[2], self.nodes[4]
        self.end_faults()
        for node in self.nodes:
            run.forever(run.watch_events, 0.02, node)
            run.forever(run.watch_status, 0.25, node)
        run.forever(run.fetch_block, 0.05)
        self.recover()
        for node, fill in (validator, True), (validator, False), (follower, True):
            self.try_gate("ready", node, fill)
        self.try_gate("safe-to-wipe", validator, True)


class Judge(common.Judge):
    PARTS = "gates"

    def gates(self) -> None:
        for it in self.of["gate"]:
            is_promised = it["validator"] and it["fill"] and not it["complete"]
            if not it["early"] and (is_promised or it["gate"] == "safe-to-wipe"):
                self.check("P207", it["found"], it, f"a gate opened over rot: {it}")


def lies(true: Judge) -> list[Lie]:
    def is_wipe(it: Entry) -> bool:
        return bool(it["gate"] == "safe-to-wipe")

    return [
        Lie(
            "P207",
            "rot that was missed",
            "gate",
            is_wipe,
            lambda it: it.update(found=False),
            "gates",
        )
    ]


if __name__ == "__main__":
    common.main(__doc__, "", Run, Nemesis, Judge, lies)
