"""Draws a scenario from a seed: a network, and rounds of overlapping faults that it recovers from.

A round keeps returning to a few victims, so that faults pile up on them. `Plan` leaves out whatever
the promises do not cover.
"""

import json
import random
from pathlib import Path

from kestrel_checker.timeline import BEHAVIOURS

from .plan import EPOCH_BLOCKS, Plan, faulty

LIES = ["corrupt", "omit", "missing", "stall", "drip", "junk", "lure", "stale_head", "forge_head"]
#: Validators and followers at the start, and how often each network is drawn.
NETWORKS = {(4, 4): 5, (4, 1): 2, (5, 3): 2, (6, 1): 1, (7, 3): 5, (10, 2): 3, (22, 1): 2}
#: The load and the probes of `collectors.toml`, for a set of over 20.
LIGHTER = {"load": {"rate": 500}, "watch": {"probes": 10, "background_probes": 4}}
#: Just under the most by which the promises let two clocks differ.
CLOCK_SPREAD_S = 3590


def draw(seed: str, rounds: int, base: Path, sizes: range) -> str:
    """The scenario, as TOML. It begins with a number of validators that is in `sizes`."""
    rng = random.Random(seed)
    networks = {network: weight for network, weight in NETWORKS.items() if network[0] in sizes}
    [(validators, followers)] = rng.choices(list(networks), networks.values())
    plan = Plan(validators, followers)
    plan.start(plan.nodes)
    plan.wait(height=5)
    faults = Faults(rng, plan)
    for _ in range(rounds):
        faults.round()
    plan.steps.append({"do": "reread", "who": "everyone"})

    network = {"validators": validators, "followers": followers}
    network["accounts"] = 50_000 if validators > 20 else rng.choice([50_000, 200_000])
    network["retain_blocks"] = rng.choice([5, 20, 120])
    network["testnet_args"] = [f"--epoch-blocks={EPOCH_BLOCKS}"]
    tables = {"network": network, **(LIGHTER if validators > 20 else {})}
    lines = _pairs({"extends": str(base), "about": f"Faults drawn from the seed {seed}"})
    lines += ["timeline = [", *(f"  {{ {', '.join(_pairs(s))} }}," for s in plan.steps), "]"]
    for name, table in tables.items():
        lines += [f"[{name}]", *_pairs(table)]
    return "\n".join(lines) + "\n"


def _pairs(table: dict) -> list[str]:
    return [f"{key} = {json.dumps(value)}" for key, value in table.items()]


class Faults:
    """Draws rounds of faults into a plan."""

    def __init__(self, rng: random.Random, plan: Plan) -> None:
        self.rng, self.plan = rng, plan
        self.slowest_clock = rng.choice([0, -CLOCK_SPREAD_S // 2, -CLOCK_SPREAD_S])
        self.victims: list[int] = []
        self.weights = {
            self.stop: 4,
            self.restart: 3,
            self.bring_back: 4,
            self.pause: 2,
            self.partition: 4,
            self.loss: 1,
            self.bad_disk: 2,
            self.skew: 4,
            self.lose_disk: 5,
            self.lie: 2,
            self.turn_byzantine: 4,
            self.change_set: 3,
            self.blackout: 1,
            plan.heal: 2,
        }

    def round(self) -> None:
        rng, plan = self.rng, self.plan
        outsiders = sorted(set(plan.nodes) - plan.members)
        self.victims = rng.sample(sorted(plan.members), faulty(plan.members) + 1)
        self.victims += rng.sample(outsiders, min(1, len(outsiders)))
        plan.snapshot([node for node in self.victims if rng.random() < 0.8])
        if rng.random() < 0.3:
            self.turn_byzantine(self.victims[: faulty(plan.members)])
        if rng.random() < 0.4:
            self.leave_behind()
        else:
            self.any_faults(rng.randint(6, 12))
        plan.end_faults()
        if plan.lying:
            # Long enough to miss the limit on duty, while only the liars are left.
            plan.wait(blocks=20)
        plan.recover()

    def any_faults(self, count: int) -> None:
        for fault in self.rng.choices(list(self.weights), self.weights.values(), k=count):
            fault()
            if self.rng.random() < 0.8:
                self.plan.wait(seconds=round(self.rng.expovariate(1 / 3), 2))

    def leave_behind(self) -> None:
        """Some sleep while the set changes, others lose their disks, and all come back cut off."""
        rng, plan = self.rng, self.plan
        before = sorted(plan.members)
        sleepers = self.victims[: rng.randint(1, faulty(plan.members))]
        self.change_set()
        if rng.random() < 0.7:
            self.skew(sleepers)
            plan.wait(seconds=round(rng.uniform(2, 8), 2))
        self.stop(sleepers)
        plan.heal()
        plan.await_new_set()
        self.any_faults(rng.choice([0, 0, 1, 2]))

        others = [node for node in before if node not in sleepers]
        lost = plan.harm("restore", self.some()) if rng.random() < 0.3 else set()
        lost |= plan.harm("wipe", set(others) - lost)
        behind = sorted(lost.union(sleepers))
        plan.trouble("partition", behind)
        plan.start(rng.sample(behind, rng.randint(1, len(behind))))
        plan.wait(seconds=round(rng.uniform(0, 6), 2))
        plan.start(behind)
        plan.wait(seconds=round(rng.uniform(8, 15), 2))
        self.any_faults(rng.choice([0, 0, 1, 2]))

    def some(self) -> list[int]:
        """Mostly victims of this round, and now and then any nodes."""
        pool = self.victims if self.rng.random() < 0.75 else self.plan.nodes
        most = min(len(pool), len(self.victims))
        return self.rng.sample(pool, self.rng.choice([1, self.rng.randint(1, most)]))

    def stop(self, who: list[int] | None = None) -> None:
        self.plan.kill(who or self.some(), self.rng.choice(["crash", "clean", "power_cut"]))

    def restart(self) -> None:
        self.stop(who := self.some())
        self.plan.start(who)

    def bring_back(self) -> None:
        away = sorted(self.plan.stopped | self.plan.paused)
        who = [node for node in away if self.rng.random() < 0.7]
        self.plan.resume(who)
        self.plan.start(who)

    def blackout(self) -> None:
        running = set(self.plan.nodes) - self.plan.stopped
        self.plan.kill(running, "power_cut")
        self.plan.start(running)

    def pause(self) -> None:
        self.plan.pause(self.some())

    def partition(self) -> None:
        self.plan.trouble("partition", self.some(), one_way=self.rng.random() < 0.3)

    def loss(self) -> None:
        self.plan.trouble("loss", self.some(), share=self.rng.choice([0.02, 0.1, 0.5]))

    def bad_disk(self) -> None:
        faults = [{"sync_ms": 50}, {"sync_ms": 500}, {"stuck": True}, {"full": True}]
        self.plan.trouble("disk", self.some(), **self.rng.choice(faults))

    def skew(self, who: list[int] | None = None) -> None:
        """By a little, by about as long as a fault lasts, or by as much as is allowed."""
        rng = self.rng
        size = rng.choice([rng.uniform(1, 10), rng.uniform(10, 50), rng.uniform(10, 50), 3600])
        seconds = size * rng.choice([1, 1, -1])
        # Small errors are always allowed, so the large ones leave room for them.
        slowest = min(self.slowest_clock + 50, -50)
        seconds = min(max(seconds, slowest), slowest + CLOCK_SPREAD_S)
        self.plan.trouble("skew", who or self.some(), seconds=round(seconds, 1))

    def lose_disk(self) -> None:
        how = self.rng.choice(["wipe", "wipe", "restore", "restore", "flip"])
        lost = self.plan.harm(how, self.some(), **({"bytes": 10} if how == "flip" else {}))
        if self.rng.random() < 0.7:
            self.plan.start(lost)

    def lie(self) -> None:
        self._misbehave(self.some(), self.rng.sample([*LIES, "bad_root"], 2))

    def turn_byzantine(self, who: list[int] | None = None) -> None:
        """With a changing mix of all behaviours, or with three at every chance."""
        modes = self.rng.choice([["byzantine"], ["byzantine"], self.rng.sample(BEHAVIOURS, 3)])
        self._misbehave(sorted(self.plan.members.intersection(who or self.some())), modes)

    def _misbehave(self, who: list[int], modes: list[str]) -> None:
        self.plan.kill(who)
        self.plan.start(who, modes)
        self.plan.start(who)

    def change_set(self) -> None:
        """Admits every follower, admits one, removes a member, or puts one in another's place."""
        rng, plan = self.rng, self.plan
        outsiders = sorted(set(plan.nodes) - plan.members)
        one = rng.sample(outsiders, min(1, len(outsiders)))
        leaver = rng.sample(sorted(plan.members), 1)
        for node in rng.choice(
            [outsiders or leaver, outsiders or leaver, one, leaver, one + leaver]
        ):
            plan.change_set(node)
