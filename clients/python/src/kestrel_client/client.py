"""The client: the half that pays, on top of the half that reads."""

import asyncio
import secrets
from collections.abc import Iterable, Sequence
from dataclasses import replace

from .courier import Courier
from .errors import InputError, require
from .keys import AccountKey, address_bytes
from .payment import (
    Order,
    Outcome,
    Paid,
    Payment,
    Run,
    checked_parts,
    sign_bundle,
    sign_plain,
)
from .proposal import Proposal
from .reading import Reading, is_of_about_now
from .records import MAX_PARTS, NO_DEADLINE, Deadline, Part, Policy
from .trust import now_ms
from .verifier import Account

# After so many signatures, the program's other work gets a turn.
SIGNED_AT_ONCE = 256
# So many senders' payments are under way at once.
SENDERS_AT_ONCE = 256


class Client(Reading):
    """Reads and pays without trusting the nodes that it asks. Use it with `async with`."""

    async def cost(self, orders: Iterable[Order], has_deadline: bool = False) -> int:
        """The most that payments take from their sender, with the fees."""
        return await self._cost([checked_parts(it) for it in orders], has_deadline, 0)

    async def _cost(self, orders: list[list[Part]], has_deadline: bool, funds: int) -> int:
        """It looks the recipients up only if `funds` would not do for making all their accounts."""
        parts, fees = [it for order in orders for it in order], self.fees
        seals = sum(has_deadline or has_terms(it) for it in orders)
        cost = sum(it.amount for it in parts) + fees.transfer * (len(parts) + seals)
        recipients = {it.to for it in parts}
        if not fees.account or cost + fees.account * len(recipients) <= funds:
            return cost + fees.account * len(recipients)
        accounts = await self.accounts(recipients)
        return cost + fees.account * sum(not (it.balance or it.nonce) for it in accounts)

    async def spendable(self, sender: str, to: str) -> int:
        """The most that a plain payment can be now: the balance less the fees, which may be 0."""
        balance = (await self.recent_account(sender)).balance
        return max(0, balance + 1 - await self.cost([Part(to, 1)]))

    async def prepare(
        self, key: AccountKey, order: Order, *, within_s: float | None = None
    ) -> Payment:
        """Signs one payment with the account's next nonce. Save it before it is sent."""
        return (await self.prepare_all(key, [order], within_s=within_s))[0]

    async def prepare_all(
        self, key: AccountKey, orders: Iterable[Order], *, within_s: float | None = None
    ) -> list[Payment]:
        """Signs all with the account's next nonces, or none if it cannot pay them. Sends nothing.

        With `within_s`, no honest leader takes them later, and no leader after as many blocks.
        """
        until, checked = until_ms(within_s), list[list[Part]]()
        for at, order in enumerate(orders):
            try:
                checked.append(checked_parts(order))
            except InputError as error:
                raise InputError(f"the payment at index {at}: {error}") from None
        sender = await self._funded(key.public.hex(), checked, until is not None)
        deadline, chain, nonce = deadline_at(sender.height, until), self._trust.chain, sender.nonce
        if until is not None or any(map(has_terms, checked)):
            self._require_bundles(sender.height)
        payments = list[Payment]()
        for parts in checked:
            if until is None and not has_terms(parts):
                unit = sign_plain(key, chain, nonce, parts[0])
            else:
                unit = sign_bundle(key, chain, nonce, parts, deadline, secrets.token_bytes(8))
            payments.append(Payment(unit, sender.height, chain))
            nonce += len(parts)
            if len(payments) % SIGNED_AT_ONCE == 0:
                await asyncio.sleep(0)
        return payments

    async def _funded(self, address: str, orders: list[list[Part]], has_deadline: bool) -> Account:
        # An old nonce ends in a conflict, and an old balance may be from before a deposit.
        sender = None if has_deadline else await self.account(address)
        if sender and is_of_about_now(sender):
            cost = await self._cost(orders, has_deadline, sender.balance)
            if cost <= sender.balance:
                return sender
        sender = await self.recent_account(address)
        cost = await self._cost(orders, has_deadline, sender.balance)
        complaint = f"it costs {cost}, and the account holds only {sender.balance}"
        require(cost <= sender.balance, complaint, "insufficient_funds")
        return sender

    def _require_bundles(self, height: int) -> None:
        complaint = "references, deadlines, splits and shared accounts need protocol 3"
        require(self._trust.has_bundles(height + 1), complaint, "before_bundles")

    async def prepare_run(
        self, key: AccountKey, orders: Iterable[Order], *, within_s: float | None = None
    ) -> Run:
        """`prepare_all` for `pay`. Save the run before that."""
        return Run(await self.prepare_all(key, orders, within_s=within_s))

    async def send(self, payment: Payment) -> Paid:
        """Sends a payment, again if a node forgets it, until a final block holds its very bytes.

        After any error but a `NeverError`, send the same one again, and never a new one.
        """
        [outcome] = await self.send_all([payment])
        if not isinstance(outcome, Paid):
            raise outcome.error
        return outcome

    async def send_all(self, payments: Sequence[Payment]) -> list[Outcome]:
        """Each one's outcome, in order. It raises only if one is malformed, before any is sent."""
        # Lists of one sender, in which the nonces rise. Rivals go in different ones.
        lists, turns = dict[bytes, list[list[int]]](), asyncio.Semaphore(SENDERS_AT_ONCE)
        await self._check(payments)
        for at in sorted(range(len(payments)), key=lambda at: payments[at].nonce):
            own = lists.setdefault(payments[at].sender, [])
            fitting = next((it for it in own if payments[it[-1]].nonce < payments[at].nonce), [])
            if not fitting:
                own.append(fitting)
            fitting.append(at)
        outcomes = dict[int, Outcome]()

        async def deliver(places: list[int]) -> None:
            async with turns:
                courier = Courier(self._verifier, [payments[at] for at in places])
                outcomes.update(zip(places, await courier.deliver()))

        await asyncio.gather(*(deliver(it) for own in lists.values() for it in own))
        return [outcomes[at] for at in range(len(payments))]

    async def _check(self, payments: Sequence[Payment]) -> None:
        for at, payment in enumerate(payments, 1):
            require(isinstance(payment, Payment), "not a `Payment`")
            payment.check(self._trust)
            if at % SIGNED_AT_ONCE == 0:
                await asyncio.sleep(0)

    async def pay(self, key: AccountKey, run: Run) -> list[Outcome]:
        """`send_all`, but a payment that loses its nonce is signed anew, unless it has a deadline.

        Every copy of the run signs the same bytes, so each payment is made once, however often and
        wherever this is called. While any is open, call it again with the same run.
        """
        require(isinstance(run, Run), "`pay` takes a run from `prepare_run`")
        return await self._deliver(key, run, False)

    async def cancel(self, key: AccountKey, payments: Run | Sequence[Payment]) -> list[Outcome]:
        """Calls payments off. **Look at the outcomes:** it races any that has its funds and nonce.

        It pays 1 to oneself with every nonce up to theirs, which ends other payments with those.
        """
        return await self._deliver(key, payments, True)

    async def _deliver(
        self, key: AccountKey, some: Run | Sequence[Payment], cancels: bool
    ) -> list[Outcome]:
        payments = some._payments if isinstance(some, Run) else some
        await self._check(payments)
        require(all(it.sender == key.public for it in payments), "they are another key's payments")
        do_rise = all(one.last_nonce < after.nonce for one, after in zip(payments, payments[1:]))
        require(do_rise, "the payments' nonces must rise")
        if not payments:
            return []
        return await Courier(self._verifier, payments, key, cancels, payments is not some).deliver()

    async def propose(
        self, sender: Policy | str, order: Order, *, within_s: float | None = None
    ) -> Proposal:
        """Writes down one payment with the sender's next nonce, to be signed elsewhere."""
        until, parts = until_ms(within_s), tuple(checked_parts(order))
        policy = sender if isinstance(sender, Policy) else None
        address = (sender.account if isinstance(sender, Policy) else address_bytes(sender)).hex()
        now = await self.recent_account(address)
        self._require_bundles(now.height)
        terms = deadline_at(now.height, until), secrets.token_bytes(8), now.height
        return Proposal(self._trust.chain.hex(), address, policy, now.nonce, parts, *terms)

    async def propose_cancel(self, proposal: Proposal) -> Proposal:
        """The cancel for a proposal, to be signed by the same keys. Send both."""
        require(proposal.chain_id == self._trust.chain.hex(), "the proposal is for another chain")
        idle = Part(proposal.sender, 1)
        cancel = await self.propose(proposal.policy or proposal.sender, idle)
        count = proposal.nonce - cancel.nonce + 1
        complaint = f"a cancel cannot reach it from the account's next nonce, {cancel.nonce}"
        require(0 < count <= MAX_PARTS, complaint, "uncancellable")
        return replace(cancel, parts=cancel.parts * count)


def has_terms(parts: list[Part]) -> bool:
    return len(parts) > 1 or parts[0].reference is not None


def until_ms(within_s: float | None) -> int | None:
    """A deadline counts from the call, since a poll can wait out a whole halt."""
    if within_s is None:
        return None
    require(isinstance(within_s, int | float) and 0 < within_s < 1e12, "not a number of seconds")
    return now_ms() + int(1000 * within_s)


def deadline_at(height: int, until: int | None) -> Deadline:
    """At one block a second from a polled height."""
    if until is None:
        return NO_DEADLINE
    left = until - now_ms()
    require(left > 0, "the deadline passed before anything was signed", "too_late")
    return Deadline(height - -left // 1000, until // 1000)
