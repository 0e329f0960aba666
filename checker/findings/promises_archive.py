"""Checks that nodes delete old blocks only beside two archives, and serve them afterwards, while
nodes crash and archives go away, come back empty and rot. The archives are folders, not buckets.

    promises_archive.py PATH/TO/kestrel [--seed S] [--out DIR]

Only whole files of 1,024 blocks are deleted. So the validators first run with fast clocks, for
which it needs Debian's `faketime`, and are started again with true ones before any fault.
"""

import json
import random
import shutil
import time
import urllib.request
from pathlib import Path

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie

FILE, INDEXED = 1024, 40


class Run(base.Run):
    ageing = True

    def adjust(self, setup: Entry) -> list[str]:
        self.archives = [self.work / name / "blocks" for name in "ab"]
        for it in self.archives:
            it.parent.mkdir()
            base.shell("mount", "-t", "tmpfs", "tmpfs", it.parent)
            it.mkdir()
        for it in setup["settings"]:
            if "history_blocks" not in it:
                it["archive"] = json.dumps(list(map(str, self.archives)))
                it["history_mb"], it["indexed_blocks"] = 1, INDEXED
        return []

    def bounded(self) -> list[base.Node]:
        return [it for it in self.nodes if "archive" in self.setup["settings"][it.index]]

    def fetch_old(self, node: base.Node, height: int) -> bool:
        """Unlike `Node.call`, this lets the node fetch the block."""
        path, opener = (
            f"/v1/blocks/{height}/raw",
            urllib.request.build_opener(urllib.request.ProxyHandler({})),
        )
        try:
            with opener.open(f"http://{node.host}:{node.port}{path}", timeout=8) as reply:
                digest = base.sha(reply.read()).hex()
        except base.NETWORK_ERRORS:
            return False
        self.note("fetched", node=node.index, height=height, sha=digest)
        return True

    def ask_for_old_block(self, rng: random.Random) -> None:
        self.fetch_old(rng.choice(self.bounded()), rng.randrange(1, FILE))


class Nemesis(base.Nemesis):
    def age(self) -> None:
        run, library = self.run, next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        for node in run.members:
            inside = node.inside
            node.inside = [
                *inside,
                "env",
                f"LD_PRELOAD={library}",
                "FAKETIME=+0 x8",
                "NO_FAKE_STAT=1",
            ]
            node.start()
            node.inside = inside
            run.forever(run.watch_events, 0.02, node, flag="ageing")
        fetching = run.forever(self.fetch_from_node_0, 0.05, flag="ageing")
        loading = run.forever(run.send_load, 0.19, flag="ageing")
        self.wait("P18", "the chain grows", lambda: run.head > FILE - 60, 600)
        self.take_away(run.archives[1])
        self.wait("P18", "the chain grows", lambda: run.head > FILE + 140, 120)
        run.ageing = False
        fetching.join()
        loading.join()
        for node in run.members:
            node.stop(clean=True)

    def fetch_from_node_0(self, rng: random.Random) -> None:
        self.nodes[0].status = {"height": 1}
        self.run.fetch_block(rng)

    def take_away(self, archive: Path) -> None:
        archive.rename(archive.with_name("away"))
        self.run.note("archive", name=archive.parent.name, does="goes away")

    def bring_back(self, archive: Path, empty: bool = False) -> None:
        if empty:
            shutil.rmtree(archive.with_name("away"))
            archive.mkdir()
        else:
            archive.with_name("away").rename(archive)
        self.run.note("archive", name=archive.parent.name, does="is back", empty=empty)

    def read_history(self, node: base.Node, promise: str, *more: int) -> None:
        if node not in self.run.bounded():
            return super().read_history(node, promise, *more)
        heights = list(range(1, self.run.head - 2))

        def has_all() -> bool:
            heights[:] = [it for it in heights if not self.run.fetch_old(node, it)]
            return not heights

        self.wait("P204", f"node {node.index} serves every block", has_all, 60, fatal=False)

    def has_old_blocks(self, node: base.Node) -> bool:
        return bool(node.call(f"/v1/blocks/{self.rng.randrange(1, FILE)}/raw")[0] == 200)

    def crash_some(self, seconds: float) -> None:
        deadline = base.now() + seconds
        while base.now() < deadline:
            node = self.rng.choice(self.nodes)
            node.stop()
            node.start()
            self.sleep(2, 8)
        self.recover()

    def read_from_archives_alone(self) -> None:
        """The standby keeps every block, and the last follower may have a backup."""
        for node in self.nodes[-2:]:
            node.stop()
        self.read_history(self.rng.choice(self.run.bounded()), "P204")
        self.end_faults()
        self.recover()

    def archives(self) -> bool:
        run, (first, second) = self.run, self.run.archives
        validators = [it for it in run.bounded() if it in run.members]
        run.forever(run.ask_for_old_block, 0.2)
        self.crash_some(30)
        time.sleep(25)
        for node in validators * 20:
            run.note("one archive", node=node.index, has_block=self.has_old_blocks(node))
        self.bring_back(second, empty=True)
        self.crash_some(10)
        self.wait(
            "P203",
            "beside two archives, the old blocks are deleted",
            lambda: all(it.says("ready") and not self.has_old_blocks(it) for it in validators),
            150,
        )
        # The archive that was empty must have been given every block before that.
        self.take_away(first)
        self.read_from_archives_alone()
        self.take_away(second)
        self.nodes[-1].stop()
        time.sleep(35)
        for node in validators:
            codes = [node.call(f"/health/{it}")[0] for it in ("ready", "durable")]
            run.note("no archive", node=node.index, codes=codes)
        self.bring_back(first)
        self.bring_back(second)
        self.end_faults()
        files = sorted(it for it in first.rglob("*") if it.is_file() and it.stat().st_size > 1000)
        for file in self.rng.sample(files, min(20, len(files))):
            data = bytearray(file.read_bytes())
            data[self.rng.randrange(len(data))] ^= 4
            file.write_bytes(data)
        run.note("archive", name="a", does="rots")
        self.make_whole()
        validators[0].replace_disk()
        validators[0].start()
        self.recover()
        self.make_whole("P204")
        self.read_from_archives_alone()
        return True

    def play(self) -> None:
        self.age()
        super().play()


class Judge(common.Judge):
    PARTS = "archives"

    def blocks_read(self) -> None:
        """A node with archives need have only its newest `indexed_blocks` on its own disk."""
        self.of["reread"] = [
            it
            for it in self.of["reread"]
            if it["status"] != 503
            or self.overtaken(int(it["path"].split("/")[3]) + INDEXED - 2, it["t"]) < 0
            or "archive" not in self.setup["settings"][it["node"]]
        ]
        super().blocks_read()

    def archives(self) -> None:
        for it in self.of["one archive"]:
            self.check("P203", it["has_block"], it, "it has deleted blocks beside one archive")
        for it in self.of["fetched"]:
            holds = it["sha"] == self.raw.get(it["height"], it["sha"])
            self.check("P204", holds, it, f"it gave a wrong block {it['height']}")
        for it in self.of["no archive"]:
            self.check("P205", it["codes"] == [503, 503], it, f"ready and durable: {it['codes']}")


def lies(true: Judge) -> list[Lie]:
    return [
        Lie(
            "P203",
            "an early deletion",
            "one archive",
            bool,
            lambda it: it.update(has_block=False),
            "archives",
        ),
        Lie("P204", "a wrong block", "fetched", bool, lambda it: it.update(sha="00"), "archives"),
        common.failed_wait("P204"),
        Lie(
            "P205",
            "durable with no archive",
            "no archive",
            bool,
            lambda it: it.update(codes=[503, 200]),
            "archives",
        ),
    ]


if __name__ == "__main__":
    common.main(__doc__, "--epoch 30 --retain 20 --only archives", Run, Nemesis, Judge, lies)
