"""The vectors of protocol 3 are the model's, and not the ledger's own word."""

import json
from pathlib import Path

import vectors3

COMMITTED = Path(__file__).parents[2] / "clients/vectors/protocol-3.json"


def test_the_committed_vectors_are_what_the_model_gives():
    assert COMMITTED.read_text() == vectors3.vectors()


def test_no_bundle_with_a_flaw_and_no_outlaws_payment_is_valid():
    blocks = json.loads(COMMITTED.read_text())["chains"][0]["blocks"]
    flawed = blocks[0]["others"][: len(vectors3.OUTLAWS) + 1] + blocks[1]["others"][:30]
    reasons = {it.get("invalid") for it in flawed}
    assert not reasons & {None, "funds", "nonce", "trailer"}, reasons
