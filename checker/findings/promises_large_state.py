"""Checks shared reads and a joiner's log of paths, which need large cells and large blocks:
1.5 million accounts in 7 MB of memory, and 2,400 transfers a second. It needs about three cores.

    promises_large_state.py PATH/TO/kestrel [--seed S] [--out DIR]
"""

import itertools
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie

base.ACCOUNTS, base.LOAD_KEYS, base.ODD_KEYS = 1_500_000, range(8000), range(8000, 11_990)


class Run(common.SteadyRun):
    payees: dict[int, list[bytes]] = {}

    def adjust(self, setup: Entry) -> list[str]:
        return ["--memory-mb", "7"]

    def vary_load(self, rng: random.Random) -> None:
        """The load stays as it is, and this thread records who shares."""
        for node in self.nodes:
            if traffic := node.status.get("bytes_by_purpose", {}).get("shared_reads"):
                self.note("shared", node=node.index, life=node.life, bytes=traffic["received"])
        time.sleep(1)

    def take_block(self, height: int, records: list[bytes]) -> list[bytes]:
        self.payees[height] = [it[32:64] for it in random.sample(records, min(20, len(records)))]
        return records


def logged_bytes(node: base.Node) -> int:
    try:
        return sum(it.stat().st_size for it in node.home.glob("data/state/*.paths"))
    except FileNotFoundError:
        return 0


class Nemesis(base.Nemesis):
    def sharing(self) -> bool:
        """One partner crashes, hangs, is cut off and lies, each in its turn."""
        self.make_whole()
        for harm in ["stop", "pause", "mute"] + ["lie"] * self.run.can_lie:
            self.sleep(8, 10)
            node = self.rng.choice(self.run.members)
            if harm == "lie":
                node.stop()
                node.start("corrupt,omit,stall,junk,lure")
                self.sleep(15, 20)
            else:
                {"stop": node.stop, "pause": node.pause, "mute": lambda n=node: n.mute(self.nodes)}[
                    harm
                ]()
                self.sleep(3, 6)
            self.end_faults()
            self.recover()
        return True

    def end_anyhow(self, node: base.Node) -> str:
        """A kill, or one that falls into a clean stop, into `db fold` or into the next start."""
        how = self.rng.choice(["kill", "kill", "in a stop", "in a fold", "in a start"])
        if how == "in a stop":
            node.note("stopping")
            node.process.send_signal(signal.SIGTERM)
            self.sleep(0, 0.3)
            node.process.kill()
            node.note("stop", clean=False, code=node.process.wait())
            node.process, node.status = None, {}
        node.stop()
        self.isolate([node])
        if how == "in a fold":
            self.run.tool("db", "fold", "--home", node.home, kill_after=self.rng.uniform(0.02, 0.3))
        elif how == "in a start":
            node.start()
            self.sleep(0, 2.5)
            node.stop()
        return how

    def logging(self) -> None:
        """A joiner is killed with paths in its log. Alone, it must then answer for the accounts of
        the blocks that it has voted for."""
        self.make_whole()
        run, node = self.run, self.rng.choice(self.run.members)

        def refuses(address: bytes) -> bool:
            return bool(
                run.ask(node, "answer", f"/v1/accounts/{address.hex()}?stale=true")[0] != 200
            )

        for turn in range(6):
            if turn % 2 == 0:
                node.replace_disk()
            node.stop()
            node.fill = turn == 5
            node.start()
            self.recover()
            first = run.head - 1
            self.sleep(2, 5)
            status, life, size = node.status, node.life, logged_bytes(node)
            how = self.end_anyhow(node)
            node.start()

            self.wait(
                "P201",
                "the store opens",
                lambda: node.says("height") and not node.status["opening"],
                20,
                fatal=False,
            )
            heights = range(first, (status.get("height") or 0) + 1)
            lacking = asked = [(at, it) for at in heights for it in run.payees.get(at, [])]
            deadline = base.now() + 12
            while lacking and base.now() < deadline:
                with ThreadPoolExecutor(30) as pool:
                    refused = pool.map(refuses, [it for _, it in lacking])
                lacking = list(itertools.compress(lacking, refused))
            run.note(
                "logged",
                **dict(node=node.index, life=life, how=how, size=size),
                asked=[at for at, _ in asked],
                lacking=[at for at, _ in lacking],
                fills=[status.get("fill"), node.status.get("fill")],
            )
            self.isolate([])
            self.recover()


class Judge(common.Judge):
    PARTS = "shared_reads logged_paths"

    def shared_reads(self) -> None:
        """Counts the votes that were cast in a second in which partners had sent tails."""
        votes = [it for it in self.of["event"] if it.get("step") == "notarize"]
        for node in range(len(self.keys)):
            own = [it for it in self.of["shared"] if it["node"] == node]
            for before, after in itertools.pairwise(own):
                if before["life"] == after["life"] and after["bytes"] > before["bytes"] + 10_000:
                    for it in votes:
                        is_then = it["node"] == node and before["t"] < it["t"] <= after["t"]
                        if is_then and it["block"] == self.blocks.get(it["height"], {}).get("hash"):
                            holds = it["state_root"] == self.roots[it["height"]]
                            self.check("P202", holds, it, f"it voted for a wrong root: {it}")

    def logged_paths(self) -> None:
        for it in self.of["logged"]:
            own = [
                one
                for one in self.of["event"]
                if (one["node"], one["life"]) == (it["node"], it["life"])
            ]
            # A jump keeps the paths, but they are stale until they have been mended.
            jump = max([one["height"] for one in own if one.get("skipped")], default=0)
            voted = {
                one["height"]
                for one in own
                if one.get("step") == "notarize"
                and one["height"] > jump
                and one["block"] == self.blocks.get(one["height"], {}).get("hash")
            }
            if it["size"]:
                before, after = (fill or 0 for fill in it["fills"])
                self.check("P201", after >= before, it, f"its fill went from {before} to {after}")
                for height in voted & {*it["asked"]}:
                    lost = it["lacking"].count(height)
                    complaint = f"a kill ({it['how']}) lost {lost} accounts of block {height}"
                    self.check("P201", not lost, it, complaint)


def lies(true: Judge) -> list[Lie]:
    def change_the_roots(it: Entry) -> None:
        true.roots = dict.fromkeys(true.roots, "00")

    def has_log(it: Entry) -> bool:
        return bool(it["size"])

    return [
        Lie(
            "P201",
            "lost paths",
            "logged",
            has_log,
            lambda it: it.update(lacking=it["asked"]),
            "logged_paths",
        ),
        Lie(
            "P201",
            "a fill that fell",
            "logged",
            has_log,
            lambda it: it.update(fills=[0.5, 0.4]),
            "logged_paths",
        ),
        # This one stays in the judge, and so comes last.
        Lie("P202", "other true roots", "shared", bool, change_the_roots, "shared_reads"),
    ]


if __name__ == "__main__":
    FLAGS = "--rate 2400 --retain 16 --only sharing,logging"
    common.main(__doc__, FLAGS, Run, Nemesis, Judge, lies)
