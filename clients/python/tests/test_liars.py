"""Nodes that lie, hang or refuse: a proxy of the test's own stands before a real node."""

import asyncio
import json
from contextlib import asynccontextmanager
from dataclasses import replace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from conftest import ROOT

from kestrel_client import AccountKey, ApiError, Client, InputError, Part, VerificationError


@asynccontextmanager
async def proxy(network, route, lie):
    """`lie` gets the true answer and the request of each path that has `route`."""

    async def handle(request):
        swallows = route == request.path == "/v1/transfers"
        if swallows:
            return web.json_response({"accepted": 1, "rejected": []})
        options = {
            "data": await request.read() or None,
            "headers": {"content-type": request.content_type},
        }
        async with session.request(
            request.method, network.urls[4] + request.path_qs, **options
        ) as it:
            body = await it.read()
        if it.ok and route in request.path:
            body = lie(body, request)
            body = await body if asyncio.iscoroutine(body) else body
        return (
            body
            if isinstance(body, web.StreamResponse)
            else web.Response(status=it.status, body=body)
        )

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    async with aiohttp.ClientSession() as session, Server(app, host="127.0.0.1") as server:
        yield str(server.make_url(""))


def edited(change):
    def lie(body, _):
        answer = json.loads(body)
        change(answer)
        return json.dumps(answer).encode()

    return lie


def flip(holder, name, at=-1):
    text = holder[name]
    holder[name] = text[:at] + "01"[text[at] == "0"] + text[at:][1:]


def without_row(at):
    return edited(lambda page: (page["payments"].pop(at), page["receipts"].pop(at)))


async def test_each_lie_is_caught_and_the_next_node_answers(network):
    key, shop = network.payer(), AccountKey.generate().address
    async with network.client(network.urls[4]) as client, aiohttp.ClientSession() as session:
        await client.block(1)
        async with session.get(f"{network.urls[4]}/v1/accounts/{shop}?proof=true") as it:
            old_account = await it.read()
        async with session.get(f"{network.urls[4]}/v1/poll?nonce={'00' * 32}") as it:
            old_poll = await it.read()
        paid, *_ = await client.send_all(await client.prepare_all(key, [Part(shop, 5, "a")] * 3))
        height = paid.height
        place = (await anext(client.watch([shop], height))).transfers[0].place

    async def balance(client):
        return (await client.recent_account(shop)).balance

    async def listed(client):
        await client.recent_account(shop)
        return (await client.accounts([shop, shop]))[1].balance

    async def watched(client):
        return sum(it.amount for it in (await anext(client.watch([shop], height))).transfers)

    async def stated(client):
        return sum(it.payment.amount for it in (await client.statement(shop)).lines)

    async def receipted(client):
        return 3 * (await client.receipt(height, place)).payment.amount

    lies = [
        (balance, "/accounts", edited(lambda it: flip(it["proof"], "path"))),
        (balance, "/accounts", edited(lambda it: flip(it["proof"], "certificate"))),
        (balance, "/accounts", edited(lambda it: it.update(proof=[]))),
        (balance, "/accounts", lambda *_: old_account),
        (balance, "/accounts", lambda *_: b"[" * 100_000),
        (balance, "/accounts", lambda *_: bytes(40 << 20)),
        (balance, "/poll", lambda *_: old_poll),
        (balance, "/poll", edited(lambda it: flip(it["attestations"][0], "signature", 0))),
        (listed, "/accounts", edited(lambda it: "accounts" in it and flip(it["proof"], "path"))),
        (watched, "/blocks", lambda body, _: body[:-1] + bytes([body[-1] ^ 1])),
        (stated, "/payments", edited(lambda it: it.pop("receipts"))),
        (stated, "/payments", edited(lambda it: it["receipts"].reverse())),
        (stated, "/payments", edited(lambda it: flip(it["receipts"], 0, 250))),
        (receipted, "/receipts", edited(lambda it: flip(it, "receipt", 250))),
    ]

    async def try_out(call, route, lie):
        async with proxy(network, route, lie) as url:
            async with network.client(url) as client:
                with pytest.raises(VerificationError):
                    await call(client)
            async with network.client([url, network.urls[4]]) as client:
                assert await call(client) == 15

    await asyncio.gather(*(try_out(*it) for it in lies))
    # Without an anchor a hidden credit passes, but never as complete.
    async with proxy(network, "/payments", without_row(1)) as url, network.client(url) as client:
        statement = await client.statement(shop)
        assert (len(statement.lines), statement.complete_above) == (2, None)
        with pytest.raises(VerificationError):
            await client.statement(key.address)


async def test_old_truths_give_way_to_the_newest_answer(network, monkeypatch):
    key, old = network.payer(), {}
    async with network.client(network.urls[4]) as client, aiohttp.ClientSession() as session:
        while len(old) < 2:
            await client.block(max(old, default=0) + 1)
            async with session.get(f"{network.urls[4]}/v1/accounts/{key.address}?proof=true") as it:
                if it.ok:
                    old[(await it.json())["height"]] = await it.read()
        paid = await client.send(await client.prepare(key, Part(key.address, 1)))
        with pytest.raises(InputError, match="anchor"):
            anchor = (await client.statement(key.address)).anchor
            await client.statement(key.address, anchors=[replace(anchor, nonce="1")])

    def oldest(body, request):
        least = int(request.query["min_height"])
        return next((it for height, it in old.items() if height >= least), body)

    # With a right clock the honest answer is of about now, and with a wrong one none is.
    for is_recent in lambda it: it.height >= paid.height, lambda _: False:
        monkeypatch.setattr("kestrel_client.reading.is_of_about_now", is_recent)
        async with (
            proxy(network, "/accounts/", oldest) as url,
            network.client([url, network.urls[4]]) as client,
        ):
            assert (await client.account(key.address)).nonce == 1


async def test_no_node_holds_a_payment_up_or_sends_its_client_elsewhere(network):
    async def drip(_, request):
        response = web.StreamResponse()
        await response.prepare(request)
        while True:
            await response.write(b" ")
            await asyncio.sleep(0.1)

    def redirect(_, request):
        return web.Response(status=307, headers={"location": network.urls[4] + request.path_qs})

    shop = AccountKey.generate().address
    async with (
        proxy(network, "/", drip) as slow,
        proxy(network, "/v1/transfers", lambda body, _: body) as greedy,
        proxy(network, "/", redirect) as elsewhere,
    ):
        async with network.client([slow, greedy, network.urls[1]]) as client:
            await client.send(await client.prepare(network.payer(), Part(shop, 1)))
        for url, code in (slow, "timeout"), (elsewhere, "internal"):
            async with network.client(url, timeout_s=2 if url is slow else 120) as client:
                with pytest.raises(ApiError) as caught:
                    await client.account(shop)
                assert caught.value.code == code


async def test_nothing_is_final_without_a_poll_or_on_another_chain(network):
    too_few = edited(lambda it: it.update(attestations=it["attestations"][:2]))
    async with network.client() as client:
        block = await client.block(1)
        with pytest.raises(InputError, match="no block 1 with that hash"):
            await anext(client.watch([], 2, after="00" * 32))
    async with proxy(network, "/poll", too_few) as url:
        async with network.client(url, timeout_s=3) as client:
            with pytest.raises(ApiError, match="no quorum"):
                await client.block(1)
        async with network.client(url, accept_stale=True) as client:
            assert await client.block(1) == block
    other = json.loads((ROOT / "clients/vectors/paying.json").read_text())["genesis"]
    async with Client(network.urls[1], other) as client:
        with pytest.raises(ApiError, match="is on chain"):
            await client.block(1)


async def test_calls_do_not_queue_for_polls_that_fail(network):
    calls, polls, all_ask = 8, [], asyncio.Event()

    async def refuse(*_):
        # After the poll that they have shared, none is answered until each call has asked.
        polls.append(None)
        if len(polls) == calls:
            all_ask.set()
        await (all_ask.wait() if len(polls) > 1 else asyncio.sleep(0.5))
        return web.Response(status=400)

    async with network.client(network.urls[4]) as client:
        await client.block(1)
    async with proxy(network, "/poll", refuse) as url, network.client(url) as client:
        asking = asyncio.gather(*(client.block(1) for _ in range(calls)), return_exceptions=True)
        assert [it.code for it in await asyncio.wait_for(asking, 30)] == ["unpolled"] * calls


async def test_a_set_is_believed_only_for_the_trusting_period(network, monkeypatch):
    async with network.client() as client:
        block = await client.block(2)
        checkpoint = client.checkpoint
    assert checkpoint["in_office_ms"] >= block.timestamp
    monkeypatch.setattr("kestrel_client.trust.now_ms", lambda: block.timestamp + 3_600_000)
    for options in {"checkpoint": checkpoint}, {"accept_expired": True}:
        async with network.client(**options) as client:
            assert await client.block(2) == block
    async with network.client() as client:
        with pytest.raises(InputError, match="trusting period"):
            await client.block(2)
