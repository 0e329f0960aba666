"""The checker's reading of docs/protocol.md, held against the vectors that the node makes."""

import json
import random
from dataclasses import replace
from pathlib import Path

import pytest
from story import plain_root

from kestrel_checker import trie
from kestrel_checker.chain import Chain
from kestrel_checker.ledger import Certificate, Genesis, Header, is_anyones
from kestrel_checker.population import Population
from kestrel_checker.replay import encode
from kestrel_checker.wire import Invalid

VECTORS = json.loads((Path(__file__).parents[2] / "docs/ledger-vectors.json").read_text())
GENESIS = Genesis(VECTORS["genesis"])
unhex = bytes.fromhex


def certified(fields: dict) -> tuple[Certificate, Header]:
    return Certificate(unhex(fields["certificate"])), Header(unhex(fields["header"]))


def test_genesis():
    for name in "genesis_with_a_trusting_period", "genesis_that_continues":
        assert Genesis(VECTORS[name]).chain_id.hex() == VECTORS[name]["chain_id"]
    assert GENESIS.chain_id.hex() == VECTORS["genesis"]["chain_id"]
    assert GENESIS.header().digest.hex() == VECTORS["blocks"][0]["digest"]
    leaders = [GENESIS.set.members.index(GENESIS.set.leader(0, view)) for view in range(1, 9)]
    assert leaders == VECTORS["sets"][0]["first_leaders"]


def test_accounts_and_transfers():
    for case in VECTORS["account_values"]:
        assert encode((int(case["balance"]), int(case["nonce"]))).hex() == case["value"]
    transfer = Population.from_json(VECTORS["population"]).sign(GENESIS.chain_id, (0, 5, 300, 0))
    assert transfer.hex() == VECTORS["transfer"]["bytes"]


def test_trust_passes_through_a_change_of_the_set():
    certificate, header = certified(VECTORS["handover"])
    GENESIS.check_certifies(certificate, header, GENESIS.set)
    for change in header.changes:
        GENESIS.check_approved(change, GENESIS.set)
    second = GENESIS.set.after(header.changes, header.epoch)
    assert second.digest.hex() == VECTORS["sets"][1]["digest"]
    GENESIS.check_certifies(*certified(VECTORS["after_handover"]), second)
    for forgery in VECTORS["must_fail"].values():
        certificate, header = certified(forgery)
        with pytest.raises(Invalid):
            GENESIS.check_certifies(certificate, header, second if header.epoch else GENESIS.set)


def test_the_heights_in_a_finality_proof_follow_one_another():
    proof = VECTORS["block_1_through_block_2"]
    first, last = map(unhex, proof["headers"])
    made_up = (1_000_000).to_bytes(8) + first[8:]
    child = last[:8] + Header(made_up).digest + last[40:]
    with pytest.raises(Invalid, match="do not link up"):
        Chain.check_final(None, [made_up.hex(), child.hex()], proof["certificate"])


def test_an_approval_counts_only_for_the_validators_that_it_names():
    first, second, *_ = certified(VECTORS["handover"])[1].changes
    with pytest.raises(Invalid, match="other validators"):
        GENESIS.set.after([replace(second, serial=0)], 0)
    with pytest.raises(Invalid, match="forged"):
        GENESIS.check_approved(replace(second, base=first.base), GENESIS.set)


def test_trust_passes_through_new_governors_and_a_switch_of_protocol():
    vectors = VECTORS["amendments"]
    sets = [GENESIS.set.after(certified(VECTORS["handover"])[1].changes, 0)]
    header = certified(vectors["handover"])[1]
    for change in header.changes:
        GENESIS.check_approved(change, sets[-1])
        sets.append(sets[-1].after([change], header.epoch))
    assert sets[-1].digest.hex() == vectors["set"]["digest"]
    assert [sets[-1].protocol_in(epoch) for epoch in (4, 5)] == [1, 2]
    GENESIS.check_certifies(*certified(vectors["after_handover"]), sets[-1])

    switch = header.changes[-1]
    with pytest.raises(Invalid, match="too few approvals"):
        GENESIS.check_approved(switch, sets[0])
    few = replace(switch.ready, indices=switch.ready.indices[1:])
    for ready, why in [(None, "nobody's word"), (few, "lacks a quorum")]:
        with pytest.raises(Invalid, match=why):
            GENESIS.check_approved(replace(switch, ready=ready), sets[-2])


def test_no_governor_is_a_key_of_small_order():
    order_8 = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"
    assert all(is_anyones(unhex(key)) for key in (order_8, "00" * 32, "ee" + "ff" * 31))
    first = certified(VECTORS["handover"])[1].changes[0]
    to_anyone = replace(first, action=b"\4\1\0\1" + bytes(32))
    with pytest.raises(Invalid, match="anyone can sign"):
        GENESIS.set.after([to_anyone], 0)


def test_proofs():
    root, accounts = unhex(VECTORS["blocks"][1]["state_root"]), VECTORS["accounts"]
    paths = [(unhex(each["path_at_height_1"]), unhex(each["key"])) for each in accounts]
    found = [trie.look_up(path, root, key) is not None for path, key in paths]
    assert found == [True] * 6 + [False]
    with pytest.raises(Invalid, match="ends in a stub"):
        trie.look_up(paths[-1][0], root, paths[0][1])
    with pytest.raises(Invalid, match="another root"):
        trie.look_up(paths[0][0][:-1] + b"\0", root, paths[0][1])


@pytest.mark.parametrize("seed", range(30))
def test_histories_give_the_root_that_the_definition_gives(seed):
    rng = random.Random(seed)
    stems = [rng.randbytes(32) for _ in range(3)]
    keys = list(
        {(rng.choice(stems)[: rng.randrange(32)] + rng.randbytes(32))[:32] for _ in range(60)}
    )
    founders = keys[: rng.choice([0, 1, 2, 30])]
    state, changes = dict.fromkeys(founders, b"first"), {}
    expected = [plain_root(state)]
    for height in range(1, 12):
        for key in rng.sample(keys, rng.randrange(5)):
            state[key] = changes.setdefault(key, {})[height] = rng.randbytes(3)
        expected.append(plain_root(state))

    def shard(byte: int) -> trie.History:
        own = {key: values for key, values in changes.items() if key[0] == byte}
        return trie.shard_history([key for key in founders if key[0] == byte], b"first", own)

    assert trie.roots([shard(byte) for byte in range(256)], 11) == expected
