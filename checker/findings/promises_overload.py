"""Offers three times the limit on blocks to mempools that hold 19 blocks, as the defaults do.
Meanwhile a validator joins blank, another crashes, and long queries flood the nodes.

    promises_overload.py PATH/TO/kestrel [--seed S] [--out DIR]
"""

import random
import re
import time

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie

LIMIT = 500


class Run(common.SteadyRun):
    surging = flooding = False

    def adjust(self, setup: Entry) -> list[str]:
        for settings in setup["settings"]:
            settings["max_transfers"] = 19 * LIMIT
        return []

    def vary_load(self, rng: random.Random) -> None:
        self.pace = 6 if self.surging else 1
        time.sleep(0.2)

    def flood(self, rng: random.Random) -> None:
        self.read_many(self.some_node(rng), 3000, proof=rng.random() < 0.5)


class Nemesis(base.Nemesis):
    def set_limit(self, limit: int) -> None:
        code, out, error = self.govern("block-limit", limit)
        self.run.note("limit", limit=limit, code=code, out=out, error=error)
        height = int(re.findall(r"height (\d+)", out)[-1]) if code == 0 else 0
        self.wait("P18", "the limit is in force", lambda: self.run.head >= height)

    def overload(self) -> None:
        run, (joiner, victim) = self.run, self.rng.sample(self.run.members, 2)
        self.make_whole()
        self.set_limit(LIMIT)
        run.surging = True
        time.sleep(25)
        joiner.replace_disk()
        joiner.start()
        self.calm(halted=False)
        run.flooding = True
        for _ in range(4):
            run.forever(run.flood, 0.3, flag="flooding")
        victim.stop()
        time.sleep(12)
        victim.start()
        time.sleep(10)
        run.surging = run.flooding = False
        time.sleep(60)
        run.note("after the overload", head=run.head, unpaid=len(run.unpaid))
        self.set_limit(base.DEFAULT_LIMIT)
        self.wait("P206", "the backlog drains", lambda: len(run.unpaid) < 4000, 120)
        self.calm(halted=False)


class Judge(common.Judge):
    PARTS = "throughput"

    def throughput(self) -> None:
        """A minute after the overload, at half of the limit and behind what it has left."""
        for it in self.of["after the overload"]:
            heights = self.heights_between(it["t"] - 30, it["t"])[:-1]
            rate = sum(len(self.transfers[height]) for height in heights) / 30
            complaint = f"{rate:.0f} transfers a second became final, and {it['unpaid']} waited"
            self.check("P206", rate >= 0.8 * LIMIT or it["unpaid"] < 4 * LIMIT, it, complaint)


def lies(true: Judge) -> list[Lie]:
    return [
        Lie(
            "P206",
            "small blocks",
            "after the overload",
            bool,
            lambda it: it.update(t=10, unpaid=10**5),
            "throughput",
        ),
        common.failed_wait("P206"),
    ]


if __name__ == "__main__":
    common.main(__doc__, "--rate 250 --only overload", Run, Nemesis, Judge, lies)
