"""The half of the client that reads. A node can delay or refuse an answer, but not forge one."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Self

from .errors import ApiError, KestrelError, check, given, given_height, not_yet, require
from .keys import address_bytes
from .nodes import Node, Nodes, OnFault
from .receipt import FEES_KEY, Claim, Receipt, read_file, receipt_file, verify_receipt
from .records import MARK, Fees
from .statement import MAX_PAYMENTS, Anchor, Statement, Walk
from .trie import holding
from .trust import Trust, now_ms
from .verifier import Account, Verifier
from .watch import BlockPayments, Watch, payments_in
from .wire import U64_MAX, Json, number

MAX_ADDRESSES = 10_000
# If an answer's block is so old, the other nodes are asked for a newer one.
OLD_MS = 30_000


def is_of_about_now(account: Account) -> bool:
    return abs(now_ms() - account.timestamp) < OLD_MS


class Reading:
    def __init__(
        self,
        url: str | Sequence[str],
        genesis: Json,
        checkpoint: Json = None,
        *,
        timeout_s: float = 30,
        on_fault: OnFault | None = None,
        accept_expired: bool = False,
        accept_stale: bool = False,
    ) -> None:
        """`genesis` and `checkpoint` are parsed files, from someone you trust.

        Each step of a call may take `timeout_s`. `on_fault` is told when a node lies or fails.

        `accept_expired` believes a set that is older than the trusting period. It is off, since
        retired keys could then forge a history. Turn it on for one start, after checking the
        set with someone you trust (journal/chain/trusting-period.md).

        `accept_stale` waives the poll, and so reads a chain that has halted or ended. It is off,
        since a refounding may have left out such a chain's last blocks. Turn it on to look into an
        outage (journal/clients/poll-rule.md).
        """
        require(isinstance(timeout_s, int | float) and timeout_s > 0, "not a timeout")
        self._trust = Trust(genesis, checkpoint)
        if accept_expired:
            self._trust.accept_expired()
        self._nodes = Nodes([url] if isinstance(url, str) else url, timeout_s, on_fault)
        self._verifier = Verifier(self._trust, self._nodes, accept_stale)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._nodes.close()

    @property
    def checkpoint(self) -> Json:
        """The newest validator set seen. Save it, and give it to the next client."""
        return self._trust.checkpoint_at()

    @property
    def fees(self) -> Fees:
        return self._trust.fees

    async def account(self, address: str, min_height: int = 0) -> Account:
        """At no lower height than this client has seen. That it is recent is the nodes' word."""
        key, least, verifier = address_bytes(address), given_height(min_height), self._verifier
        account = await self._nodes.ask(lambda node: verifier.account(node, key, least))
        if is_of_about_now(account) or len(self._nodes.all) == 1:
            return account
        # An old truth verifies too. The chain may have halted, so the newest of all nodes' stands.
        signers, old = self._trust.first_height, [account]

        async def question(node: Node) -> Account:
            other = await verifier.account(node, key, least)
            if is_of_about_now(other):
                return other
            old.append(other)
            raise not_yet("its newest block is old")

        with suppress(KestrelError):
            return await self._nodes.ask(question, True)
        if signers != self._trust.first_height:
            return await self.account(address, min_height)
        return max(old, key=lambda it: it.height)

    async def recent_account(self, address: str, min_height: int = 0) -> Account:
        """At a height that a quorum, asked after this call began, attests to be the newest."""
        return await self._verifier.recent_account(address_bytes(address), given_height(min_height))

    async def accounts(self, addresses: Iterable[str], height: int | None = None) -> list[Account]:
        """Any number, in order and all at one height. Nodes keep only their newest heights."""
        require(not isinstance(addresses, str), "give a list of addresses")
        keys = [address_bytes(it) for it in addresses]
        while keys:
            signers = self._trust.first_height
            found = await self._accounts(keys, height)
            # Otherwise the signers of its earlier parts may have turned out to be retired.
            if signers == self._trust.first_height:
                return found
        return []

    async def _accounts(self, keys: list[bytes], height: int | None) -> list[Account]:
        verifier = self._verifier
        at = (await self.account(keys[0].hex())).height if height is None else self._named(height)
        ask = self._nodes.ask if height is None else verifier.polled
        found, lacked = dict[bytes, Account](), len(keys)
        while left := [it for it in dict.fromkeys(keys) if it not in found]:
            try:
                for start in range(0, len(left), MAX_ADDRESSES):
                    some = left[start : start + MAX_ADDRESSES]
                    found |= zip(
                        some, await ask(partial(verifier.accounts, addresses=some, height=at))
                    )
            except ApiError as error:
                if error.code != "gone" or height is not None or len(keys) - len(found) >= lacked:
                    raise
                # What has been read still holds later, unless a block between names the address.
                lacked, now = len(keys) - len(found), await self.account(keys[0].hex(), at + 1)
                for between in range(at + 1, now.height + 1):
                    for it in (await self.block(between)).transfers:
                        found.pop(bytes.fromhex(it.sender), None)
                        found.pop(bytes.fromhex(it.to), None)
                at, time = now.height, now.timestamp
                found = {key: replace(it, height=at, timestamp=time) for key, it in found.items()}
        return [found[it] for it in keys]

    def _named(self, height: int) -> int:
        """The height of a state. If its set is unknown, every honest answer would look false."""
        self._trust.check_age()
        is_known = given_height(height) == 0 or self._trust.can_verify(height)
        complaint = f"block {height} is older than the checkpoint or the trusting period"
        require(is_known, complaint, "before_checkpoint")
        return height

    async def block(self, height: int) -> BlockPayments:
        """All the payments of a final block. It waits if there is none at that height yet."""
        require(given_height(height) > 0, "height 0 is the genesis file")
        block = await self._verifier.polled(lambda node: self._verifier.block(node, height))
        return payments_in(block, self.fees, None)

    def watch(
        self,
        addresses: Iterable[str] | None,
        from_height: int,
        *,
        after: str | None = None,
        chain: str | None = None,
    ) -> Watch:
        """Every block once and in order, with the transfers of `addresses`, or with None of all.

        Save each block's height and hash in one transaction with what its transfers change. After
        a restart, begin one height above the saved one, `after` that hash. A chain that continues
        another has the same heights, so there a watch needs that, or the id of its `chain`.
        """
        return Watch(self._verifier, addresses, from_height, after, chain)

    async def receipt(self, height: int, place: int) -> Receipt:
        """The payment at a place of a final block, with a file that `verify_receipt` checks."""
        wanted = self._trust.chain, given_height(height), given_height(place)

        async def fetch(node: Node) -> tuple[Claim, Json]:
            answer = await node.json(f"/v1/blocks/{height}/receipts/{place}")
            claim = Claim.from_hex(answer["receipt"])
            check((claim.chain, claim.height, claim.place) == wanted, "it is another receipt")
            return claim, answer["proof"]

        return await self._prove(fetch)

    async def renew(self, file: bytes) -> Receipt:
        """Proves a receipt under today's validators and chain, unless its block was lost."""
        with given("not a receipt"):
            claim = read_file(file)[0]
        for it in self._trust.ancestors:
            is_lost = it["chain_id"] == claim.chain.hex() and claim.height > it["height"]
            require(not is_lost, f"its chain counts only up to block {it['height']}", "lost")
        path = f"/v1/blocks/{claim.height}/leaf?chain={claim.chain.hex()}"

        async def fetch(node: Node) -> tuple[Claim, Json]:
            return claim, await node.json(path)

        return await self._prove(fetch)

    async def _prove(self, fetch: Callable[[Node], Awaitable[tuple[Claim, Json]]]) -> Receipt:
        async def question(node: Node) -> Receipt:
            claim, proof = await fetch(node)
            header, _ = await self._verifier.state(node, proof, 1)
            if not header or header.height < self._trust.first_height:
                raise not_yet("the node is behind")
            return verify_receipt(self._trust, receipt_file(claim, proof))

        return await self._verifier.polled(question)

    async def burned_fees(self, height: int | None = None) -> tuple[int, int]:
        """A final height, by default the newest, and the fees of protocol 3 up to there."""
        verifier = self._verifier
        at = (await verifier.newest_account(MARK)).height if height is None else self._named(height)

        async def question(node: Node) -> tuple[int, int]:
            answer = await node.json(f"/v1/fees?height={at}&proof=true")
            header, state = await verifier.state(node, answer["proof"], 1)
            check((header.height if header else 0) == at, "the answer is of another height")
            return at, holding(state.get(FEES_KEY))[0]

        return await verifier.polled(question)

    async def height_at(self, time_ms: int) -> int:
        """The first block of a time, or later. It is a node's word, and the leaders' clocks."""
        stale = "&stale=true" * self._verifier.accepts_stale
        path = f"/v1/heights?at={given_height(time_ms)}{stale}"

        async def question(node: Node) -> int:
            return number((await node.json(path))["height"])

        return await self._nodes.ask(question)

    async def statement(
        self,
        address: str,
        *,
        last: int | None = None,
        from_height: int = 1,
        to_height: int | None = None,
        anchors: Sequence[Anchor] = (),
    ) -> Statement:
        """An account's payments in some blocks, or the `last` of those, from a node with an index.

        It reads on to the newest of the `anchors` below them, which earlier statements gave.
        """
        key, chain, verifier = address_bytes(address), self._trust.chain.hex(), self._verifier
        require(last is None or type(last) is int and last > 0, "`last` is a number of payments")
        first = max(1, given_height(from_height))
        top = U64_MAX if to_height is None else given_height(to_height)
        with given("not an anchor"):
            least = max((given_height(it.height) for it in anchors), default=0)
            are_whole = all(type(it.balance) is type(it.nonce) is int for it in anchors)
            are_own = all((it.chain_id, it.address) == (chain, key.hex()) for it in anchors)
        require(are_whole, "an anchor's balance and nonce are ints")
        require(are_own, "an anchor is of another account or chain")
        proven = await verifier.newest_account(key, least)
        now = Anchor(chain, key.hex(), proven.height, proven.balance, proven.nonce)
        heights = range(first, min(top, now.height) + 1)
        # A node that is refused for now goes on where it was.
        walks, short = dict[Node, Walk](), list[Statement]()

        async def question(node: Node) -> Statement:
            if node not in walks:
                walks[node] = Walk(self._trust, now, heights, last or U64_MAX, anchors)
            walk = walks[node]
            try:
                while path := walk.path:
                    await self._take_page(node, walk, await node.json(path))
            except ApiError as error:
                is_of_use = walk.has_all_lines or last and walk.reached >> 16 <= now.height
                if error.code == "gone" and is_of_use:
                    short.append(walk.statement(not walk.has_all_lines))
                if not error.retryable:
                    del walks[node]
                raise
            except Exception:
                del walks[node]
                raise
            return walk.statement()

        def progress() -> int:
            return min((it.reached >> 16 for it in walks.values()), default=now.height + 1)

        while True:
            before = progress(), sum(it.rows for it in walks.values())
            try:
                return await self._nodes.ask(question)
            except KestrelError as error:
                is_late = isinstance(error, ApiError) and error.code == "timeout"
                if short and not is_late:
                    return min(short, key=lambda it: it.from_height)
                if not is_late or before == (progress(), sum(it.rows for it in walks.values())):
                    raise

    async def _take_page(self, node: Node, walk: Walk, page: Json) -> None:
        if page["chain_id"] != self._trust.chain.hex():
            raise ApiError("other_chain", "its payments are of another chain", False)
        proven = []
        if receipts := page.get("receipts"):
            check(len(receipts) <= MAX_PAYMENTS, "the page is too long")
            claims = [Claim.from_hex(it) for it in receipts]
            check(all(it.chain == self._trust.chain for it in claims), "another chain's receipt")
            _, state = await self._verifier.state(node, page["proof"], len(claims) + 1)
            proven = [it.verify(state.get(it.key), self.fees) for it in claims]
        walk.take(page, proven)
