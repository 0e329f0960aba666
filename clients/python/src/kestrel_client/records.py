"""The records of 144 bytes that blocks hold: plain transfers, bundles and the trailer. No I/O."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from .errors import VerificationError, check, given, require
from .keys import address_bytes, format_address, holds, is_anyones
from .wire import U64_MAX, Json, Reader, digest, frame, listed, uint

SIZE = 144
# The most transfers in a bundle, and the most keys in a policy.
MAX_PARTS = MAX_KEYS = 16
MARK = b"kestrel/note/v1".ljust(32, b"\0")
BUNDLE = b"kestrel/bundle/v1"
REFERENCE = re.compile(b"[ -~]{0,38}")


class Fees(NamedTuple):
    """What a transfer costs on top of its amount, and what more if it makes an account."""

    transfer: int
    account: int


class Deadline(NamedTuple):
    """No block above `last_height` can hold it. Honest leaders also go by the second."""

    last_height: int = U64_MAX
    last_second: int = U64_MAX


NO_DEADLINE = Deadline()


class Record(bytes):
    """One record. Its last 64 bytes are a signature, terms or a note's data."""

    __slots__ = ()

    @property
    def sender(self) -> bytes:
        return self[:32]

    @property
    def to(self) -> bytes:
        return self[32:64]

    @property
    def amount(self) -> int:
        return int.from_bytes(self[64:72], "big")

    @property
    def nonce(self) -> int:
        return int.from_bytes(self[72:80], "big")

    @property
    def id(self) -> str:
        return digest(self[:80]).hex()

    @property
    def has_terms(self) -> bool:
        return self[-1] == 0xFF and self.sender != MARK

    @property
    def deadline(self) -> Deadline:
        reader = Reader(self[80:96])
        return Deadline(reader.uint(8), reader.uint(8)) if self.has_terms else NO_DEADLINE

    @property
    def salt(self) -> bytes:
        return self[96:104]

    @property
    def seals(self) -> int:
        return self[104] if self.has_terms else 0

    @property
    def reference(self) -> str | None:
        return self[105:143].rstrip(b"\0").decode("latin-1") or None if self.has_terms else None

    def fee(self, fees: Fees, made_account: bool) -> int:
        return fees.transfer * (1 + self.seals) + fees.account * made_account


@dataclass(frozen=True)
class Part:
    """What one recipient gets. A reference has up to 38 printable ASCII characters."""

    to: str
    amount: int
    reference: str | None = None

    def checked(self) -> "Part":
        """With its recipient in hex. It raises unless this may be paid."""
        to, amount, text = address_bytes(self.to), self.amount, self.reference
        require(not is_anyones(to), f"anyone can spend from {self.to}, without a key")
        require(type(amount) is int and 0 < amount <= U64_MAX, "an amount is an int of at least 1")
        is_text = isinstance(text, str) and text.isascii() and REFERENCE.fullmatch(text.encode())
        require(text is None or is_text, "a reference has up to 38 printable ASCII characters")
        return Part(to.hex(), amount, text or None)

    def payload(self, sender: bytes, nonce: int) -> bytes:
        """Of a part that is checked."""
        return sender + bytes.fromhex(self.to) + uint(8, self.amount) + uint(8, nonce)


class Policy:
    """Who may pay from a shared account: any `threshold` of up to 16 keys."""

    def __init__(self, threshold: int, keys: Iterable[str]) -> None:
        self.threshold, self.keys = threshold, sorted(map(address_bytes, keys))
        fits = type(threshold) is int and 0 < threshold <= len(self.keys) <= MAX_KEYS
        require(fits, "a policy has 1 to 16 keys, and a threshold from 1 to their number")
        require(len(set(self.keys)) == len(self.keys), "a policy names a key twice")
        require(not any(map(is_anyones, self.keys)), "anyone can sign for one of the keys")
        self.encoded = uint(1, threshold) + listed(self.keys)
        self.account = policy_account(self.encoded)

    @property
    def address(self) -> str:
        return format_address(self.account.hex())

    @property
    def seals(self) -> int:
        return -(-(len(self.encoded) + 2 + 64 * self.threshold) // 64)

    def authority(self, signatures: Mapping[bytes, bytes]) -> bytes:
        places = [at for at, key in enumerate(self.keys) if key in signatures][: self.threshold]
        signed = (signatures[self.keys[at]] for at in places)
        return self.encoded + uint(2, sum(1 << at for at in places)) + b"".join(signed)

    def to_json(self) -> Json:
        """As `kestrel policy` prints it."""
        keys = [format_address(key.hex()) for key in self.keys]
        return {"address": self.address, "threshold": self.threshold, "keys": keys}

    @classmethod
    def from_json(cls, written: Json) -> "Policy":
        with given("not a policy"):
            policy = cls(written["threshold"], written["keys"])
            is_own = policy.account == address_bytes(written["address"])
        require(is_own, "the policy is not that of its address")
        return policy


def policy_account(encoded: bytes) -> bytes:
    return digest(b"kestrel/policy/v1", encoded)


def transfer_message(chain: bytes, payload: bytes) -> bytes:
    return frame(b"kestrel/transfer/v1" + chain, payload)


def bundle_message(chain: bytes, transfers: Sequence[Record]) -> bytes:
    return frame(BUNDLE + chain, digest(BUNDLE, *transfers))


def with_terms(
    sender: bytes, nonce: int, parts: Sequence[Part], deadline: Deadline, salt: bytes, seals: int
) -> list[Record]:
    """The transfers of a bundle, from parts that are checked."""
    require(0 < len(parts) <= MAX_PARTS, "a payment has 1 to 16 parts")
    start = uint(8, deadline.last_height) + uint(8, deadline.last_second) + salt
    return [
        Record(
            part.payload(sender, nonce + at)
            + start
            + uint(1, seals if at == len(parts) - 1 else 0)
            + (part.reference or "").encode().ljust(38, b"\0")
            + b"\xff"
        )
        for at, part in enumerate(parts)
    ]


def notes(tag: bytes, data: bytes) -> bytes:
    return b"".join(
        MARK + tag + bytes(8) + uint(8, at // 64) + data[at : at + 64].ljust(64, b"\0")
        for at in range(0, len(data), 64)
    )


def seal(transfers: Sequence[Record], authority: bytes) -> "Unit":
    return Unit(b"".join(transfers) + notes(digest(BUNDLE, *transfers), authority))


class Unit:
    """The plain transfer or the bundle that begins at `start`. It raises if that is malformed."""

    __slots__ = ("data", "transfers")

    def __init__(self, data: bytes, start: int = 0) -> None:
        self.transfers: list[Record] = []
        for at in range(start, start + SIZE * MAX_PARTS, SIZE):
            record = Record(data[at : at + SIZE])
            check(len(record) == SIZE and record.sender != MARK, "not a transfer")
            self.transfers.append(record)
            if record.seals or not record.has_terms:
                break
        self.data = data[start : at + SIZE * (1 + record.seals)]
        check(record.seals or len(self.transfers) == 1 and not record.has_terms, "no seals")

    @property
    def is_bundle(self) -> bool:
        return len(self.data) > SIZE

    @property
    def id(self) -> str:
        at = SIZE * len(self.transfers) if self.is_bundle else 0
        return digest(self.data[at : at + 80]).hex()

    @property
    def parts(self) -> list[Part]:
        return [Part(it.to.hex(), it.amount, it.reference) for it in self.transfers]

    @property
    def is_cancel(self) -> bool:
        """Whether it is its sender's word that the payments with its nonces are called off."""
        idle = Part(self.transfers[0].sender.hex(), 1)
        is_timeless = all(it.deadline == NO_DEADLINE for it in self.transfers)
        return self.is_bundle and is_timeless and all(it == idle for it in self.parts)

    def is_signed(self, chain: bytes) -> bool:
        """Whether its form is sound, and its sender has signed it for this chain."""
        first = self.transfers[0]
        if not first.has_terms:
            message = transfer_message(chain, first[:80])
            return first.amount > 0 and holds(first.sender, message, first[80:])
        is_sound = all(
            (it.sender, it.nonce) == (first.sender, first.nonce + at)
            and it.amount > 0
            and REFERENCE.fullmatch(it[105:143].rstrip(b"\0"))
            for at, it in enumerate(self.transfers)
        )
        try:
            signers, message = self._signers(), bundle_message(chain, self.transfers)
        except VerificationError:
            return False
        return is_sound and all(not is_anyones(k) and holds(k, message, s) for k, s in signers)

    def _signers(self) -> list[tuple[bytes, bytes]]:
        sender, seals = self.transfers[0].sender, self.data[SIZE * len(self.transfers) :]
        check(len(seals) == SIZE * self.transfers[-1].seals, "seals are missing")
        reader = Reader(b"".join(seals[at + 80 : at + SIZE] for at in range(0, len(seals), SIZE)))
        keys = [sender]
        if len(seals) > SIZE:
            threshold, every = reader.uint(1), reader.items(MAX_KEYS, lambda it: it.take(32))
            check(policy_account(reader.since(0)) == sender, "another account's policy")
            bits = reader.uint(2)
            keys = [key for at, key in enumerate(every) if bits >> at & 1]
            check(0 < threshold == len(keys) == bits.bit_count(), "not the policy's threshold")
            check(every == sorted(set(every)), "the keys are out of order")
        signers = [(key, reader.take(64)) for key in keys]
        check(seals == notes(digest(BUNDLE, *self.transfers), reader.since(0)), "other seals")
        return signers


@dataclass(frozen=True, slots=True)
class FinalTransfer:
    """A transfer in a final block. References may repeat, so go by `height` and `place`."""

    height: int
    place: int
    # The proposer's clock, in milliseconds since 1970.
    timestamp: int
    id: str
    sender: str
    to: str
    amount: int
    nonce: int
    # What the sender paid on top. A block from before protocol 3 may not show that.
    fee: int | None
    reference: str | None

    @classmethod
    def of(
        cls, it: Record, height: int, place: int, timestamp: int, fee: int | None
    ) -> "FinalTransfer":
        ends = it.sender.hex(), it.to.hex()
        return cls(height, place, timestamp, it.id, *ends, it.amount, it.nonce, fee, it.reference)


def trailer_bits(body: bytes) -> bytes | None:
    """For each place, whether its record made an account, if the block has a trailer to say so."""
    last = Record(body[-SIZE:])
    if last.sender != MARK:
        return None
    places = range(len(body) - SIZE * (last.nonce + 1), len(body), SIZE)
    return b"".join(body[at + 80 : at + SIZE] for at in places)[8:]
