"""One question to one node, with its answer proven. What is proven holds later answers to it."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from .errors import ApiError, UnknownSetError, VerificationError, check, not_yet
from .header import Finality, Header
from .nodes import POOL_TRIES, Node, Nodes
from .poll import Drawn, poll_height, verify_poll
from .records import SIZE
from .trie import State, holding
from .trust import Trust
from .wire import Json, decode, digest, number

T = TypeVar("T")
# A page of `GET /v1/headers/HEIGHT` ends at a multiple of this.
PAGE = 1024
# For how long a poll counts, from the drawing of its nonce.
POLL_COUNTS_S = 60
KEPT_BLOCKS = 4
UNLINKED = "no headers link the retired set's block to the newest set"
CHANGED = "the validator set has changed since"


@dataclass(frozen=True, slots=True)
class Account:
    """An account, or its absence, at a final height."""

    height: int
    # The proposer's clock, in milliseconds since 1970.
    timestamp: int
    exists: bool
    balance: int
    nonce: int


@dataclass(frozen=True)
class Block:
    """A final block, with its records back to back."""

    header: Header
    body: bytes


class Verifier:
    def __init__(self, trust: Trust, nodes: Nodes, accepts_stale: bool) -> None:
        self.trust, self.nodes, self.accepts_stale = trust, nodes, accepts_stale
        # What follows holds only while the set that begins at this height is the newest.
        self._set = trust.first_height
        self._floor = self._set
        # Digests by height: the lowest block that this set has certified, the top of each page of
        # headers below that, and all of the last page.
        self._start: tuple[int, bytes] | None = None
        self._tops: dict[int, bytes] = {}
        self._page: dict[int, bytes] = {}
        # The last few, since the payments of many senders end in the same ones.
        self._blocks: dict[tuple[Node, int], Block] = {}
        self._polled: Drawn | None = None
        # Set when the poll that calls are sharing is over.
        self._polling: asyncio.Event | None = None

    def _turn_to_newest_set(self) -> None:
        if self._set != self.trust.first_height:
            self._set = self._floor = self.trust.first_height
            self._start, self._tops, self._page, self._blocks = None, {}, {}, {}

    async def sync(self, node: Node) -> None:
        """Takes all the changes of the validator set that a node has."""
        self.trust.take_announced_handover()
        self._turn_to_newest_set()
        while True:
            epoch = self.trust.newest["first_epoch"]
            handovers = (await node.json(f"/v1/handovers?from_epoch={epoch}"))["handovers"]
            if not handovers:
                return
            for it in handovers:
                handover = Finality.from_hex([it["header"]], it["certificate"])
                # Another call may have taken it meanwhile.
                if handover.headers[0].height >= self.trust.first_height:
                    self.trust.advance(handover)
                    self._turn_to_newest_set()
            check(self.trust.newest["first_epoch"] > epoch, "the handovers lead nowhere")

    async def _final(self, node: Node, proof: Finality) -> Header:
        """On the word of its own set, which the node's handovers may have to lead to."""
        try:
            # Behind a balancer, the handovers may come from a node that has yet to see them.
            for _ in range(POOL_TRIES):
                try:
                    self.trust.verify_final(proof)
                    break
                except UnknownSetError:
                    await self.sync(node)
            header = self.trust.verify_final(proof)
            # A chain may have halted on a set's last block, to which no later one would then link.
            if not self.accepts_stale:
                self.trust.take_announced_handover()
        except VerificationError:
            self._turn_to_newest_set()
            await self._check_chain(node)
            raise
        self._turn_to_newest_set()
        if header.height >= self._set:
            self._floor = max(self._floor, header.height)
            named = header.height, header.digest
            self._start = min(self._start or named, named)
        return header

    async def _check_chain(self, node: Node) -> None:
        """With the wrong genesis or the wrong URL, every honest answer would look like a lie."""
        try:
            chain = (await asyncio.wait_for(node.json("/v1/status"), 2))["chain_id"]
        except (ApiError, TimeoutError):
            return
        if chain != self.trust.chain.hex():
            advice = "check its URL and the genesis"
            raise ApiError("other_chain", f"the node is on chain {chain}: {advice}", False)

    async def _link(self, node: Node, header: Header) -> None:
        """Raises if a block's set has retired, and no headers link it to the newest set."""
        height, known = header.height, self._set
        if height >= known:
            return
        if not self._start or self._start[0] - known >= PAGE:
            await self._find_start(node)
        while known == self._set and self._start:
            if height in self._page:
                return check(self._page[height] == header.digest, UNLINKED)
            top = min((it for it in self._tops.items() if it[0] >= height), default=self._start)
            bottom = max(height, top[0] - top[0] % PAGE)
            answer = await node.json(f"/v1/headers/{top[0]}?down_to={height}")
            check(len(answer["headers"]) == top[0] - bottom + 1, UNLINKED)
            page = dict([top])
            for at, it in zip(range(top[0], -1, -1), map(Header.from_hex, answer["headers"])):
                check(it.digest == page[at], UNLINKED)
                page[at - 1] = it.parent
            if known == self._set:
                self._page = page
                if bottom % PAGE == 0:
                    self._tops[bottom - 1] = page[bottom - 1]
        raise not_yet(CHANGED)

    async def _find_start(self, node: Node) -> None:
        try:
            await self.block(node, self._set)
        except ApiError:
            if not self._start:
                height = number((await node.json("/v1/status"))["height"])
                if height <= self._set:
                    raise
                await self.block(node, height)

    async def block(self, node: Node, height: int) -> Block:
        """A final block of any age."""
        self.trust.check_age()
        if known := self._blocks.get((node, height)):
            return known
        answer = await node.request(f"/v1/blocks/{height}/raw?proof=true")
        proof, header, body = decode(
            answer, lambda it: (Finality.read(it), Header.read(it), it.take(SIZE * it.uint(2)))
        )
        check(header.height == height and header == proof.headers[0], "it is another block")
        check(digest(b"kestrel/body/v1", body) == header.body, "the records are not the block's")
        # If its own set is unknown or has expired, the headers alone prove it.
        if height >= self._set or self.trust.can_verify(height):
            await self._final(node, proof)
        await self._link(node, header)
        block = self._blocks[node, height] = Block(header, body)
        self._blocks = dict(list(self._blocks.items())[-KEPT_BLOCKS:])
        return block

    async def state(self, node: Node, proof: Json, keys: int) -> tuple[Header | None, State]:
        """The part of a final state that a proof shows. Height 0 has no header."""
        self.trust.check_age()
        if not proof.get("certificate"):
            root = bytes.fromhex(self.trust.genesis["state_root"])
            try:
                return None, State(root, bytes.fromhex(proof["path"]), keys)
            except VerificationError:
                await self._check_chain(node)
                raise
        header = await self._final(node, Finality.from_hex(proof["headers"], proof["certificate"]))
        await self._link(node, header)
        return header, State(header.state_root, bytes.fromhex(proof["path"]), keys)

    async def account(
        self, node: Node, address: bytes, least: int, skips_handover: bool = False
    ) -> Account:
        """By the newest set, and no older than `least` or than any earlier answer."""
        floor, stale = max(least, self._floor), "&stale=true" * self.accepts_stale
        path = f"/v1/accounts/{address.hex()}?proof=true{stale}&min_height={floor}"
        header, state = await self.state(node, (await node.json(path))["proof"], 1)
        [account] = accounts_in(header, state, [address])
        check(account.height >= floor, "the answer is older than was asked for")
        if account.height < self._set:
            raise not_yet(CHANGED)
        # A set need not vote on the block after its last, so its word on that shows nothing.
        is_last = (account.height + 1) % self.trust.epoch_blocks == 0
        if skips_handover and is_last and header and header.changes:
            return await self.account(node, address, account.height + 1, True)
        return account

    async def accounts(self, node: Node, addresses: Sequence[bytes], height: int) -> list[Account]:
        query = {"addresses": [it.hex() for it in addresses], "height": height, "proof": True}
        answer = await node.json("/v1/accounts", query)
        accounts = accounts_in(*await self.state(node, answer["proof"], len(addresses)), addresses)
        check(accounts[0].height == height, "the answer is of another height")
        return accounts

    async def recent_account(self, address: bytes, least: int = 0) -> Account:
        # A node that is behind would never reach the height of a poll that was taken anew.
        drawn, polls = Drawn(), dict[Node, Json]()

        async def question(node: Node) -> Account:
            poll = polls.get(node) or await node.json(f"/v1/poll?nonce={drawn.nonce.hex()}")
            floor, polls[node] = max(least, poll_height(poll)), poll
            account = await self.account(node, address, floor, True)
            self._count(polls.pop(node), drawn, account.height)
            return account

        return await self.nodes.ask(question)

    async def newest_account(self, address: bytes, least: int = 0) -> Account:
        """The same without the poll, if stale answers are accepted."""
        if self.accepts_stale:
            return await self.nodes.ask(lambda node: self.account(node, address, least))
        return await self.recent_account(address, least)

    def _count(self, poll: Json, drawn: Drawn, height: int) -> None:
        verify_poll(self.trust, poll, drawn.nonce, height)
        self._polled = min(self._polled or drawn, drawn, key=lambda it: it.age_s)

    async def poll(self) -> int:
        """The height above which a quorum knew of nothing final. A lying validator can raise it."""

        async def question(node: Node) -> int:
            drawn = Drawn()
            poll = await node.json(f"/v1/poll?nonce={drawn.nonce.hex()}")
            try:
                self._count(poll, drawn, poll_height(poll))
            except (ApiError, VerificationError):
                await self._check_chain(node)
                await self.sync(node)
                self._count(poll, drawn, poll_height(poll))
            return poll_height(poll)

        self.trust.check_age()
        try:
            return await self.nodes.ask(question)
        except ApiError as error:
            if error.code == "other_chain":
                raise
            why = "the chain has halted, or a new genesis file continues it"
            raise ApiError("unpolled", f"no quorum answers: {why} ({error})", True) from error

    @property
    def _is_polled(self) -> bool:
        return self.accepts_stale or self._polled is not None and self._polled.age_s < POLL_COUNTS_S

    async def ensure_polled(self) -> None:
        """The poll rule: nothing is final unless the chain was seen alive in the last minute.

        After a disaster, a new chain may go on without the old one's last blocks. Those keep their
        certificates, but the old chain passes no poll.
        """
        # Calls share a poll. They do not queue for those that fail.
        if not self._is_polled and self._polling:
            await self._polling.wait()
        if not self._is_polled and not self._polling:
            over = self._polling = asyncio.Event()
            try:
                await self.poll()
            finally:
                self._polling = None
                over.set()
        while not self._is_polled:
            await self.poll()

    async def polled(self, question: Callable[[Node], Awaitable[T]], is_hasty: bool = False) -> T:
        """An answer under the poll rule. It is read again if its signers have retired meanwhile."""

        async def dated(node: Node) -> tuple[T, int]:
            return await question(node), self._set

        while True:
            answer, signers = await self.nodes.ask(dated, is_hasty)
            await self.ensure_polled()
            if signers == self._set:
                return answer


def accounts_in(header: Header | None, state: State, addresses: Sequence[bytes]) -> list[Account]:
    at = (header.height, header.timestamp) if header else (0, 0)
    values = (state.get(digest(address)) for address in addresses)
    return [Account(*at, value is not None, *holding(value)) for value in values]
