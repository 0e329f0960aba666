"""A scenario that is marked as a known bug hides no other failure."""

import tomllib

from faults.__main__ import KNOWN_BUGS, ROOT, SCENARIOS, breaks_just


def test_only_the_named_failure_counts_as_the_known_bug():
    def counts(**broken: list[str]) -> bool:
        return breaks_just(broken, "completes", "node 3")

    assert counts(completes=["node 3 was not complete"])
    assert not counts()
    assert not counts(completes=["node 3 was not complete", "node 4 was not complete"])
    assert not counts(completes=["node 3 was not complete"], saved=["node 3 lacks a block"])


def test_each_known_bug_has_a_scenario_on_which_no_planted_bug_relies():
    assert all((SCENARIOS / f"{name}.toml").exists() for name in KNOWN_BUGS)
    for path in (ROOT / "mutants").glob("*.toml"):
        for bug in tomllib.loads(path.read_text()).values():
            assert bug["caught_by"].get("scenario") not in KNOWN_BUGS
