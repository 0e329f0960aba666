"""Draws a scenario from a seed: rounds of overlapping faults, each healed and recovered from.

It stays within what the promises assume: in one round at most f validators lose or harm their
disks, and at most f are told to lie.
"""

import json
import random
from pathlib import Path

VALIDATORS, FAULTY, NODES = 7, 2, 8
LIES = ["corrupt", "omit", "missing", "stall", "drip", "junk", "stale_head", "forge_head"]


def draw(seed: str, rounds: int, base: Path) -> str:
    """The scenario, as TOML."""
    rng = random.Random(seed)
    steps = [{"do": "start", "who": "everyone"}, {"do": "wait", "height": 5}]
    for _ in range(rounds):
        steps += _round(rng)
    steps.append({"do": "reread", "who": "everyone"})
    inline = (", ".join(f"{key} = {json.dumps(value)}" for key, value in s.items()) for s in steps)
    return "\n".join(
        [
            f"extends = {json.dumps(str(base))}",
            f'about = "Faults drawn from the seed {seed}"',
            "timeline = [",
            *(f"  {{ {step} }}," for step in inline),
            "]",
            "[network]",
            f"validators = {VALIDATORS}",
            f"followers = {NODES - VALIDATORS}",
            f"retain_blocks = {rng.choice([5, 20, 120])}\n",
        ]
    )


def _round(rng: random.Random) -> list[dict]:
    untouched = rng.sample(range(NODES), NODES)
    # Only these may lose their disks or lie: the first f validators to be hit, and the follower.
    frail = {*[node for node in untouched if node < VALIDATORS][:FAULTY], *range(VALIDATORS, NODES)}
    steps, ends = [{"do": "snapshot", "who": sorted(frail)}, _pause(rng)], []

    for _ in range(rng.randint(2, 4)):
        count = rng.choice([1, 1, 1, 2, 3])
        who, untouched = sorted(untouched[:count]), untouched[count:]
        if who:
            begin, end = _fault(rng, frail.issuperset(who))
            steps += [{"who": who, **step} for step in begin]
            ends += [{"who": who, **step} for step in end]
        steps.append(_pause(rng))
    return [*steps, {"do": "heal"}, *ends, {"do": "recover"}]


def _pause(rng: random.Random) -> dict:
    return {"do": "wait", "seconds": round(rng.expovariate(1 / 5), 2)}


def _fault(rng: random.Random, frail: bool) -> tuple[list[dict], list[dict]]:
    """The steps that begin a fault, and those that end it after the `heal`."""
    kill, start = {"do": "kill"}, {"do": "start"}
    faults = [
        ([kill], [start]),
        ([kill, start], []),
        ([{"do": "pause"}], [{"do": "resume"}]),
        ([{"do": "partition", "one_way": rng.random() < 0.3}], []),
        ([{"do": "loss", "share": rng.choice([0.02, 0.1, 0.5])}], []),
        ([{"do": "disk", "sync_ms": rng.choice([50, 500, 3000])}], []),
        ([{"do": "disk", "full": True}], [kill, start]),
        ([{"do": "skew", "seconds": rng.choice([-60, -2, 2, 60])}], []),
    ]
    harsh = [
        ([kill, {"do": "wipe"}, start], []),
        ([kill, {"do": "wipe"}], [start]),
        ([kill, {"do": "restore"}, start], []),
        ([kill, {"do": "flip", "bytes": 10}, start], []),
        ([kill, {**start, "misbehave": rng.sample([*LIES, "bad_root"], 2)}], [kill, start]),
    ]
    return rng.choice(harsh if frail and rng.random() < 0.6 else faults)
