"""Signed payments, and what became of them. No I/O.

Payments that are prepared at the same time get the same nonce, and may have the same id. Each has a
random signature or salt, though. So one is paid just if a final block has its very bytes.
"""

import json
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from .errors import InputError, KestrelError, NeverError, given, given_height, require
from .keys import AccountKey
from .records import (
    MAX_PARTS,
    NO_DEADLINE,
    Deadline,
    Part,
    Record,
    Unit,
    bundle_message,
    seal,
    transfer_message,
    with_terms,
)
from .trust import Trust
from .wire import Json, decimal, uint, unhex

# A part by itself, or a split of up to 16, of which all are paid or none.
Order = Part | Sequence[Part]


class Payment:
    """A signed transfer or bundle. It holds no secret. Save it before it is first sent."""

    def __init__(self, unit: Unit, unused_at: int, checked_for: bytes | None = None) -> None:
        # Only a block above `unused_at` can hold it.
        self.unit, self.unused_at, self._checked_for = unit, unused_at, checked_for
        self.sender, self.nonce = unit.transfers[0].sender, unit.transfers[0].nonce
        self.last_nonce = self.nonce + len(unit.transfers) - 1

    @property
    def id(self) -> str:
        return self.unit.id

    @property
    def last_height(self) -> int | None:
        """The height above which no block can hold it, if it has a deadline."""
        deadline = min(it.deadline for it in self.unit.transfers)
        return None if deadline == NO_DEADLINE else deadline.last_height

    def to_json(self) -> Json:
        """In the form that the other clients read and write."""
        it = self.unit.transfers[0]
        ends = {"from": it.sender.hex(), "to": it.to.hex()}
        numbers = {"amount": str(it.amount), "nonce": str(it.nonce)}
        bundle = {"bundle": self.unit.data.hex()} if self.unit.is_bundle else {}
        transfer = {**ends, **numbers, "signature": it[80:].hex()}
        return {"transfer": transfer, **bundle, "unused_at": self.unused_at}

    @classmethod
    def from_json(cls, saved: Json) -> "Payment":
        with given("not a saved payment"):
            it = saved["transfer"]
            numbers = uint(8, decimal(it["amount"])) + uint(8, decimal(it["nonce"]))
            ends = unhex(it["from"], 32) + unhex(it["to"], 32)
            first = ends + numbers + unhex(it["signature"], 64)
            data = bytes.fromhex(saved.get("bundle", first.hex()))
            unit = Unit(data)
            require(unit.data == data and data.startswith(first), "it is not one payment")
            return cls(unit, given_height(saved["unused_at"]))

    def check(self, trust: Trust) -> None:
        """Raises unless every node of the chain must accept its form."""
        if self._checked_for == trust.chain or self.unit.is_signed(trust.chain):
            self._checked_for = trust.chain
            return
        for it in trust.ancestors:
            if self.unit.is_signed(bytes.fromhex(it["chain_id"])):
                raise InputError(
                    f"it is signed for chain {it['chain_id']}, which this one continues from "
                    f"height {it['height']}, and may be paid there. Settle it with that chain's "
                    "genesis and `accept_stale`: only a block up to that height counts",
                    "earlier_chain",
                )
        raise InputError("the payment is not signed for this chain", "bad_signature")

    def successor(self, key: AccountKey, chain: bytes, nonce: int, unused_at: int) -> "Payment":
        """The same with another nonce. All who hold it and the key sign the same bytes."""
        first, parts = self.unit.transfers[0], self.unit.parts
        if self.unit.is_bundle:
            unit = sign_bundle(key, chain, nonce, parts, NO_DEADLINE, first.salt)
        else:
            unit = sign_plain(key, chain, nonce, parts[0], first[80:])
        return Payment(unit, unused_at, chain)


class Run:
    """Payments that `Client.pay` makes once each, also if other transfers take their nonces.

    Which nonces those then get depends on all of them, so a run is saved and paid only as a whole.
    """

    def __init__(self, payments: Sequence[Payment]) -> None:
        self._payments = tuple(payments)

    def save(self) -> str:
        return json.dumps({"run": [it.to_json() for it in self._payments]})

    @classmethod
    def load(cls, saved: str) -> "Run":
        with given("not a saved run"):
            return cls([Payment.from_json(it) for it in json.loads(saved)["run"]])


@dataclass(frozen=True)
class Paid:
    """Proven: the final block at `height` holds the payment."""

    id: str
    height: int
    status: Literal["paid"] = "paid"


@dataclass(frozen=True)
class Never:
    """Proven: it will never be paid, so another may take its place."""

    error: NeverError
    status: Literal["never"] = "never"


@dataclass(frozen=True)
class Open:
    """It may be paid, now or later. Send the same one again, and never a new one in its place."""

    error: KestrelError
    status: Literal["open"] = "open"


Outcome = Paid | Never | Open


def checked_parts(order: Order) -> list[Part]:
    with given("not a `Part`, or a list of them"):
        parts = [it.checked() for it in ([order] if isinstance(order, Part) else order)]
    require(0 < len(parts) <= MAX_PARTS, "a payment has 1 to 16 parts")
    return parts


def sign_plain(
    key: AccountKey, chain: bytes, nonce: int, part: Part, hedge: bytes | None = None
) -> Unit:
    payload = part.payload(key.public, nonce)
    hedge = hedge or secrets.token_bytes(32)
    return Unit(Record(payload + key.sign_hedged(transfer_message(chain, payload), hedge)))


def sign_bundle(
    key: AccountKey,
    chain: bytes,
    nonce: int,
    parts: Sequence[Part],
    deadline: Deadline,
    salt: bytes,
) -> Unit:
    transfers = with_terms(key.public, nonce, parts, deadline, salt, 1)
    return seal(transfers, key.sign(bundle_message(chain, transfers)))


def to_oneself(key: AccountKey, chain: bytes, nonces: range, reference: str | None) -> list[Unit]:
    """Bundles that use up nonces, by paying 1 with each. Without a reference they are cancels."""
    part = Part(key.public.hex(), 1, reference)
    counts = ((first, min(MAX_PARTS, nonces.stop - first)) for first in nonces[::MAX_PARTS])
    return [sign_bundle(key, chain, at, [part] * n, NO_DEADLINE, bytes(8)) for at, n in counts]
