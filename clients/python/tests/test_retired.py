"""A node that holds the keys of a set that has retired, and gives no handover."""

import time
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from kestrel_client import Client, VerificationError
from kestrel_client.header import Finality
from kestrel_client.trust import VOTE_DST, Trust
from kestrel_client.validators import set_digest
from kestrel_client.wire import digest, frame

SECRETS = [Scalar(it) for it in range(1, 5)]
# It makes one key the only governor.
CHANGE = bytes(40) + b"\4\1\0\1" + bytes(32) + b"\0\0"


def checkpoint_of(genesis):
    """The chain's first set, with vote keys whose secrets are known here."""
    checkpoint = Trust(genesis).checkpoint_at()
    for member, secret in zip(checkpoint["set"]["validators"], SECRETS, strict=True):
        member["vote_key"] = bytes((G2Point() * secret).to_compressed_bytes()).hex()
    return checkpoint


def certified(genesis, members, height, changes=(), timestamp=None):
    """The header of an empty block on an empty state, and this set's certificate."""
    epoch, timestamp = height // genesis["epoch_blocks"], timestamp or time.time_ns() // 10**6
    header = height.to_bytes(8) + bytes(32) + timestamp.to_bytes(8) + bytes(32)
    header += digest(b"kestrel/body/v1", b"") + set_digest(members)
    header += epoch.to_bytes(8) + bytes(148) + len(changes).to_bytes(2) + b"".join(changes)
    proposal = bytes([epoch, 1, 0]) + digest(b"kestrel/header/v1", header) + bytes(68)
    namespace = b"kestrel/consensus/v1" + bytes.fromhex(genesis["chain_id"]) + b"_FINALIZE"
    point = G1Point.hash_to_curve(frame(namespace, proposal), VOTE_DST)
    votes = bytes(sum((point * it for it in SECRETS), G1Point.identity()).to_compressed_bytes())
    return header, proposal + (4).to_bytes(8) + b"\x0f" + votes


def forged(genesis, height, changes):
    """The first set's block, as `/v1/blocks/H/raw?proof=true` gives it."""
    header, certificate = certified(genesis, checkpoint_of(genesis)["set"], height, changes)
    return b"\0\1" + header + certificate + header + b"\0\0"


@asynccontextmanager
async def serving(handle):
    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    async with Server(app, host="127.0.0.1") as server:
        yield str(server.make_url(""))


@asynccontextmanager
async def client_of(genesis, handle, is_stale):
    async with serving(handle) as url:
        checkpoint = checkpoint_of(genesis)
        async with Client(url, genesis, checkpoint, accept_stale=is_stale, timeout_s=60) as client:
            yield client


# The change is in the epoch's last block, or in the one before.
@pytest.mark.parametrize(("height", "is_stale"), [(3, False), (3, True), (2, True)])
async def test_a_change_of_the_set_is_learnt_from_the_block_that_has_it(network, height, is_stale):
    genesis = network.genesis
    blocks = {height: forged(genesis, height, [CHANGE]), 4: forged(genesis, 4, [])}

    async def handle(request):
        if "/blocks/" in request.path:
            return web.Response(body=blocks[int(request.path.split("/")[3])])
        return web.json_response({"handovers": [], "chain_id": genesis["chain_id"]})

    async with client_of(genesis, handle, is_stale) as client:
        # A set's last block needs a link to the next set, unless the chain may have halted.
        if is_stale:
            await client.block(height)
        for refused in [4] if is_stale else [height, 4]:
            with pytest.raises(VerificationError):
                await client.block(refused)
        assert client.checkpoint["set"]["first_epoch"] == (height == 3)


async def test_a_list_is_read_again_if_its_first_signers_have_retired(network, monkeypatch):
    monkeypatch.setattr("kestrel_client.reading.MAX_ADDRESSES", 1)
    genesis, now = network.genesis, time.time_ns() // 10**6
    founders, trust = checkpoint_of(genesis)["set"], Trust(genesis, checkpoint_of(genesis))
    header, certificate = (it.hex() for it in certified(genesis, founders, 3, [CHANGE]))
    trust.advance(Finality.from_hex([header], certificate))
    answers = [certified(genesis, founders, 9, timestamp=now - 1)]

    async def handle(request):
        if "handovers" in request.path:
            all_known = [{"header": header, "certificate": certificate}]
            return web.json_response(
                {"handovers": all_known * (request.query["from_epoch"] == "0")}
            )
        signed = answers.pop() if answers else certified(genesis, trust.newest, 9, timestamp=now)
        proof = {"path": "00", "headers": [signed[0].hex()], "certificate": signed[1].hex()}
        return web.json_response({"proof": proof})

    async with client_of(genesis, handle, True) as client:
        read = await client.accounts(["11" * 32, "22" * 32], 9)
    assert [it.timestamp for it in read] == [now, now]
