"""A payment that is written down first, signed elsewhere, and sent once enough keys have signed."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from .errors import given, given_height, require
from .keys import AccountKey, address_bytes, holds
from .payment import Payment, checked_parts
from .records import Deadline, Part, Policy, Record, bundle_message, seal, with_terms
from .wire import Json, decimal, unhex


@dataclass(frozen=True)
class Proposal:
    """One bundle, with its signatures so far. However often it is sent, it is paid at most once."""

    chain_id: str
    sender: str
    # That of the sender, if it is a shared account.
    policy: Policy | None
    nonce: int
    parts: tuple[Part, ...]
    deadline: Deadline
    salt: bytes
    unused_at: int
    signatures: Mapping[bytes, bytes] = field(default_factory=dict)

    def __post_init__(self) -> None:
        is_own = not self.policy or self.policy.account == address_bytes(self.sender)
        require(is_own, "the policy is another account's")
        message = self.message
        for key, signature in self.signatures.items():
            keys = self.policy.keys if self.policy else [address_bytes(self.sender)]
            require(key in keys, f"{key.hex()} is no signer of this account")
            require(holds(key, message, signature), f"{key.hex()} has not signed this payment")

    @property
    def _transfers(self) -> list[Record]:
        terms = self.deadline, self.salt, self.policy.seals if self.policy else 1
        return with_terms(address_bytes(self.sender), self.nonce, checked_parts(self.parts), *terms)

    @property
    def message(self) -> bytes:
        """What each key signs, with plain Ed25519."""
        return bundle_message(unhex(self.chain_id, 32), self._transfers)

    @property
    def lacks(self) -> int:
        """How many more keys must sign."""
        return max(0, (self.policy.threshold if self.policy else 1) - len(self.signatures))

    def signed(self, key: AccountKey) -> "Proposal":
        """With one more signature. It needs no node."""
        return self.with_signatures({key.public: key.sign(self.message)})

    def with_signatures(self, more: Mapping[bytes, bytes]) -> "Proposal":
        """With those of a copy, or of a device, by their public keys."""
        return replace(self, signatures={**self.signatures, **more})

    def seal(self) -> Payment:
        """What `Client.send` takes."""
        require(not self.lacks, f"{self.lacks} more must sign")
        signed = self.signatures
        authority = self.policy.authority(signed) if self.policy else next(iter(signed.values()))
        return Payment(seal(self._transfers, authority), self.unused_at)

    def to_json(self) -> Json:
        """The file of `kestrel send --out`, `sign` and `submit`."""
        parts = [
            {"to": it.to, "amount": str(it.amount)}
            | ({"reference": it.reference} if it.reference else {})
            for it in checked_parts(self.parts)
        ]
        return {
            "chain_id": self.chain_id,
            "from": address_bytes(self.sender).hex(),
            **({"policy": self.policy.to_json()} if self.policy else {}),
            "nonce": str(self.nonce),
            "parts": parts,
            **{name: str(it) for name, it in self.deadline._asdict().items()},
            "salt": self.salt.hex(),
            "unused_at": self.unused_at,
            "signatures": {key.hex(): it.hex() for key, it in sorted(self.signatures.items())},
        }

    @classmethod
    def from_json(cls, it: Json) -> "Proposal":
        with given("not a proposal"):
            parts = (Part(p["to"], decimal(p["amount"]), p.get("reference")) for p in it["parts"])
            return cls(
                it["chain_id"],
                it["from"],
                Policy.from_json(it["policy"]) if it.get("policy") else None,
                decimal(it["nonce"]),
                tuple(parts),
                Deadline(decimal(it["last_height"]), decimal(it["last_second"])),
                unhex(it["salt"], 8),
                given_height(it["unused_at"]),
                {address_bytes(key): unhex(s, 64) for key, s in it["signatures"].items()},
            )
