"""Draws a scenario from a seed: a network, and rounds of overlapping faults that it recovers from.

A round keeps returning to a few victims, so that faults pile up on them. Half of the validators and
all followers are joiners, which spend most of the run with part of the state. `Plan` leaves out
whatever the promises do not cover.
"""

import json
import random
from pathlib import Path
from typing import Any

from kestrel_checker.timeline import BEHAVIOURS, STATE_LIES

from .plan import EPOCH_BLOCKS, Plan, faulty

LIES = [*STATE_LIES, "stale_head", "forge_head", "late_relay"]
SLICES = ["late_slices", "false_slices", "slice_flood"]
ATTACKS = [*BEHAVIOURS, "bad_root", "no_block", "late_block", "junk_block", *SLICES]
#: Validators and followers at the start, and how often each network is drawn.
NETWORKS = {(4, 4): 5, (4, 1): 2, (5, 3): 2, (6, 1): 1, (7, 3): 5, (10, 2): 3, (22, 1): 2}
#: The load and the probes of `collectors.toml`, for a set of over 20.
LIGHTER = {"load": {"rate": 500}, "watch": {"probes": 10, "background_probes": 4}}
#: Just under the most by which the promises let two clocks differ.
CLOCK_SPREAD_S = 3590
#: On such a link a million accounts take about ten seconds to fetch, so faults fall into fills.
JOINER_MBIT_S = 50
#: In one of so many runs the chain switches to the next protocol during a round of faults.
RUNS_AN_UPGRADE = 4
#: The share of the runs whose queries go over HTTP/2.
HTTP2_SHARE = 0.25


def draw(seed: str, rounds: int, base: Path, sizes: range, most_accounts: int = 1_000_000) -> str:
    """The scenario, as TOML. It begins with a number of validators that is in `sizes`."""
    rng = random.Random(seed)
    networks = {network: weight for network, weight in NETWORKS.items() if network[0] in sizes}
    [(validators, followers)] = rng.choices(list(networks), list(networks.values()))
    joining, blank = validators // 2, faulty(frozenset(range(validators)))
    plan = Plan(validators, followers, blank)
    faults = Faults(rng, plan, joiners=set(plan.nodes[validators - joining :]))
    plan.unfilled = set(plan.nodes) - plan.whole
    plan.start(plan.nodes)
    plan.wait(height=5)
    plan.await_votes(plan.unfilled)
    upgraded_in = random.Random(f"{seed}/upgrade").randrange(rounds * RUNS_AN_UPGRADE)
    for number in range(rounds):
        if number == upgraded_in:
            plan.upgrade()
        faults.round()
    faults.fill_up(sorted(plan.unfilled))
    plan.steps.append({"do": "reread", "who": "everyone"})

    network: dict[str, Any] = {
        "validators": validators,
        "blank": blank,
        "joining": joining,
        "followers": followers,
    }
    network["accounts"] = 200_000 if validators > 20 else rng.choice([200_000, most_accounts])
    network["retain_blocks"] = rng.choice([5, 20, 120])
    network["testnet_args"] = [f"--epoch-blocks={EPOCH_BLOCKS}"]
    if rng.random() < 0.5:
        fees = {"transfer": rng.randint(0, 20), "account": rng.randint(1, 500)}
        network["testnet_args"] += [f"--{kind}-fee={fee}" for kind, fee in fees.items()]
    tables = {"network": network, "links": {"joiner_mbit_s": JOINER_MBIT_S}}
    tables |= LIGHTER if validators > 20 else {}
    if rng.random() < HTTP2_SHARE:
        tables["watch"] = {**tables.get("watch", {}), "http2": True}
    return as_toml(base, f"Faults drawn from the seed {seed}", plan.steps, tables)


def as_toml(base: Path, about: str, steps: list[dict], tables: dict[str, dict]) -> str:
    lines = _pairs({"extends": str(base), "about": about})
    lines += ["timeline = [", *(f"  {{ {', '.join(_pairs(s))} }}," for s in steps), "]"]
    for name, table in tables.items():
        lines += [f"[{name}]", *_pairs(table)]
    return "\n".join(lines) + "\n"


def _pairs(table: dict) -> list[str]:
    return [f"{key} = {json.dumps(value)}" for key, value in table.items()]


class Faults:
    """Draws rounds of faults into a plan."""

    def __init__(self, rng: random.Random, plan: Plan, joiners: set[int]) -> None:
        self.rng, self.plan, self.joiners = rng, plan, joiners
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
            self.eclipse: 2,
            self.change_set: 3,
            self.blackout: 1,
            self.switch_fill: 4,
            plan.heal: 2,
        }

    def round(self) -> None:
        rng, plan = self.rng, self.plan
        outsiders = sorted(set(plan.nodes) - plan.members)
        leaves_behind = rng.random() < 0.4
        # A set can lose most of its disks only if its successor holds the state.
        self.fill_up(outsiders if leaves_behind and rng.random() < 0.7 else [])
        self.thin_out(self.joiners.difference(outsiders if leaves_behind else []))
        self.victims = rng.sample(sorted(plan.members), faulty(plan.members) + 1)
        self.victims += rng.sample(outsiders, min(1, len(outsiders)))
        plan.snapshot([node for node in self.victims if rng.random() < 0.8])
        opening = rng.random()
        if opening < 0.3:
            self.turn_byzantine(self.victims[: faulty(plan.members)])
        elif opening < 0.5:
            self.starve()
        if leaves_behind:
            self.leave_behind()
        else:
            self.any_faults(rng.randint(6, 12))
        self.set_fill([node for node in sorted(plan.unfilled) if rng.random() < 0.3])
        plan.end_faults()
        if plan.lying:
            # Long enough to miss the limit on duty, while only the liars are left.
            plan.wait(blocks=20)
        plan.recover()

    def thin_out(self, joiners: set[int]) -> None:
        """Wipes those that are complete. Some then fetch a part of the state, and stop there."""
        rng, plan = self.rng, self.plan
        while lost := plan.harm("wipe", joiners & plan.whole):
            plan.unfilled |= lost
            plan.start(lost)
            plan.await_votes(lost)
        if rng.random() < 0.6 and plan.unfilled:
            some = rng.sample(sorted(plan.unfilled), min(len(plan.unfilled), faulty(plan.members)))
            self.set_fill(some)
            plan.wait(who=some[:1], fill=round(rng.uniform(0.1, 0.6), 2))
            self.set_fill(some, on=False)

    def fill_up(self, who: list[int]) -> None:
        if who := sorted(self.plan.unfilled.intersection(who)):
            self.set_fill(who)
            self.plan.wait(who=who, until="complete")
            self.plan.whole.update(who)

    def set_fill(self, who: list[int], on: bool = True) -> None:
        """Restarts those of them that run."""
        plan = self.plan
        plan.unfilled = plan.unfilled.difference(who) if on else plan.unfilled.union(who)
        if running := sorted(set(who) - plan.stopped):
            self.stop(running)
            plan.start(running)

    def switch_fill(self) -> None:
        """Lets joiners fill for a few seconds, or from now on, or stops their fill."""
        rng, plan = self.rng, self.plan
        who = [node for node in sorted(self.joiners - plan.whole) if rng.random() < 0.4]
        self.set_fill(who)
        if rng.random() < 0.6:
            self.any_faults(1)
            self.set_fill(who, on=False)

    def starve(self) -> None:
        """For a while no complete node serves state, and up to f of them propose wrong roots."""
        plan = self.plan
        plan.kill(servers := sorted(set(plan.nodes) - plan.unfilled))
        leaders = sorted(plan.members.intersection(servers))
        plan.start(self.rng.sample(leaders, len(leaders))[:2], ["missing", "bad_root"])
        plan.start_withholding(servers)
        plan.wait(seconds=round(self.rng.uniform(10, 20), 2))
        plan.kill(servers)
        plan.start(servers)

    def any_faults(self, count: int) -> None:
        for fault in self.rng.choices(list(self.weights), list(self.weights.values()), k=count):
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
        self.plan.kill(
            self.some() if who is None else who, self.rng.choice(["crash", "clean", "power_cut"])
        )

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
        faults: list[dict[str, int]] = [
            {"sync_ms": 50},
            {"sync_ms": 500},
            {"stuck": True},
            {"full": True},
        ]
        faults.append({"operations_per_s": 300})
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
        """With a changing mix of all behaviours, or three at every chance. Most act as one."""
        modes = self.rng.choice([["byzantine"], ["byzantine"], self.rng.sample(ATTACKS, 3)])
        modes = modes + ["collude"] * (self.rng.random() < 0.7)
        self._misbehave(sorted(self.plan.members.intersection(who or self.some())), modes)

    def eclipse(self) -> None:
        """Up to f honest validators reach only colluders, who say that the chain stands still."""
        # `starve` sends nothing to the first member.
        plan, (first, *rest) = self.plan, sorted(self.plan.members)
        self.rng.shuffle(rest)
        most = faulty(plan.members)
        self._misbehave(rest[:most], ["stale_head", "starve", "collude"])
        victims = [first, *rest[most : most + self.rng.randrange(most)]]
        others = set(plan.nodes) - plan.lying - set(victims)
        plan.trouble("partition", victims, **{"from": sorted(others)})
        plan.wait(seconds=round(self.rng.uniform(7, 12), 2))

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
