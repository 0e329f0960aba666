"""Requests to several nodes. Whatever one returns is only its word, even for its shape."""

import asyncio
import base64
import json
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar
from urllib.parse import unquote_to_bytes

import aiohttp
from yarl import URL

from .errors import (
    MALFORMED,
    ApiError,
    InputError,
    KestrelError,
    VerificationError,
    check,
    given,
    require,
)
from .trust import now_ms
from .wire import Json

T = TypeVar("T")
# Above the largest honest answer. Three bytes of JSON can take a hundred in memory.
MAX_BYTES, MAX_VALUES = 32 << 20, 1 << 20
# One URL may be several nodes, so a `gone` is believed only when it has come so often in a row.
POOL_TRIES = 32
# The next node is asked beside one that has not answered for so long. A block takes a second.
TURN_S = 1.5
# A request ends once no byte has come for so long.
QUIET_S = 10
# With slower answers, a client that is behind would not get through four blocks a second.
SLOW_S = 0.25
# A node goes behind the others for so many times the wait, or for so long once it has failed.
PENALTY_FACTOR, PENALTY_S = 8, 20
CLOCK = secrets.token_hex(8)

OnFault = Callable[[str, KestrelError], None]


def parse(data: bytes) -> Json:
    is_small = len(data) < MAX_VALUES or sum(map(data.count, (b",", b"[", b"{"))) < MAX_VALUES
    check(is_small, "the answer has too many values")
    return json.loads(data)


class Node:
    def __init__(self, url: str, session: Callable[[], aiohttp.ClientSession]) -> None:
        try:
            parsed = URL(url.rstrip("/"))
        except MALFORMED:
            parsed = URL()
        is_api = parsed.scheme in ("http", "https") and parsed.host
        require(is_api and not set("?#@") & set(str(parsed.with_user(None))), "not an API's URL")
        # Without a user or a password, so that it can be shown.
        self.url = str(parsed.with_user(None))
        # In UTF-8, like the other clients. aiohttp would take Latin-1, or quote it in an error.
        login = unquote_to_bytes(f"{parsed.raw_user or ''}:{parsed.raw_password or ''}")
        basic = f"Basic {base64.b64encode(login).decode()}"
        self._login = {} if login == b":" else {"Authorization": basic}
        self._session, self._was_refused = session, False
        self.penalty_ends = 0.0

    def demote(self, seconds: float = PENALTY_S) -> None:
        self.penalty_ends = max(self.penalty_ends, time.monotonic() + seconds)

    async def json(self, path: str, body: Json = None) -> Json:
        return parse(await self.request(path, body))

    async def request(self, path: str, body: Json = None) -> bytes:
        """With a body, which is bytes or JSON, this is a POST."""
        for _ in range(POOL_TRIES):
            status, answer = await self._exchange(path, body)
            if status != 410:
                break
        if 200 <= status < 300:
            return answer
        try:
            error = parse(answer)
            raise ApiError(error["code"], error["message"], error["retryable"] is True)
        except MALFORMED:
            # A proxy's errors are not in the API's shape.
            may_pass = status > 501 or status in (408, 429)
            raise ApiError("internal", f"status {status}", may_pass) from None

    async def _exchange(self, path: str, body: Json) -> tuple[int, bytes]:
        # The time lets a node notice a pause that its own clocks hide.
        headers = {"Accept": f"*/*;kestrel-time={now_ms()};kestrel-clock={CLOCK}"} | self._login
        # A balancer may have a better node. One that is behind gives an empty list of handovers.
        if self._was_refused or path.startswith("/v1/handovers"):
            headers["Connection"] = "close"
        content: Json = {"data" if isinstance(body, bytes) else "json": body}
        method, url, answer = "GET" if body is None else "POST", f"{self.url}{path}", bytearray()
        try:
            # A node must not be able to send its client to another host, or off HTTPS.
            async with self._session().request(
                method, url, headers=headers, allow_redirects=False, **content
            ) as response:
                async for chunk in response.content.iter_any():
                    answer += chunk
                    check(len(answer) <= MAX_BYTES, "the answer is too long")
        except (aiohttp.ClientError, OSError) as error:
            raise ApiError("unreachable", f"{self.url}: {type(error).__name__}", True) from None
        self._was_refused = response.status >= 400 and "Connection" not in headers
        return response.status, bytes(answer)


class Nodes:
    """A client stays with a node until that fails, lies or is slow."""

    def __init__(self, urls: Sequence[str], timeout_s: float, on_fault: OnFault | None) -> None:
        with given("the URLs"):
            self.all = [Node(url, self._open) for url in urls]
        require(self.all, "no node to ask")
        self.timeout_s, self._on_fault = timeout_s, on_fault
        self._session: aiohttp.ClientSession | None = None

    def _open(self) -> aiohttp.ClientSession:
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, limit_per_host=64),
            timeout=aiohttp.ClientTimeout(sock_connect=QUIET_S, sock_read=QUIET_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            skip_auto_headers=["Accept-Encoding"],
        )
        return self._session

    async def close(self) -> None:
        if session := self._session:
            self._session = None
            await session.close()

    @property
    def ranked(self) -> list[Node]:
        return sorted(self.all, key=lambda it: it.penalty_ends)

    async def attempt(self, node: Node, question: Callable[[Node], Awaitable[T]]) -> T:
        """The caller's input is checked before any node is asked, so all else is the node's."""
        try:
            try:
                return await question(node)
            except InputError:
                raise
            except MALFORMED as error:
                raise VerificationError(f"the answer is malformed: {error!r}") from error
        except (ApiError, VerificationError) as fault:
            if not isinstance(fault, ApiError) or fault.code != "not_yet_available":
                node.demote()
                if self._on_fault:
                    self._on_fault(node.url, fault)
            raise

    async def ask(self, question: Callable[[Node], Awaitable[T]], is_hasty: bool = False) -> T:
        """The first answer of any node. Each is asked again until it fails for good.

        The next node begins when one fails or has had its turn, so none can hold up the others.
        If it `is_hasty`, each is asked once. Every route of the API is safe to repeat.
        """
        faults: list[KestrelError] = []
        failed, asked = asyncio.Event(), list[Node]()

        async def insist(node: Node) -> tuple[T] | None:
            pause, began = 0.02, time.monotonic()
            asked.append(node)
            while True:
                try:
                    answer = await self.attempt(node, question)
                    if (waited := time.monotonic() - began) > SLOW_S:
                        node.demote(PENALTY_FACTOR * waited)
                    for overtaken in asked[: asked.index(node)]:
                        overtaken.demote()
                    return (answer,)
                except (ApiError, VerificationError) as fault:
                    faults[:] = sorted([fault, *faults], key=weight, reverse=True)[:1]
                    if getattr(fault, "code", None) != "not_yet_available":
                        failed.set()
                    if is_hasty or not (isinstance(fault, ApiError) and fault.retryable):
                        return None
                await asyncio.sleep(pause * (0.5 + random.random()))
                pause = min(2 * pause, 0.25)

        waiting, running = self.ranked, set[asyncio.Task[Json]]()
        try:
            async with asyncio.timeout(self.timeout_s):
                while waiting or running:
                    alarms = []
                    if waiting:
                        failed.clear()
                        running.add(asyncio.create_task(insist(waiting.pop(0))))
                        alarms.append(asyncio.create_task(failed.wait()))
                    try:
                        done, _ = await asyncio.wait(
                            [*running, *alarms],
                            timeout=TURN_S if waiting else None,
                            return_when=asyncio.FIRST_COMPLETED,
                        )
                    finally:
                        for alarm in alarms:
                            alarm.cancel()
                    for task in done & running:
                        running.remove(task)
                        if found := task.result():
                            answer: T = found[0]
                            return answer
        except TimeoutError:
            why = faults[0] if faults else "no answer in time"
            raise ApiError("timeout", f"gave up: {why}", True) from None
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)
        raise faults[0]


def weight(error: Exception) -> int:
    """Of several failures, a lie is the one to tell, and else a refusal that is for good."""
    return 2 if isinstance(error, VerificationError) else int(not getattr(error, "retryable", 0))
