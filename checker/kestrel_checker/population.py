"""The accounts of a test network, which a record names by number (docs/record.md)."""

from dataclasses import dataclass
from functools import lru_cache

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from .bodies import notes
from .wire import frame, listed, sha256, u64

#: From, to, amount and nonce.
Payment = tuple[int, int, int, int]

FIRST_SHARED = 2**44
#: The last second of every bundle.
FAR = 2**40


def reference_of(payment: Payment) -> str:
    """That which it has in a bundle."""
    return f"#{payment[3]}"


def seals_of(sender: int) -> int:
    if sender < FIRST_SHARED:
        return 1
    keys, threshold, _ = (sender - FIRST_SHARED).to_bytes(3)
    return (5 + 32 * keys + 64 * threshold + 63) // 64


@dataclass(frozen=True)
class Population:
    seed: str
    accounts: int
    spenders: int
    balance: int

    @classmethod
    def from_json(cls, fields: dict) -> "Population":
        return cls(fields["seed"], fields["accounts"], fields["spenders"], int(fields["balance"]))

    def address(self, number: int) -> bytes:
        if number < self.spenders:
            return _key_pair(self.seed, number)[0]
        if number >= FIRST_SHARED:
            return sha256(b"kestrel/policy/v1", self._policy(number)[0])
        return _derive(b"address", self.seed, number)

    def key(self, number: int) -> bytes:
        """The account's key in the trie."""
        return sha256(self.address(number))

    def content(self, payment: Payment) -> bytes:
        """The transfer without its signature. The hash of that is its id."""
        sender, receiver, amount, nonce = payment
        return self.address(sender) + self.address(receiver) + u64(amount) + u64(nonce)

    def sign(self, chain_id: bytes, payment: Payment) -> bytes:
        """All 144 bytes of the transfer."""
        content, secret = self.content(payment), _key_pair(self.seed, payment[0])[1]
        return content + crypto_sign(frame(b"kestrel/transfer/v1" + chain_id, content), secret)[:64]

    def seal(self, chain_id: bytes, payments: list[Payment], last_height: int) -> list[bytes]:
        """All records of a bundle without a flaw."""
        sender, records = payments[0][0], []
        for left, payment in zip(reversed(range(len(payments))), payments):
            terms = (
                u64(last_height) + u64(FAR) + bytes(8) + bytes([0 if left else seals_of(sender)])
            )
            reference = reference_of(payment).encode().ljust(38, b"\0")
            records.append(self.content(payment) + terms + reference + b"\xff")
        digest = sha256(b"kestrel/bundle/v1", *records)
        message = frame(b"kestrel/bundle/v1" + chain_id, digest)
        authority, signers = b"", [sender]
        if sender >= FIRST_SHARED:
            policy, ordered = self._policy(sender)
            first, threshold = min(ordered), policy[0]
            signers = [it for it in ordered if it < first + threshold]
            authority = policy + sum(1 << ordered.index(it) for it in signers).to_bytes(2)
        for signer in signers:
            authority += crypto_sign(message, _key_pair(self.seed, signer)[1])[:64]
        return records + notes(digest, authority)

    def _policy(self, number: int) -> tuple[bytes, list[int]]:
        """That of a shared account, and its spenders in the order of their keys."""
        keys, threshold, first = (number - FIRST_SHARED).to_bytes(3)
        ordered = sorted(range(first, first + keys), key=self.address)
        return bytes([threshold]) + listed(list(map(self.address, ordered))), ordered


def _derive(kind: bytes, seed: str, number: int) -> bytes:
    return sha256(b"kestrel/testnet/", kind, b"/", u64(number), seed.encode())


@lru_cache(maxsize=2**18)
def _key_pair(seed: str, number: int) -> tuple[bytes, bytes]:
    return crypto_sign_seed_keypair(_derive(b"account", seed, number))
