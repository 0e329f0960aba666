"""Following the payments of some addresses, with no gap and no repeat.

Only a whole block can show that no payment was left out, so this reads every block. A node can hold
it up, but can neither add a payment nor hide one, and does not learn the addresses.
"""

import asyncio
from collections.abc import Container, Iterable
from dataclasses import dataclass

from .errors import ApiError, InputError, check, given, given_height, require
from .keys import address_bytes
from .records import MARK, SIZE, Fees, FinalTransfer, Record, trailer_bits
from .verifier import Block, Verifier
from .wire import U64_MAX, Json, unhex

# So many blocks may be final above a poll's height, since their certificates are on their way.
UNATTESTED_BLOCKS = 10


@dataclass(frozen=True)
class BlockPayments:
    """What one final block holds for the addresses that are watched, in the block's order."""

    height: int
    hash: str
    timestamp: int
    transfers: list[FinalTransfer]


def payments_in(block: Block, fees: Fees, addresses: Container[bytes] | None) -> BlockPayments:
    header, body, bits, picked = block.header, block.body, trailer_bits(block.body), []
    for place, at in enumerate(range(0, len(body), SIZE)):
        sender, to = body[at : at + 32], body[at + 32 : at + 64]
        if sender != MARK and (addresses is None or sender in addresses or to in addresses):
            record = Record(body[at : at + SIZE])
            is_shown = bits or not fees.account or sender == to
            made_account = bool(bits and bits[place // 8] >> place % 8 & 1)
            fee = record.fee(fees, made_account) if is_shown else None
            picked.append(FinalTransfer.of(record, header.height, place, header.timestamp, fee))
    return BlockPayments(header.height, header.digest.hex(), header.timestamp, picked)


class Watch:
    """From `Client.watch`. Read it with one `async for` at a time. After an error, go on."""

    def __init__(
        self,
        verifier: Verifier,
        addresses: Iterable[str] | None,
        height: int,
        after: str | None,
        chain: str | None,
    ) -> None:
        require(not isinstance(addresses, str), "give a list of addresses")
        self._verifier, self._trust, self._has_begun = verifier, verifier.trust, False
        self._addresses = None if addresses is None else set(map(address_bytes, addresses))
        self._height = max(given_height(height), 1)
        with given("a hash"):
            self._parent, named = (None if it is None else unhex(it, 32) for it in (after, chain))
        require(named in (None, self._trust.chain), "the height is of another chain", "bad_resume")
        if self._trust.ancestors:
            advice = "this chain continues one with the same heights: give `after` or `chain`"
            require(self._parent or named or self._height == 1, advice, "bad_resume")
            if self._parent == bytes.fromhex(self._trust.ancestors[-1]["digest"]):
                advice = "that is the last block of the chain before: go on from height 1"
                require(self._height == 1, advice, "bad_resume")
                self._parent = None

    def add(self, address: str) -> None:
        """It counts from the next block that is given. So add it before anyone is told of it."""
        if self._addresses is not None:
            self._addresses.add(address_bytes(address))

    @property
    def checkpoint(self) -> Json:
        """One that a new client can go on from."""
        is_trusted = self._trust.can_verify(self._height)
        return self._trust.checkpoint_at(self._height if is_trusted else U64_MAX)

    def __aiter__(self) -> "Watch":
        return self

    async def __anext__(self) -> BlockPayments:
        while True:
            try:
                block = await self._read()
                break
            except ApiError as error:
                if not error.retryable:
                    raise
                await asyncio.sleep(0.1)
        if self._parent not in (None, block.header.parent):
            check(not self._has_begun, f"two blocks are certified at height {self._height - 1}")
            raise self._other_block()
        self._height, self._parent, self._has_begun = self._height + 1, block.header.digest, True
        return payments_in(block, self._trust.fees, self._addresses)

    async def _read(self) -> Block:
        verifier = self._verifier
        # It would wait for years at a height of the earlier chain.
        may_be_above = self._parent and self._trust.ancestors and not self._has_begun
        needs_poll = may_be_above and not verifier.accepts_stale
        if needs_poll and await verifier.poll() + UNATTESTED_BLOCKS < self._height - 1:
            raise self._other_block()
        return await verifier.polled(lambda node: verifier.block(node, self._height))

    def _other_block(self) -> InputError:
        complaint = f"this chain has no block {self._height - 1} with that hash"
        return InputError(f"{complaint}, which may be of a chain that has ended", "bad_resume")
