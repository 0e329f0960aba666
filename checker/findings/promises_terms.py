"""Fails a validator over under load, and brings each replaced primary back without `--standby`.
It must sign nothing more, even if the others have restarted, or its successor is down.

    promises_terms.py PATH/TO/kestrel [--seed S] [--out DIR]
"""

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie


class Nemesis(base.Nemesis):
    def take_over(self, old: base.Node, new: base.Node) -> None:
        rng = self.rng
        self.wait(
            "P156",
            "one signs, and the other stands by",
            lambda: old.says("voting") and not old.status.get("first_vote") and new.says("ready"),
        )
        self.sleep(3, 5)
        rng.choice([old.stop, lambda: old.stop(True), old.pause, lambda: self.isolate([old])])()
        self.wait("P156", "the standby is promoted", lambda: self.promote(new, False), 60)
        self.run.note("replaced", node=old.index, by=new.index)
        old.standby = new.standby = False
        # The others must have the new term on their disks.
        victims = rng.choice([[], [new], self.run.members[1:], [new, *self.run.members[1:]]])
        for node in victims:
            node.stop()
        if rng.random() < 0.6:
            old.stop()
        self.isolate([])
        for node in [old, *victims]:
            node.pause(False)
            if node is not new:
                node.start()
        self.sleep(10, 14)
        new.start()
        self.recover()
        self.wait(
            "P200",
            "the replaced primary stands by, and its successor signs",
            lambda: old.says("standby") and not old.says("voting") and new.says("voting"),
            30,
        )

    def primary_returns(self) -> bool:
        self.make_whole()
        primary, standby = self.nodes[0], self.nodes[-1]
        self.take_over(primary, standby)
        self.take_over(standby, primary)
        return True


class Judge(common.Judge):
    PARTS = "terms"

    def operations(self) -> None:
        """`promote` returns up to a block before the first vote. If the node is killed in between,
        its next process must vote."""
        for it in self.of["promotion"]:
            process = it["node"], it["life"]
            stops = [one["t"] for one in self.faults[it["node"]] if one["what"] == "stopping"]
            if not self.votes[process] and any(0 <= at - it["t"] < 1 for at in stops):
                self.votes[process] = self.votes[it["node"], it["life"] + 1]
        super().operations()

    def terms(self) -> None:
        """It goes by views, since the events of a paused process arrive late."""
        votes = [it for it in self.of["event"] if it["type"] == "vote"]
        for it in self.of["replaced"]:
            promotions = [one for one in self.of["fault"] if one["what"] == "promote"]
            began = max(one["t"] for one in promotions if one["t"] < it["t"])
            ended = min([one["t"] for one in promotions if one["t"] > it["t"]], default=1e9)
            views = [
                (one["node"], one["epoch"], one["view"])
                for one in votes
                if began < one["t"] < ended
            ]
            first = min(view[1:] for view in views if view[0] == it["by"])
            for view in {view[1:] for view in views if view[1:] >= first}:
                holds = (it["node"], *view) not in views
                self.check("P200", holds, it, f"it had been replaced, and signed in view {view}")


def lies(true: Judge) -> list[Lie]:
    def is_successors(it: Entry) -> bool:
        return bool(it["type"] == "vote" and it["node"] == true.setup["standby"])

    return [
        Lie(
            "P200",
            "a vote of the old primary",
            "event",
            is_successors,
            lambda it: it.update(node=0),
            "terms",
        ),
        common.failed_wait("P200"),
    ]


if __name__ == "__main__":
    EPISODES = ",".join(["primary_returns"] * 4)
    common.main(__doc__, f"--only {EPISODES}", base.Run, Nemesis, Judge, lies)
