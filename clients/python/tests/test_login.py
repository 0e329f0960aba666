"""A proxy that asks for a login, which the URL has."""

import base64

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from kestrel_client.nodes import Node


@pytest.mark.parametrize(
    ("login", "sent"),
    [
        ("me:hunter2€@", "me:hunter2€"),
        ("mä:hunter2ä@", "mä:hunter2ä"),
        ("me:a%40b%2F%25+%E2%82%AC@", "me:a@b/%+€"),
        ("token@", "token:"),
        ("", None),
    ],
)
async def test_a_login_is_sent_in_utf_8_and_is_not_shown(login, sent):
    async def echo(request):
        return web.json_response(request.headers.get("Authorization"))

    app = web.Application()
    app.router.add_get("/v1/status", echo)
    async with aiohttp.ClientSession() as session, Server(app, host="127.0.0.1") as server:
        node = Node(f"http://{login}127.0.0.1:{server.port}", lambda: session)
        header = sent and f"Basic {base64.b64encode(sent.encode()).decode()}"
        assert await node.json("/v1/status") == header
        assert node.url == f"http://127.0.0.1:{server.port}"
