"""Draws a scenario in which no node is spared: bytes rot in the state, log and archive of each.

The nodes are hit at different places, so together they still hold everything. Power cuts, liars,
absences and changes of the set come beside that. In the end a node that has never run must get
every account and every final block from the others.
"""

import random
from pathlib import Path

from .draw import ATTACKS, LIES, Faults, as_toml
from .plan import EPOCH_BLOCKS, Plan, faulty

#: Validators and followers at the start, and how often each network is drawn.
NETWORKS = {(4, 0): 3, (4, 1): 4, (5, 1): 1, (7, 1): 2}
LARGE_NETWORK = (22, 1)
#: Each kind of file is cut into so many sections, and each node is hit in its own part of each. Rot
#: at one end of a log alone might cost nothing: the start may be merged, and the end count as torn.
SECTIONS = 3
#: Where the bytes rot, and how many may in each section. A byte of the log costs tens of cells all
#: over the trie, so with more the same cell would by chance be lost everywhere.
TARGETS = [
    ({"under": "state", "endings": [".run", ".heap"]}, [1, 2, 6]),
    ({"under": "state", "endings": [".log"]}, [1]),
    ({"under": "chain", "endings": [".blocks-v1"]}, [1]),
]
#: In one section the state loses whole sectors.
STRETCHES = [4096, 8192, 12288]
#: So that no cell is lost everywhere by chance, a disk is wiped only if so many others are left.
LEAST_COPIES = 4
#: Long enough for a replay that has to wait, a jump, and a repair from older pieces.
REPAIR_S = 150


def draw_damage(seed: str, rounds: int, base: Path, large: bool = False) -> str:
    """The scenario, as TOML."""
    rng = random.Random(seed)
    [network] = [LARGE_NETWORK] if large else rng.choices(list(NETWORKS), list(NETWORKS.values()))
    plan, retain_blocks = Plan(*network), rng.choice([5, 20])
    damage = Damage(rng, plan, retain_blocks)
    plan.start(plan.nodes)
    plan.wait(height=8)
    damage.await_everything(list(plan.nodes))
    for _ in range(rounds):
        damage.round()

    # It is not among the plan's nodes, so nothing has started it, and it can have kept nothing.
    newcomer = [len(plan.nodes)]
    plan.steps.append({"do": "start", "who": newcomer})
    damage.await_everything(newcomer)

    settings: dict[str, object] = {"validators": network[0], "followers": network[1] + 1}
    settings |= {"retain_blocks": retain_blocks, "testnet_args": [f"--epoch-blocks={EPOCH_BLOCKS}"]}
    return as_toml(base, f"Damage drawn from the seed {seed}", plan.steps, {"network": settings})


class Damage(Faults):
    """Draws rounds of damage into a plan. Each begins and ends with every node whole."""

    def __init__(self, rng: random.Random, plan: Plan, retain_blocks: int) -> None:
        super().__init__(rng, plan, joiners=set())
        self.retain_blocks = retain_blocks
        #: What each liar of this round is started with.
        self.lies: dict[int, list[str]] = {}

    def round(self) -> None:
        rng, plan = self.rng, self.plan
        if rng.random() < 0.4:
            self.change_set()
        if rng.random() < 0.5:
            self.choose_liars()
        if rng.random() < 0.4:
            self.send_away()
        # With its fill off, a node keeps its damage until the next restart.
        plan.unfilled = set(plan.nodes) if rng.random() < 0.3 else set()
        rng.choices([self.rot_at_once, self.rot_in_turn], [3, 1])[0]()
        if plan.unfilled or rng.random() < 0.3:
            plan.wait(seconds=round(rng.uniform(0.5, 8), 2))
            plan.unfilled = set()
            self.stop_everyone()
            self.start(plan.nodes)
        if plan.lying:
            plan.wait(seconds=round(rng.uniform(8, 20), 2))
        self.lies = {}
        plan.kill(plan.lying)
        plan.end_faults()
        self.await_everything(list(plan.nodes))
        plan.recover()

    def await_everything(self, who: list[int]) -> None:
        """Reading a block also shows its node whether it has rotted."""
        self.plan.wait(who=who, until="complete", timeout_s=REPAIR_S)
        self.plan.steps.append({"do": "reread", "who": who})

    def choose_liars(self) -> None:
        rng, plan = self.rng, self.plan
        hiding = ["hide_finality", "stale_head", rng.choice(LIES)]
        modes = rng.choice([["byzantine"], rng.sample(ATTACKS, 3), rng.sample(LIES, 2), hiding])
        self._misbehave(rng.sample(sorted(plan.members), faulty(plan.members)), modes)
        self.lies = dict.fromkeys(plan.lying, sorted(set(modes)))
        plan.wait(seconds=round(rng.uniform(2, 8), 2))

    def send_away(self) -> None:
        """For a few blocks, or for longer than the window, if the chain surely goes on."""
        rng, plan = self.rng, self.plan
        node = rng.choice(plan.nodes)
        if all(len(it & (plan.impaired | {node})) <= faulty(it) for it in plan.sets):
            self.stop([node])
            plan.wait(blocks=rng.choice([3, max(self.retain_blocks, 16) + 5]))

    def rot_at_once(self) -> None:
        rng, plan = self.rng, self.plan
        self.stop_everyone()
        for node, part in self.places().items():
            self.rot(node, part)
        # No node is whole now, but they are together.
        plan.whole = set(plan.nodes)
        if len(plan.nodes) > LEAST_COPIES and rng.random() < 0.3:
            plan.harm("wipe", [rng.choice(plan.nodes)])
        if rng.random() < 0.4:
            self.start(rng.sample(plan.nodes, rng.randrange(1, len(plan.nodes))))
            plan.wait(seconds=round(rng.uniform(1, 8), 2))
        self.start(plan.nodes)

    def rot_in_turn(self) -> None:
        for node, part in self.places().items():
            self.stop([node])
            self.rot(node, part)
            self.start([node])
            self.plan.wait(seconds=round(self.rng.expovariate(1), 2))

    def stop_everyone(self) -> None:
        """Mostly by a power cut. Slow syncs let that take the state of some nodes' last blocks."""
        rng, plan = self.rng, self.plan
        how = rng.choice(["power_cut", "power_cut", "crash", "clean"])
        if how == "power_cut" and rng.random() < 0.7:
            slow = rng.sample(plan.nodes, rng.randint(len(plan.nodes) // 2, len(plan.nodes)))
            plan.trouble("disk", slow, sync_ms=3000, under="state")
            plan.wait(seconds=round(rng.uniform(6, 10), 2))
        plan.kill(plan.nodes, how)
        plan.heal()

    def places(self) -> dict[int, int]:
        """For each node, in a random order, which part of each section is its own."""
        nodes = self.plan.nodes
        return {node: part for part, node in enumerate(self.rng.sample(nodes, len(nodes)))}

    def rot(self, node: int, part: int) -> None:
        """The files of consensus stay sound, so no disk counts as lost."""
        parts = len(self.plan.nodes)
        widest = part + parts * self.rng.randrange(SECTIONS)
        for files, counts in TARGETS:
            for first in range(part, SECTIONS * parts, parts):
                between = [round(at / (SECTIONS * parts), 4) for at in (first, first + 1)]
                flip = {"do": "flip", "who": [node], "bytes": self.rng.choice(counts)}
                if files["under"] == "state" and first == widest:
                    flip |= {"bytes": 1, "stretch": self.rng.choice(STRETCHES)}
                self.plan.steps.append({**flip, **files, "between": between})

    def start(self, who: list[int] | range) -> None:
        """The liars go on lying."""
        for node in sorted(self.lies.keys() & set(who)):
            self.plan.start([node], self.lies[node])
        self.plan.start(who)
