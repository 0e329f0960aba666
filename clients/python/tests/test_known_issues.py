"""The open bugs of this client, as the README lists them. A test fails once its bug ends."""

import asyncio
import socket
from contextlib import suppress

import pytest
from aiohttp import web
from test_retired import certified, checkpoint_of, client_of, forged, serving

from kestrel_client import ApiError, Client
from kestrel_client.nodes import Nodes


def known_issue(error):
    return pytest.mark.xfail(raises=error, strict=True)


@known_issue(ApiError)
async def test_a_request_without_a_reply_is_repeated_at_the_same_url():
    """A balancer gives the first to a node that is paused."""
    nodes, asked = Nodes(["http://balancer"], 4, None), []

    async def question(node):
        asked.append(node)
        if len(asked) == 1:
            await asyncio.Event().wait()

    await nodes.ask(question)


@known_issue(ApiError)
async def test_a_download_that_advances_outlasts_the_timeout():
    async def handle(request):
        response = web.StreamResponse()
        await response.prepare(request)
        with suppress(ConnectionError):
            for _ in range(30):
                await response.write(bytes(10_000))
                await asyncio.sleep(0.1)
        return response

    async with serving(handle) as url:
        nodes = Nodes([url], 1, None)
        try:
            await nodes.ask(lambda node: node.request("/v1/blocks/1/raw"))
        finally:
            await nodes.close()


@known_issue(AssertionError)
async def test_no_more_requests_are_open_than_the_shipped_nginx_allows():
    waiting, crowded = [], asyncio.Event()

    async def handle(request):
        waiting.append(request)
        if len(waiting) > 16:
            crowded.set()
        with suppress(TimeoutError):
            await asyncio.wait_for(crowded.wait(), 8)
        waiting.remove(request)
        return web.Response()

    async with serving(handle) as url:
        nodes = Nodes([url], 120, None)
        await asyncio.gather(*(nodes.ask(lambda node: node.request("/")) for _ in range(40)))
        await nodes.close()
    assert not crowded.is_set()


@known_issue(AssertionError)
async def test_calls_that_want_one_block_share_its_download(network):
    block, asked = forged(network.genesis, 2, []), []

    async def handle(request):
        asked.append(request.path)
        return web.Response(body=block)

    async with client_of(network.genesis, handle, True) as client:
        await asyncio.gather(*(client.block(2) for _ in range(10)))
    assert len(asked) == 1


@known_issue(ApiError)
async def test_a_list_moves_to_a_later_height_beside_a_node_that_is_down(network):
    genesis, checkpoint = network.genesis, checkpoint_of(network.genesis)

    async def handle(request):
        if "/blocks/" in request.path:
            return web.Response(body=forged(genesis, 2, []))
        named = (await request.json())["height"] if request.method == "POST" else None
        if named == 1:
            return web.json_response(
                {"code": "gone", "message": "", "retryable": False}, status=410
            )
        height = named or max(1, int(request.query["min_height"]))
        header, certificate = (it.hex() for it in certified(genesis, checkpoint["set"], height))
        proof = {"path": "00", "headers": [header], "certificate": certificate}
        return web.json_response({"proof": proof})

    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        async with serving(handle) as url:
            urls = [url, f"http://127.0.0.1:{closed.getsockname()[1]}"]
            async with Client(urls, genesis, checkpoint, accept_stale=True, timeout_s=4) as client:
                await client.accounts(["11" * 32])
