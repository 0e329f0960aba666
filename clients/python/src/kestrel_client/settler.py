"""The state machine that gets one sender's payments settled. No I/O.

It knows payments only by their first nonces, and each of its steps is one call to a `World`.
It must make exactly the calls in clients/transcripts/, as the other clients' machines do.
"""

from bisect import bisect_left
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

from .errors import ApiError, InputError, KestrelError, VerificationError, require
from .records import MAX_PARTS

# The most records in one request, and the most payments that are sent and not yet final.
MAX_BATCH, IN_FLIGHT = 4096, 16_384
# A node has so many blocks to get a payment into one. Then one URL gets it so many times in a row.
OFFER_BLOCKS, OFFERS_IN_A_ROW = 4, 8
# The only URL's word that it holds a payment is believed for so many blocks, then twice as many.
TRUSTED_BLOCKS = 32

# Those of some open payments, with both ends.
Nonces = tuple[int, int]
# What has used a payment's nonce: itself, another payment, or a cancel.
Fate = Literal["paid", "lost", "cancelled"]
# With `cancel`, cancels are sent in the payments' place. Lost ones still get successors.
Goal = Literal["pay", "cancel"]


class Due(NamedTuple):
    """A payment that only a block above `unused_at`, and up to `last_height`, can hold."""

    nonce: int
    unused_at: int
    last_height: int | None = None


class Sighting(NamedTuple):
    """The sender's next nonce in a final block. `signers` tells the validator sets apart."""

    height: int
    nonce: int
    signers: int


@dataclass
class Succession:
    """Successors take the nonces after the highest so far, in the order of the losses.

    They do so even if those are used: a copy may have paid the same bytes with them. They are
    signed in waves, each only once all payments before it are settled. So a cancel that ends one
    wave is seen by every copy before that signs the next.
    """

    lost: deque[int]
    highest: int


class World(Protocol):
    """The nodes, the clock and the payments' bytes. The transcripts' README explains each call."""

    def now(self) -> float: ...
    async def account(self, min_height: int) -> Sighting: ...
    async def admit(self, next_nonce: int) -> None: ...
    async def submit(self, nonces: Nonces, can_spare: bool) -> int | None: ...
    def offer(self, node: int, nonces: Nonces, times: int) -> None: ...
    async def holds(self, nonce: int) -> bool: ...
    async def locate(self, nonce: int, asks_all: bool) -> list[int]: ...
    async def read(self, height: int, is_hasty: bool) -> Nonces | None: ...
    def settle(self, nonce: int) -> Fate: ...
    def give_up(self, nonces: Nonces, why: KestrelError) -> None: ...
    async def lapse(self, nonce: int) -> bool: ...
    def sign_anew(self, lost: int, successor: Due) -> int | None: ...
    async def admit_cancel(self, nonces: Nonces) -> None: ...
    async def cancel(self, nonces: Nonces) -> None: ...


class Search:
    """Finds the final block that used a nonce, also where the nodes lack some blocks."""

    def __init__(self, world: World, depth: int | None) -> None:
        self._world, self._depth = world, depth
        # The last block that was read, and the sender's nonces in it.
        self.height = 0
        self._nonces: Nonces | None = None
        # Why the search that is under way has missed blocks.
        self._gap: KestrelError | None = None

    async def find(self, it: Due, seen_at: int, now: Sighting) -> tuple[int, KestrelError] | None:
        """None once the last block read has used it, or else the nonce below which none shows."""
        height, top, below = max(it.unused_at, seen_at) + 1, now.height, now.nonce
        is_read = self._has_read(it.nonce) and self.height > it.unused_at
        if is_read or await self._read_located(it.nonce, height, top, False):
            return None
        self._gap = None
        while height <= top:
            is_first_gap = self._gap is None
            if not await self._read(height, False):
                if is_first_gap and await self._read_located(it.nonce, height, top, True):
                    return None
                floor = 0 if self._depth is None else top - self._depth
                height = await self._end_of_gap(max(height, floor), top)
            elif self._has_read(it.nonce):
                return None
            elif self._nonces and self._nonces[0] > it.nonce:
                below = self._nonces[0]
                break
            else:
                height += 1
        # Its own `unused_at` is wrong, which says nothing of the others.
        wrong = InputError("the payment's nonce was used at or before its `unused_at`", "unused_at")
        return (below, self._gap) if self._gap else (it.nonce + 1, wrong)

    def _has_read(self, nonce: int) -> bool:
        return self._nonces is not None and self._nonces[0] <= nonce <= self._nonces[1]

    async def _read(self, height: int, is_hasty: bool) -> bool:
        try:
            self._nonces, self.height = await self._world.read(height, is_hasty), height
        except KestrelError as error:
            is_weightier = not self._gap or weight(error) > weight(self._gap)
            if is_weightier and not isinstance(self._gap, InputError):
                self._gap = error
            return False
        return True

    async def _read_located(self, nonce: int, least: int, top: int, asks_all: bool) -> bool:
        for height in await self._world.locate(nonce, asks_all):
            if least <= height <= top and await self._read(height, False) and self._has_read(nonce):
                return True
        return False

    async def _end_of_gap(self, missing: int, top: int) -> int:
        """The first height above `missing` whose block can be had. Its steps double, then halve."""
        kept, step = top + 1, 1
        while missing + 1 < kept:
            height = min(missing + step, top) if kept > top else (missing + kept) // 2
            if await self._read(height, True):
                kept = height
            else:
                missing, step = height, 2 * step
        return kept


def weight(error: KestrelError) -> int:
    """A block that may yet come counts for most, then a lie, and a block that is gone for least."""
    is_retryable = isinstance(error, ApiError) and error.retryable
    return 2 if is_retryable else isinstance(error, VerificationError)


@dataclass
class Settler:
    world: World
    # In the order of their nonces.
    open: list[Due]
    # How many URLs there are.
    nodes: int
    # It fails once no payment has been settled for so long.
    patience_ms: float
    # The newest block that has settled a payment.
    settled_at: int = 0
    # Above a block that cannot be had, only so many of the newest are read.
    depth: int | None = None
    # Without this, a payment that has lost its nonce stays unpaid.
    succession: Succession | None = None
    goal: Goal = "pay"

    async def run(self) -> None:
        """Returns once each payment is settled or given up, and none is left to be signed anew."""
        least = max(self.open[0].unused_at if self.open else 0, self.settled_at)
        self._sender, self._search = await self.world.account(least), Search(self.world, self.depth)
        # The place of the first open payment, and a height at which its nonce was seen unused.
        self._first = self._unused_at = 0
        # The highest nonce that a node should still hold, and the highest ever given.
        self._given = self._most_given = -1
        # The highest nonce of a cancel that a node has been given.
        self._cancelled = -1
        # The window halves while a node has no room. The turn is that of the last offer.
        self._window, self._turn, self._is_admitted = IN_FLIGHT, 0, False
        self._wait_anew()
        while self._first < len(self.open) or self._sign_anew():
            first = self.open[self._first]
            if first.nonce < self._sender.nonce:
                await self._settle_used(first)
            elif self._may_lapse(first):
                if await self.world.lapse(first.nonce):
                    self._first += 1
                else:
                    await self._look(0)
            elif not self._is_admitted:
                await self._admit()
            elif self.goal == "cancel":
                await self._cancel()
            else:
                await self._send(first.nonce)

    def _may_lapse(self, first: Due) -> bool:
        """A cancel has no deadline. Left with a node, it would end the key's next payment."""
        is_late = first.last_height is not None and first.last_height <= self._sender.height
        return is_late and first.nonce > self._cancelled

    def _wait_anew(self) -> None:
        self._deadline = self.world.now() + self.patience_ms
        # Blocks without the first payment, its sendings, and the nodes' words that ran out.
        self._blocks = self._tries = self._doubts = 0

    async def _look(self, min_height: int) -> None:
        before, self._sender = self._sender, await self.world.account(min_height)
        # Retired keys may have made up the earlier height.
        self._unused_at = before.height if before.signers == self._sender.signers else 0

    async def _admit(self) -> None:
        next_nonce = self._sender.nonce
        try:
            await (self._admit_cancel() if self.goal == "cancel" else self.world.admit(next_nonce))
        except KestrelError:
            # Payments that were made meanwhile have left the balance, and must not count again.
            with suppress(KestrelError):
                await self._look(0)
            if self._sender.nonce == next_nonce:
                raise
        else:
            self._is_admitted = True
            self._wait_anew()

    async def _admit_cancel(self) -> None:
        """A cancel that ran out of funds half way would wake the other payments."""
        next_nonce, (first, last) = self._sender.nonce, self._nonces(0, len(self.open))
        complaint = f"cancel the payments from nonce {next_nonce} on first"
        require(first - next_nonce < MAX_PARTS, complaint, "uncancellable")
        await self.world.admit_cancel((next_nonce, last))

    async def _cancel(self) -> None:
        """Sends cancels for all payments that a node may hold, and waits for one block.

        Once the first bundle is final, the payment after it can apply. So the later ones go first,
        and a node puts them before those payments.
        """
        if self._blocks >= OFFER_BLOCKS and self.world.now() > self._deadline:
            raise ApiError("timeout", "gave up: the cancel is not final yet", True)
        next_nonce, last = self._sender.nonce, self._nonces(0, IN_FLIGHT)[1]
        second, self._cancelled = next_nonce + MAX_PARTS, max(self._cancelled, last)
        if second <= last:
            await self.world.cancel((second, last))
        await self.world.cancel((next_nonce, min(last, second - 1)))
        self._blocks += 1
        await self._look(self._sender.height + 1)

    async def _send(self, first: int) -> None:
        """Sends what no node should hold yet, and waits for one block."""
        await self._hand_over()
        await self._look(self._sender.height + 1)
        if self._sender.nonce > first:
            self._window = min(IN_FLIGHT, 2 * self._window)
        else:
            await self._send_again(first)

    def _nonces(self, skipped: int, count: int) -> Nonces:
        at = self._first + skipped
        return self.open[at].nonce, self.open[min(len(self.open), at + count) - 1].nonce

    def _count_below(self, nonce: int) -> int:
        return bisect_left(self.open, nonce, self._first, key=lambda it: it.nonce) - self._first

    async def _hand_over(self) -> None:
        has_offered = self.nodes == 1
        while True:
            due = min(self._window, len(self.open) - self._first)
            given = self._count_below(self._given + 1)
            if (count := min(due - given, MAX_BATCH)) <= 0:
                return
            batch = self._nonces(given, count)
            if (taken := await self.world.submit(batch, count > 1)) is not None:
                self._given = taken
                # On a slow link, handing them over can take all their time to become final.
                if self._most_given < taken < batch[1]:
                    self._most_given, self._deadline = taken, self.world.now() + self.patience_ms
                continue
            # That may be one node's lie, so all get a whole batch even so.
            for node in range(0 if has_offered else self.nodes):
                self.world.offer(node, self._nonces(0, MAX_BATCH), 1)
            has_offered, self._window = True, (due + 1) // 2

    async def _send_again(self, first: int) -> None:
        """After a block without the first payment. Nothing is sent while a node says it holds that.

        But a node can lie, so the next gets it after 4, 8, 16 blocks, and each before the end.
        """
        is_late = self.world.now() > self._deadline
        if is_late and (self.nodes == 1 or self._tries >= self.nodes - 1 + OFFER_BLOCKS):
            raise ApiError("timeout", "gave up: the payment is not final yet", True)
        is_held = await self.world.holds(first)
        self._blocks += 1
        trusted = TRUSTED_BLOCKS if self.nodes == 1 or is_late else OFFER_BLOCKS
        is_doubted = self._blocks >= trusted << self._doubts
        if is_held and not is_late and not is_doubted:
            return
        self._doubts, self._tries = self._doubts + is_doubted, self._tries + 1
        if is_held and not is_doubted and self._tries > self.nodes:
            return
        self._turn = (self._turn + 1) % self.nodes
        self.world.offer(self._turn, self._nonces(0, min(MAX_BATCH, self._window)), 1)
        if not is_held:
            self._given = -1
            # A balancer that takes turns may have given each of those to a node that is cut off.
            if self._tries % OFFER_BLOCKS == 0:
                self.world.offer(self._turn, (first, first), OFFERS_IN_A_ROW)

    async def _settle_used(self, first: Due) -> None:
        if miss := await self._search.find(first, self._unused_at, self._sender):
            count = self._count_below(miss[0])
            self.world.give_up(self._nonces(0, count), miss[1])
            # Which nonce a successor takes now depends on outcomes that are not known.
            self._first, self.succession = self._first + count, None
        else:
            fate = self.world.settle(first.nonce)
            if fate == "cancelled":
                self.succession = None
            elif fate == "lost" and self.succession:
                self.succession.lost.append(first.nonce)
            self._first, self._unused_at = self._first + 1, self._search.height
            self.settled_at = max(self.settled_at, self._search.height)
        self._wait_anew()

    def _sign_anew(self) -> bool:
        """Once no payment is open, signs successors for the lost ones. False if there is none."""
        while (it := self.succession) and it.lost:
            nonce = it.highest + 1
            is_used = nonce < self._sender.nonce
            successor = Due(nonce, max(0, self.settled_at - 1) if is_used else self._sender.height)
            it.highest = self.world.sign_anew(it.lost.popleft(), successor) or nonce
            self.open.append(successor)
        self._is_admitted, self._unused_at = False, 0
        return self._first < len(self.open)
