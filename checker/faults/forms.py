"""Gives each run its build, transport, fees and bundles, so that a batch covers what users run."""

import json
import random
import tomllib
from pathlib import Path
from typing import Any

#: The usual MTU. At the lab's own, validators stay on TCP.
OVER_QUIC = "--set=links.mtu=1500"
QUIC_SHARE, FEES_SHARE, BUNDLES_SHARE = 1 / 2, 1 / 3, 1 / 2
BUNDLES = "--set=load.bundles=0.3"
FEES = ["--transfer-fee=3", "--account-fee=50"]


def setting(scenario: Path, *keys: str) -> Any:
    """What the scenario sets, or else the one that it extends. None if none does."""
    table = tomllib.loads(scenario.read_text())
    value: Any = table
    for key in keys:
        value = value.get(key) if isinstance(value, dict) else None
    if value is None and "extends" in table:
        return setting(scenario.parent / table["extends"], *keys)
    return value


def needs_test_build(scenario: Path) -> bool:
    """Whether a node must lie, or do anything else that the default features leave out."""
    steps = setting(scenario, "timeline")
    return any(step.get(key) for step in steps for key in ("misbehave", "baseline", "next"))


def form(scenario: Path, seed: str, shipped: Path | None) -> list[str]:
    """Further arguments for the lab. `shipped` is a release build with the default features."""
    rng, arguments = random.Random(f"{seed}/form"), []
    if shipped and not needs_test_build(scenario):
        arguments.append(f"--kestrel={shipped}")
    if rng.random() < QUIC_SHARE:
        arguments.append(OVER_QUIC)
    given = setting(scenario, "network", "testnet_args")
    if rng.random() < FEES_SHARE and not any("-fee" in word for word in given):
        arguments.append(f"--set=network.testnet_args={json.dumps(given + FEES)}")
    if rng.random() < BUNDLES_SHARE and setting(scenario, "load", "bundles") is None:
        arguments.append(BUNDLES)
    return arguments
