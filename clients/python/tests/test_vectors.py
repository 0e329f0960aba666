"""Replays docs/ledger-vectors.json and clients/vectors/. No network runs."""

import json
from contextlib import suppress
from dataclasses import replace

import pytest
from conftest import ROOT

from kestrel_client import (
    AccountKey,
    Anchor,
    ApiError,
    Client,
    InputError,
    Part,
    Payment,
    Policy,
    Proposal,
    Trust,
    VerificationError,
    format_address,
    parse_address,
    verify_receipt,
)
from kestrel_client.errors import UnknownSetError
from kestrel_client.header import Finality
from kestrel_client.keys import SMALL_ORDER, holds
from kestrel_client.payment import to_oneself
from kestrel_client.receipt import FEES_KEY, Claim
from kestrel_client.records import MARK, SIZE, Record, Unit, trailer_bits, transfer_message
from kestrel_client.statement import Walk
from kestrel_client.trie import State, holding
from kestrel_client.wire import digest, uint

LEDGER, THREE, PAYING = (
    json.loads((ROOT / f"{it}.json").read_text())
    for it in ("docs/ledger-vectors", "clients/vectors/protocol-3", "clients/vectors/paying")
)
H = bytes.fromhex


def flips(data):
    for bit in range(8 * len(data)):
        yield (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))


def proof(it):
    return Finality.from_hex(it.get("headers") or [it["header"]], it["certificate"])


def test_keys_addresses_and_values():
    key, signed = AccountKey(LEDGER["accounts"][0]["secret"]), H(LEDGER["transfer"]["bytes"])
    chain = H(LEDGER["genesis"]["chain_id"])
    assert key.sign(transfer_message(chain, signed[:80])) == signed[80:]
    assert Unit(signed).id == LEDGER["transfer"]["id"] and Unit(signed).is_signed(chain)
    hedged = {key.sign_hedged(b"text", hedge) for hedge in (b"a", b"b")}
    assert [holds(key.public, b"text", it) for it in hedged] == [True, True]
    for it in LEDGER["accounts"]:
        assert format_address(it["address"]) == it["checksummed"]
        assert parse_address(it["checksummed"].upper()) == it["address"]
    for at, letter in enumerate(key.address):
        with pytest.raises(InputError):
            parse_address(key.address[:at] + "qp"[letter == "q"] + key.address[at + 1 :])
    for it in LEDGER["account_values"]:
        assert holding(H(it["value"])) == (int(it["balance"]), int(it["nonce"]))
    for bad in "800000", "ffffffffffffffffff0200", "00", "000000":
        with pytest.raises(VerificationError):
            holding(H(bad))


def test_what_cannot_be_paid_is_refused():
    to = AccountKey.generate().address
    # ZIP 215 takes this signature from every key of small order, and from no other.
    assert all(holds(it, b"", b"\1" + bytes(63)) for it in SMALL_ORDER)
    bad = [Part(it.hex(), 1) for it in SMALL_ORDER] + [Part("00" * 31 + "80", 1), Part(None, 1)]
    bad += [Part(to, it) for it in (0, -1, 2**64, 1.0, True, "1")]
    for part in bad + [Part(to, 1, it) for it in ("x" * 39, "é", "a\n", "\0", b"a", 7)]:
        with pytest.raises(InputError):
            part.checked()


def test_no_bit_of_a_path_can_change():
    root = H(LEDGER["blocks"][1]["state_root"])
    for it in LEDGER["accounts"]:
        path, key = H(it["path_at_height_1"]), H(it["key"])
        assert (State(root, path).get(key) is None) == (it is LEDGER["accounts"][-1])
        for flipped in flips(path):
            with pytest.raises(VerificationError):
                State(root, flipped).get(key)


def test_certificates_and_handovers():
    trust, blocks, through = (
        Trust(LEDGER["genesis"]),
        LEDGER["blocks"],
        LEDGER["block_1_through_block_2"],
    )
    own = {"header": blocks[1]["header"], "certificate": LEDGER["certificate_of_block_1"]["bytes"]}

    def refuses(it, complaint):
        with pytest.raises(VerificationError, match=complaint):
            trust.verify_final(proof(it))

    for it in own, through:
        assert trust.verify_final(proof(it)).digest.hex() == blocks[1]["digest"]
    refuses(through | {"headers": [blocks[0]["header"], through["headers"][1]]}, "not a chain")
    refuses(through | {"certificate": own["certificate"]}, "another block")
    for signature in "c0" + "00" * 47, "ff" * 48, through["certificate"][-96:]:
        refuses(own | {"certificate": own["certificate"][:-96] + signature}, "does not hold")
    with pytest.raises(UnknownSetError):
        trust.verify_final(proof(LEDGER["after_handover"]))
    trust.advance(proof(LEDGER["handover"]))
    assert trust.newest == LEDGER["sets"][1]["set"]
    assert trust.verify_final(proof(LEDGER["after_handover"])).height == 8
    with pytest.raises(VerificationError, match="older"):
        trust.advance(proof(LEDGER["handover"]))
    refuses(LEDGER["must_fail"]["retired_set_after_handover"], "retired")
    refuses(LEDGER["must_fail"]["short_of_a_quorum"], "short of a quorum")
    trust.advance(proof(LEDGER["amendments"]["handover"]))
    assert trust.newest == LEDGER["amendments"]["set"]["set"]
    assert trust.verify_final(proof(LEDGER["amendments"]["after_handover"])).height == 16


def test_a_genesis_is_held_to_its_chain_id():
    later = LEDGER["genesis_that_continues"]
    assert Trust(later).ancestors
    for changed in {"continues": {}}, {"epoch_blocks": 9}, {"fees": {"transfer": "9"}}:
        with pytest.raises(InputError, match="chain id"):
            Trust(later | changed)
    with pytest.raises(InputError, match="another chain"):
        Trust(later, Trust(LEDGER["genesis"]).checkpoint_at())


def records(numbers):
    return b"".join(H(THREE["records"][int(it)]) for it in numbers.split())


def test_bundles_are_signed_to_the_very_bytes():
    for it in THREE["bundles"]:
        unit = Unit(records(it["records"]))
        first, policy = (
            unit.transfers[0],
            Policy(it["threshold"], it["keys"]) if it["threshold"] else None,
        )
        terms = first.nonce, tuple(unit.parts), first.deadline, first.salt, 0
        proposal = Proposal(THREE["chain_id"], first.sender.hex(), policy, *terms)
        for secret in it["secrets"]:
            proposal = proposal.signed(AccountKey(secret))
        assert (proposal.seal().unit.data, proposal.seal().id) == (unit.data, it["id"])


def units(body):
    at, end = 0, len(body) - SIZE * (Record(body[-SIZE:]).nonce + 1)
    while at < end:
        yield (unit := Unit(body, at))
        at += len(unit.data)


def test_only_a_sound_and_signed_unit_counts_as_a_rival():
    chain, blocks = H(THREE["chain_id"]), THREE["chains"][0]["blocks"]

    def is_signed(numbers):
        try:
            unit = Unit(records(numbers))
        except VerificationError:
            return False
        return unit.data == records(numbers) and unit.is_signed(chain)

    for block in blocks:
        found = list(units(records(block["body"])))
        assert digest(*(H(it.id) for it in found)).hex() == block["ids"]
        assert all(it.is_signed(chain) for it in found)
    # The first candidates are flawed bundles. The one that is too late is sound all the same.
    assert not any(map(is_signed, blocks[0]["candidates"][:11]))
    assert [at for at in range(30) if is_signed(blocks[1]["candidates"][at])] == [11, 26]


def claims(height, block):
    """The receipts of a block by their places, and its leaf."""
    body = records(block["body"])
    bits, own = trailer_bits(body), b"".join(it.data for it in units(body))
    pages = [own[at : at + 8 * SIZE] for at in range(0, len(own), 8 * SIZE)]
    levels = [[digest(b"\0", uint(2, j), bits[j : j + 1], it) for j, it in enumerate(pages)]]
    while len(last := levels[-1]) > 1:
        pairs = (last[at : at + 2] for at in range(0, len(last), 2))
        levels.append([digest(b"\1", *it) if len(it) == 2 else it[0] for it in pairs])
    dated, found = uint(8, block["timestamp"]) + uint(2, len(own) // SIZE), {}
    for place in (at // SIZE for at in range(0, len(own), SIZE) if own[at : at + 32] != MARK):
        j = place // 8
        path = [it[j >> up ^ 1] for up, it in enumerate(levels) if j >> up ^ 1 < len(it)]
        head = H(THREE["chain_id"]) + uint(8, height) + dated + uint(2, place) + bits[j : j + 1]
        page = uint(2, len(pages[j]) // SIZE) + pages[j]
        found[place] = Claim.from_hex((head + page + uint(2, len(path)) + b"".join(path)).hex())
    return found, digest(dated, last[0])


def is_complete(trust, anchors, rows):
    opening, closing = anchors
    walk = Walk(trust, closing, range(opening.height + 1, closing.height + 1), 2**64, [opening])
    try:
        if walk.path:
            walk.take({"payments": rows}, rows[::-1])
    except VerificationError:
        return False
    statement = walk.statement()
    assert statement.complete_above <= opening.height
    return [it.payment for it in statement.lines] == rows


def test_receipts_and_statements_have_the_verdicts_of_the_model():
    trust, [chain], rows = Trust(PAYING["genesis"]), THREE["chains"], {}
    for height, block in enumerate(chain["blocks"], 1):
        found, leaf = claims(height, block) if block["body"] else ({}, None)
        assert digest(*(it.encoded for it in found.values())).hex() == block["receipts"]
        proven = {f"{height}.{at}": it.verify(leaf, trust.fees) for at, it in found.items()}
        assert " ".join(str(it.fee) for it in proven.values()) == block["fees"]
        rows |= proven

    def anchor(address, height):
        value = chain["state"].get(digest(H(address)).hex())
        balance, nonce = holding(value and H(value))
        for it in (it for it in rows.values() if it.height <= height):
            balance += it.amount * (it.to == address) - (it.amount + it.fee) * (
                it.sender == address
            )
            nonce += it.sender == address
        return Anchor("", address, height, balance, nonce)

    for it in chain["statements"]:
        anchors = [anchor(it["address"], int(height)) for height in it["between"].split()]
        assert (
            is_complete(trust, anchors, [rows[at] for at in it["rows"].split()]) == it["complete"]
        )


def test_proposals_cancels_and_successors():
    keys, chain = [AccountKey(it) for it in PAYING["secrets"]], H(PAYING["genesis"]["chain_id"])
    for it in PAYING["proposals"]:
        proposal = Proposal.from_json(it["proposal"])
        assert (proposal.to_json(), proposal.message.hex()) == (it["proposal"], it["message"])
        assert (proposal.seal().unit.data.hex(), proposal.seal().id) == (it["records"], it["id"])
        with pytest.raises(InputError, match="has not signed"):
            replace(proposal, nonce=9)
    first, last = PAYING["cancel"]["nonces"]
    [cancel] = to_oneself(keys[0], chain, range(first, last + 1), None)
    assert cancel.data.hex() == PAYING["cancel"]["records"] and cancel.is_cancel
    assert not to_oneself(keys[0], chain, range(1), "unused nonce")[0].is_cancel
    for it in PAYING["successor"], PAYING["plain_successor"]:
        successor = Payment(Unit(H(it["lost"])), 0).successor(keys[0], chain, it["nonce"], 0)
        assert successor.unit.data.hex() == it["records"]


def test_a_receipt_checks_offline_and_no_bit_of_its_record_or_place_can_change():
    trust, file = Trust(PAYING["genesis"]), H(PAYING["receipt"]["file"])
    it, said = verify_receipt(trust, file).payment, PAYING["receipt"]["payment"]
    assert all(str(getattr(it, name.replace("from", "sender"))) == str(said[name]) for name in said)
    for flipped in flips(file[:199]):
        # Another place of the same page is a true receipt too.
        with suppress(VerificationError):
            assert verify_receipt(trust, flipped + file[199:]).payment.place == 1


async def test_the_genesis_shows_that_a_receipts_block_is_lost(monkeypatch):
    async def gone(*_):
        raise ApiError("gone", "", False)

    monkeypatch.setattr("kestrel_client.nodes.Node.request", gone)
    later = LEDGER["genesis_that_continues"]
    async with Client("http://node.invalid", later) as client:
        for it in later["continues"]["ancestors"]:
            for above, error, code in (1, InputError, "lost"), (0, ApiError, "gone"):
                start = H(it["chain_id"]) + uint(8, it["height"] + above)
                with pytest.raises(error) as caught:
                    await client.renew(start + H(PAYING["receipt"]["file"])[40:])
                assert caught.value.code == code


def test_a_page_of_a_real_node_is_complete_only_with_every_row():
    trust, page = Trust(PAYING["genesis"]), PAYING["page"]

    def state(it):
        return State(trust.verify_final(proof(it)).state_root, H(it["path"]), 20)

    assert holding(state(PAYING["fees"]["proof"]).get(FEES_KEY))[0] == int(PAYING["fees"]["total"])
    address = AccountKey(PAYING["secrets"][0]).public.hex()
    anchors = [Anchor("", address, *map(int, it.values())) for it in PAYING["anchors"]]
    found = map(Claim.from_hex, page["receipts"][::-1])
    rows = [it.verify(state(page["proof"]).get(it.key), trust.fees) for it in found]
    rows = [it for it in rows if it.height > anchors[0].height]
    assert is_complete(trust, anchors, rows)
    assert not any(
        is_complete(trust, anchors, rows[:at] + rows[at + 1 :]) for at in range(len(rows))
    )
    # A missing debit shows without an anchor too.
    gap = [it for it in rows[::-1] if it.nonce != 3]
    with pytest.raises(VerificationError):
        Walk(trust, anchors[1], range(6, 13), 2**64, []).take({"payments": gap}, gap)
