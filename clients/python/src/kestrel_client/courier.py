"""What the state machine acts on: real nodes, and the bytes of one sender's payments."""

import asyncio
import time
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Coroutine, Sequence
from contextlib import suppress

from .errors import ApiError, KestrelError, NeverError, check, require
from .keys import AccountKey
from .nodes import Node
from .payment import Never, Open, Outcome, Paid, Payment, to_oneself
from .records import MAX_PARTS, SIZE, Unit
from .settler import MAX_BATCH, Due, Fate, Nonces, Settler, Sighting, Succession
from .verifier import Account, Verifier
from .wire import number

# A node that takes longer to say whether it holds a payment counts as not holding it.
# No longer does a cancel wait for a further node.
HOLDS_S = 2
# After so long without the next block, the set that signed the last may have retired.
SYNC_S = 3
# The reference of the payments to oneself that use up the other nonces of a split that has lost.
FILLER = "unused nonce"


class Courier:
    """The payments are well signed, of one sender, and their nonces rise.

    With a key it either `cancels` them or pays them, and it may sign lost ones anew.
    """

    def __init__(
        self,
        verifier: Verifier,
        payments: Sequence[Payment],
        key: AccountKey | None = None,
        cancels: bool = False,
        signs_anew: bool = False,
    ) -> None:
        self._verifier, self._nodes, self._chain = verifier, verifier.nodes, verifier.trust.chain
        self._key, self._cancels, self._sender = key, cancels, payments[0].sender
        self._signs_anew = signs_anew and all(it.last_height is None for it in payments)
        # Each payment and successor with the place of its outcome, by nonce.
        self._rows = {it.nonce: (at, it) for at, it in enumerate(payments)}
        self._nonces = list(self._rows)
        self._outcomes: list[Outcome | None] = [None] * len(payments)
        self._seen: Sighting | None = None
        self._polled: Account | None = None
        self._next = 0
        # The last block that was read, and the sender's unit there for each nonce.
        self._height, self._found = 0, dict[int, Unit]()
        # The node that took the last submission.
        self._holder: Node | None = None
        self._is_cancelled = False
        self._tasks: set[asyncio.Task[None]] = set()

    async def deliver(self) -> list[Outcome]:
        payments = [it for _, it in self._rows.values()]
        settler = Settler(
            self,
            [Due(it.nonce, it.unused_at, it.last_height) for it in payments],
            len(self._nodes.all),
            1000 * self._nodes.timeout_s,
            succession=Succession(deque(), payments[-1].last_nonce) if self._signs_anew else None,
            goal="cancel" if self._cancels else "pay",
        )
        # The outcomes will need a poll, which need not wait for them.
        self._beside(self._verifier.ensure_polled())
        failure: KestrelError | None = None
        try:
            await settler.run()
        except KestrelError as error:
            failure = error
            # It may have swallowed them.
            if self._holder:
                self._holder.demote()
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
        unproven = (it.error for it in self._outcomes if isinstance(it, Open))
        left = Open(failure or next(unproven, KestrelError()))
        # A payment that has lost its nonce lives on in its successor, unless a cancel ends the run.
        lives_on = self._signs_anew and not self._is_cancelled
        return [
            left if not it or lives_on and it.status == "never" else it for it in self._outcomes
        ]

    def _beside(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda it: it.cancelled() or it.exception())

    def now(self) -> float:
        return 1000 * time.monotonic()

    async def account(self, min_height: int) -> Sighting:
        verifier, seen, began, synced = self._verifier, self._seen, time.monotonic(), set[Node]()

        async def question(node: Node) -> Sighting:
            if seen and time.monotonic() - began > SYNC_S and node not in synced:
                synced.add(node)
                await verifier.sync(node)
            # Retired keys may have made up the height before, and then the next would never come.
            has_retired = seen and seen.signers != verifier.trust.first_height
            it = await verifier.account(node, self._sender, 0 if has_retired else min_height)
            return Sighting(it.height, it.nonce, verifier.trust.first_height)

        self._seen = await self._nodes.ask(question)
        self._next = self._seen.nonce
        return self._seen

    async def admit(self, next_nonce: int) -> None:
        """The caller has saved the payments, and `prepare` has checked their funds."""

    async def admit_cancel(self, nonces: Nonces) -> None:
        sender, trust = await self._verifier.newest_account(self._sender), self._verifier.trust
        require(trust.has_bundles(sender.height + 1), "a cancel needs protocol 3", "before_bundles")
        # Each payment hands its 1 on to the next.
        payments = range(nonces[0], nonces[1] + 1)
        cost = 1 + trust.fees.transfer * (len(payments) + len(payments[::MAX_PARTS]))
        require(cost <= sender.balance, f"a cancel needs a balance of {cost}", "insufficient_funds")

    async def cancel(self, nonces: Nonces) -> None:
        assert self._key, "a cancel has a key"
        rest = to_oneself(self._key, self._chain, range(nonces[0], nonces[1] + 1), None)
        while rest and (last := await self._hand_over(rest, False)) is not None:
            count = bisect_right(rest, last, key=lambda it: it.transfers[0].nonce)
            given, rest = rest[:count], rest[count:]
            # Any node may hold the payments.
            others = (it for it in self._nodes.all if it is not self._holder)
            tries = (asyncio.wait_for(give(it, given), HOLDS_S) for it in others)
            await asyncio.gather(*tries, return_exceptions=True)

    def _between(self, nonces: Nonces) -> list[int]:
        low, high = bisect_left(self._nonces, nonces[0]), bisect_right(self._nonces, nonces[1])
        return self._nonces[low:high]

    def _units(self, nonces: Nonces) -> list[Unit]:
        """What is sent for these payments."""
        return [self._rows[nonce][1].unit for nonce in self._between(nonces)]

    def _filler(self) -> list[Unit]:
        """For the nonces that a split has left unused by losing its first, if later rows wait."""
        at = bisect_left(self._nonces, self._next)
        if not self._key or at in (0, len(self._nonces)):
            return []
        is_gap = self._next <= self._rows[self._nonces[at - 1]][1].last_nonce
        gap = range(self._next, self._nonces[at] if is_gap else 0)
        return to_oneself(self._key, self._chain, gap, FILLER)

    async def submit(self, nonces: Nonces, can_spare: bool) -> int | None:
        return await self._hand_over(self._filler() + self._units(nonces), can_spare)

    async def _hand_over(self, units: list[Unit], can_spare: bool) -> int | None:
        """Gives a node the first units, and returns the last one's nonce."""

        async def question(node: Node) -> tuple[Node, int] | None:
            try:
                return node, await give(node, units)
            except ApiError as error:
                if can_spare and error.code.endswith("_full"):
                    return None
                raise

        if not (taken := await self._nodes.ask(question)):
            return None
        self._holder = taken[0]
        return taken[1]

    def offer(self, node: int, nonces: Nonces, times: int) -> None:
        async def repeat(units: list[Unit]) -> None:
            for _ in range(times):
                await give(self._nodes.all[node], units)

        self._beside(repeat(self._units(nonces)))

    async def _fate(self, node: Node, nonce: int, seconds: float) -> int | bool:
        """The height at which a node says that a payment is final, or whether it is on its way."""

        async def question(node: Node) -> int | bool:
            try:
                fate = await node.json(f"/v1/transfers/{self._rows[nonce][1].id}")
            except ApiError as error:
                if error.code == "not_found":
                    return False
                raise
            return (
                number(fate["height"])
                if fate["status"] == "final"
                else bool(fate["status"] == "pending")
            )

        with suppress(KestrelError, TimeoutError):
            return await asyncio.wait_for(self._nodes.attempt(node, question), seconds)
        return False

    async def holds(self, nonce: int) -> bool:
        # Fillers depend on the sender's next nonce, so they are sent after each block.
        if not self._holder or not self._seen or self._filler():
            return False
        fate = await self._fate(self._holder, nonce, HOLDS_S)
        # The nonce is proven unused at the height that was seen.
        return fate is True or fate > self._seen.height

    async def locate(self, nonce: int, asks_all: bool) -> list[int]:
        nodes, seconds = (self._nodes.all, 10) if asks_all else (self._nodes.ranked[:1], HOLDS_S)
        fates = await asyncio.gather(*(self._fate(node, nonce, seconds) for node in nodes))
        return list(dict.fromkeys(it for it in fates if not isinstance(it, bool)))

    async def read(self, height: int, is_hasty: bool) -> Nonces | None:
        async def question(node: Node) -> dict[int, Unit]:
            body, found = (await self._verifier.block(node, height)).body, dict[int, Unit]()
            at = body.find(self._sender)
            while at >= 0:
                step = SIZE - at % SIZE
                if at % SIZE == 0:
                    unit = Unit(body, at)
                    found |= dict.fromkeys((it.nonce for it in unit.transfers), unit)
                    step = len(unit.data)
                at = body.find(self._sender, at + step)
            return found

        self._found, self._height = await self._verifier.polled(question, is_hasty), height
        return (min(self._found), max(self._found)) if self._found else None

    def settle(self, nonce: int) -> Fate:
        check(nonce in self._found, "the block has not used the nonce")
        (at, own), found = self._rows[nonce], self._found[nonce]
        # Other keys of a shared account may have sealed the same transfers.
        if found.transfers == own.unit.transfers:
            self._outcomes[at] = Paid(own.id, self._height)
            return "paid"
        # A conflict has the caller pay again, so it rests on no validator's word alone.
        check(found.is_signed(self._chain), "the block holds a transfer that is not signed")
        self._is_cancelled |= found.is_cancel
        why = "cancelled" if found.is_cancel else "conflict"
        self._outcomes[at] = Never(NeverError(why, self._height))
        return "cancelled" if found.is_cancel else "lost"

    def give_up(self, nonces: Nonces, why: KestrelError) -> None:
        for nonce in self._between(nonces):
            self._outcomes[self._rows[nonce][0]] = Open(why)

    async def lapse(self, nonce: int) -> bool:
        at, payment = self._rows[nonce]
        least = payment.last_height or 0
        if not self._polled or self._polled.height < least:
            self._polled = await self._verifier.newest_account(self._sender, least)
        if self._polled.nonce <= nonce:
            self._outcomes[at] = Never(NeverError("lapsed", self._polled.height))
        return self._polled.nonce <= nonce

    def sign_anew(self, lost: int, successor: Due) -> int | None:
        assert self._key, "only a run with a key has a succession"
        at, payment = self._rows[lost]
        payment = payment.successor(self._key, self._chain, successor.nonce, successor.unused_at)
        self._rows[payment.nonce], self._outcomes[at] = (at, payment), None
        self._nonces.append(payment.nonce)
        return payment.last_nonce


async def give(node: Node, units: Sequence[Unit]) -> int:
    """Gives a node as many units as one request holds, and returns the first nonce of the last."""
    bodies, room = {"transfers": bytearray(), "bundles": bytearray()}, SIZE * MAX_BATCH
    for unit in units:
        if (room := room - len(unit.data)) < 0:
            break
        bodies["bundles" if unit.is_bundle else "transfers"] += unit.data
        last = unit.transfers[0].nonce
    for route, body in bodies.items():
        for it in (
            (await node.json(f"/v1/{route}", bytes(body))).get("rejected", []) if body else []
        ):
            is_late = it["code"] in ("stale_nonce", "past_deadline")
            check(is_late, f"a valid payment was rejected as {it['code']}")
    return last
