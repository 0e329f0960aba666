"""The accounts of a test network, which a record names by number (docs/record.md)."""

from dataclasses import dataclass
from functools import lru_cache

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from .wire import frame, sha256, u64

#: From, to, amount and nonce.
Payment = tuple[int, int, int, int]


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


def _derive(kind: bytes, seed: str, number: int) -> bytes:
    return sha256(b"kestrel/testnet/", kind, b"/", u64(number), seed.encode())


@lru_cache(maxsize=2**18)
def _key_pair(seed: str, number: int) -> tuple[bytes, bytes]:
    return crypto_sign_seed_keypair(_derive(b"account", seed, number))
