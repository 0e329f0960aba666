"""Drawn scenarios combine faults, and stay within what the promises assume."""

import tomllib
from collections import defaultdict
from hashlib import sha256
from itertools import pairwise
from pathlib import Path

from faults.damage import TARGETS, draw_damage
from faults.draw import SLICES, draw
from faults.plan import Plan

SCENARIOS = [tomllib.loads(draw(str(seed), 3, Path("base"), range(23))) for seed in range(200)]
DAMAGED = [tomllib.loads(draw_damage(str(seed), 1, Path("base"))) for seed in range(200)]


def running(validators: int, followers: int) -> Plan:
    plan = Plan(validators, followers)
    plan.start(plan.nodes)
    return plan


def test_liars_and_lost_disks_share_one_bound_until_all_have_recovered():
    plan = running(7, 1)
    plan.kill([0])
    plan.start([0], ["byzantine"])
    assert plan.harm("wipe", [1, 2, 7]) == {1, 7}
    plan.end_faults()
    assert not plan.harm("wipe", [2])
    plan.recover()
    assert plan.harm("wipe", [2, 3, 4]) == {2, 3}


def test_a_quorum_of_founders_is_wiped_only_once_their_set_is_retired_and_none_lies():
    plan = running(4, 4)
    for node in range(4, 8):
        plan.change_set(node)
    assert plan.harm("wipe", [0, 1, 2]) == {0}
    plan.await_new_set()
    assert plan.harm("wipe", [0, 1, 2]) == {0, 1, 2}
    plan.start([0], ["byzantine"])
    assert not plan.lying


def test_the_set_is_changed_only_on_a_live_chain():
    plan = running(4, 1)
    plan.pause([0, 1])
    plan.change_set(4)
    assert 4 not in plan.members


def test_the_last_validator_with_the_whole_state_keeps_it():
    plan = Plan(7, 0, blank=5)
    plan.start(plan.nodes)
    assert plan.harm("wipe", [0, 1]) == {0}
    assert plan.harm("wipe", [6]) == {6}


def test_every_fill_is_on_in_the_end():
    for scenario in SCENARIOS:
        starts = [step for step in scenario["timeline"] if step["do"] == "start"]
        fills = {node: step.get("fill", True) for step in starts for node in step["who"]}
        assert all(fills.values())


def test_clocks_differ_by_less_than_an_hour():
    for scenario in SCENARIOS:
        skews = [0] + [step["seconds"] for step in scenario["timeline"] if step["do"] == "skew"]
        assert max(skews) - min(skews) < 3600


def test_some_node_suffers_three_kinds_of_fault_at_once_in_most_scenarios():
    def most_kinds(timeline: list[dict]) -> int:
        kinds, most = defaultdict(set), 0
        for step in timeline:
            if step["do"] == "recover":
                kinds.clear()
            elif step["do"] in ("skew", "wipe", "restore", "partition", "disk", "pause", "kill"):
                for node in step["who"]:
                    kinds[node].add(step["do"])
                    most = max(most, len(kinds[node]))
        return most

    assert sum(most_kinds(scenario["timeline"]) >= 3 for scenario in SCENARIOS) > 150


def test_a_seed_keeps_its_scenario():
    """The documents name failures by their seeds. New faults belong in a new kind of drawn run."""
    drawn = "".join(draw(str(seed), 3, Path("base"), range(23)) for seed in range(200))
    # The attacks on slices had these names when the seeds were recorded.
    for name, recorded in zip(SLICES, ["no_hints", "false_hints", "hint_flood"], strict=True):
        drawn = drawn.replace(name, recorded)
    assert sha256(drawn.encode()).hexdigest().startswith("726a76e0533412d2")


def test_damage_spares_no_node_and_hits_each_in_a_part_of_its_own():
    for scenario in DAMAGED:
        nodes = scenario["network"]["validators"] + scenario["network"]["followers"] - 1
        for files, _ in TARGETS:
            flips = [step for step in scenario["timeline"] if files.items() <= step.items()]
            assert {node for step in flips for node in step["who"]} == set(range(nodes))
            parts = sorted(step["between"] for step in flips)
            assert all(lower[1] <= upper[0] for lower, upper in pairwise(parts))


def test_after_damage_a_node_that_has_never_run_must_get_everything():
    for scenario in DAMAGED:
        *earlier, start, complete, reread = scenario["timeline"]
        assert (start["do"], complete["until"], reread["do"]) == ("start", "complete", "reread")
        assert start["who"] == complete["who"] == reread["who"]
        assert not any(start["who"][0] in step.get("who", []) for step in earlier)


def test_damage_comes_beside_power_cuts_liars_and_changes_of_the_set():
    def has_all(timeline: list[dict]) -> bool:
        cuts = any(step.get("how") == "power_cut" for step in timeline)
        changes = any(step["do"].endswith("_validator") for step in timeline)
        return cuts and changes and any("misbehave" in step for step in timeline)

    assert sum(has_all(scenario["timeline"]) for scenario in DAMAGED) >= 10
