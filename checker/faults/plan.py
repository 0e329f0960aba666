"""A timeline under construction, which takes only steps that stay within docs/promises.md.

It follows what its steps do to each node. A step that the lab could not carry out, or that would
break an assumption of the promises, is left out for the nodes to which that applies.
"""

from collections.abc import Iterable

EPOCH_BLOCKS = 20
SMALLEST_SET = 4


def faulty(members: frozenset[int]) -> int:
    return (len(members) - 1) // 3


class Plan:
    def __init__(self, validators: int, followers: int, blank: int = 0) -> None:
        self.steps: list[dict] = []
        self.nodes = range(validators + followers)
        #: The sets that may be in office, the newest last, and those that surely are not any more.
        self.sets = [frozenset(range(validators))]
        self.retired: list[frozenset[int]] = []
        self.stopped = set(self.nodes)
        self.paused: set[int] = set()
        self.lying: set[int] = set()
        self.snapshots: set[int] = set()
        #: Until the next `heal`: those with a bad link, disk or clock, and with a full disk.
        self.troubled: set[int] = set()
        self.full: set[int] = set()
        #: Those whose process may have ended by itself, on a full disk.
        self.doomed: set[int] = set()
        #: Until the next `recover`: who was wiped, has an old or damaged disk, or has lied.
        self.wiped: set[int] = set()
        self.spoiled: set[int] = set()
        self.liars: set[int] = set()
        #: Those that surely hold the whole state of a recent height. One of them is always spared.
        self.whole = set(range(validators - blank))
        #: Those that are started with the fill off, and so stay incomplete.
        self.unfilled: set[int] = set()
        #: What every start needs, once the nodes have the build with the next protocol.
        self.build: dict = {}

    @property
    def members(self) -> frozenset[int]:
        return self.sets[-1]

    @property
    def impaired(self) -> set[int]:
        """The nodes that may not be voting."""
        unable = self.stopped | self.paused | self.troubled | self.doomed
        return unable | self.wiped | self.spoiled | self.liars

    def wait(self, **until: object) -> None:
        self.whole -= self.stopped | self.paused | self.troubled | self.doomed
        self.steps.append({"do": "wait", **until})

    def start(self, who: Iterable[int], misbehave: list[str] | None = None) -> None:
        who = set(who) & self.stopped
        if misbehave:
            who = self._admit(who, self.liars)
            self.lying |= who
        self._launch(who, **({"misbehave": misbehave} if misbehave else {}))

    def start_withholding(self, who: Iterable[int]) -> None:
        """Any number may refuse to serve state. The caller ends that before it waits for blocks."""
        self._launch(set(who) & self.stopped, misbehave=["missing"])

    def await_votes(self, who: Iterable[int]) -> None:
        """On a chain with no other fault. A disk counts as lost only until its node votes again."""
        self._add("wait", who, until="working")
        self.wiped -= set(who)

    def kill(self, who: Iterable[int], how: str = "crash") -> None:
        who = set(who) - self.stopped
        if how == "clean" and who & (self.paused | self.troubled | self.doomed):
            how = "crash"
        self.stopped |= who
        for condition in (self.paused, self.lying, self.doomed):
            condition -= who
        self._add("kill", who, how=how)

    def pause(self, who: Iterable[int]) -> None:
        who = set(who) - self.stopped - self.paused - self.doomed
        self.paused |= who
        self._add("pause", who)

    def resume(self, who: Iterable[int]) -> None:
        who = set(who) & self.paused
        self.paused -= who
        self._add("resume", who)

    def trouble(self, do: str, who: Iterable[int], **settings: object) -> None:
        """A fault of links, disks or clocks, which lasts until the next `heal`."""
        who = set(who)
        self.troubled |= who
        if settings.get("full"):
            self.full |= who
            self.doomed |= who - self.stopped
        self._add(do, who, **settings)

    def heal(self) -> None:
        self.troubled, self.full = set(), set()
        self.steps.append({"do": "heal"})

    def snapshot(self, who: Iterable[int]) -> None:
        self.snapshots |= set(who)
        self._add("snapshot", who)

    def harm(self, do: str, who: Iterable[int], **settings: object) -> set[int]:
        """Kills the nodes, and wipes, restores or flips their data. Returns those that it took."""
        able = {"restore": self.snapshots, "flip": set(self.nodes) - self.wiped}.get(do, self.nodes)
        who = self._admit(set(who) & set(able), self.wiped if do == "wipe" else self.spoiled)
        self.kill(who)
        self.whole -= who
        self._add(do, who, **settings)
        return who

    def change_set(self, node: int) -> None:
        """Adds the node or removes it, if the chain surely goes on before and after."""
        self.sets.append(self.members ^ {node})
        sound = sorted(set(self.nodes) - self.impaired)
        if len(self.members) < SMALLEST_SET or not (self._is_assumed() and self._is_live()):
            self.sets.pop()
        elif node in self.members:
            self._add("add_validator", [node], via=sound[0])
        else:
            self._add("remove_validator", [node], via=sound[0], force=True)

    def upgrade(self) -> None:
        """On a chain with no fault. The switch takes effect up to three epochs later."""
        self.build = {"next": True}
        self._add("restart", set(self.nodes) - self.unfilled, **self.build)
        self._add("restart", self.unfilled, **self.build, fill=False)
        self._add("wait", self.whole, until="complete")
        self.steps.append({"do": "replace_governors"})
        self.steps.append({"do": "switch_protocol", "protocol": 3, "after_epochs": 2})

    def await_new_set(self) -> None:
        """Waits until the newest set is in office, if the chain surely gets there."""
        if len(self.sets) > 1 and self._is_live():
            self.wait(blocks=EPOCH_BLOCKS + 2)
            self._retire_old_sets()

    def end_faults(self) -> None:
        """All but the lies."""
        self.heal()
        self.resume(self.nodes)
        self.kill(self.doomed)
        self.start(self.nodes)

    def recover(self) -> None:
        """Ends every fault, and waits until every node is on duty, and complete if it fills."""
        liars = set(self.lying)
        self.kill(liars)
        self.start(liars)
        if len(self.sets) > 1:
            self.wait(blocks=EPOCH_BLOCKS + 2)
            self._retire_old_sets()
        self.whole = set(self.nodes) - self.unfilled
        self._add("probe", self.unfilled)
        self._add("recover", self.whole)
        self._add("wait", self.unfilled, until="duty")
        self.wiped, self.spoiled, self.liars = set(), set(), set()

    def _launch(self, who: set[int], **settings: object) -> None:
        self.stopped -= who
        self.doomed |= who & self.full
        settings |= self.build
        self._add("start", who - self.unfilled, **settings)
        self._add("start", who & self.unfilled, **settings, fill=False)

    def _retire_old_sets(self) -> None:
        self.retired, self.sets = self.retired + self.sets[:-1], self.sets[-1:]

    def _is_live(self) -> bool:
        return all(
            len(members & self.impaired) <= faulty(members) and members & self.whole - self.impaired
            for members in self.sets
        )

    def _is_assumed(self) -> bool:
        """Whether the liars and the lost disks are as few as the promises assume, and an honest
        validator keeps the state."""
        unsound = self.wiped | self.spoiled | self.liars
        in_office = all(
            len(members & self.liars) <= faulty(members)
            and len(members & unsound) < len(members) - 2 * faulty(members)
            and members & self.whole - unsound
            for members in self.sets
        )
        # At most f members of a retired set missed its end, since the chain was live meanwhile.
        return in_office and all(
            len(members & unsound) <= faulty(members) or not members & (self.spoiled | self.liars)
            for members in self.retired
        )

    def _admit(self, who: set[int], group: set[int]) -> set[int]:
        """Adds to the group as many of the nodes as the assumptions allow, and returns those."""
        for node in sorted(who - group):
            group.add(node)
            if not self._is_assumed():
                group.remove(node)
        return who & group

    def _add(self, do: str, who: Iterable[int], **settings: object) -> None:
        if who := sorted(who):
            self.steps.append({"do": do, "who": who, **settings})
