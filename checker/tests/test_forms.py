"""The batch that every change must pass covers the build, the transport and the fees of users."""

from pathlib import Path

from faults.__main__ import SCENARIOS
from faults.forms import OVER_QUIC, form

SHIPPED = "--kestrel=shipped"
FORMS = {
    path.stem: " ".join(form(path, f"ci/{path.stem}", Path("shipped")))
    for path in SCENARIOS.glob("*.toml")
}


def test_only_liars_and_the_next_protocol_need_the_test_build():
    assert SHIPPED in FORMS["wiped-disk"]
    assert SHIPPED not in FORMS["liars"]
    assert SHIPPED not in FORMS["switch"]


def test_a_timeline_and_the_arguments_are_inherited(tmp_path):
    heir = tmp_path / "heir.toml"
    heir.write_text(f'extends = "{SCENARIOS / "hidden-finality.toml"}"')
    forms = {" ".join(form(heir, str(seed), Path("shipped"))) for seed in range(40)}
    assert not any(SHIPPED in it for it in forms)
    assert {"--epoch-blocks=60" in it for it in forms if "--account-fee" in it} == {True}


def test_the_shipped_build_runs_over_both_transports_and_with_fees():
    shipped = [it for it in FORMS.values() if SHIPPED in it]
    assert 0.35 < sum(OVER_QUIC in it for it in shipped) / len(shipped) < 0.65
    assert sum("--account-fee" in it and "--transfer-fee" in it for it in shipped) >= 8
