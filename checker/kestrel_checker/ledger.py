"""Validators, headers and certificates, as docs/protocol.md gives them."""

from dataclasses import dataclass, replace
from functools import cache, cached_property

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import bls
from .wire import Invalid, Reader, frame, listed, require, sha256, short, u64, varint

ADD, REMOVE, MOVE = range(3)
MAX_TRANSFERS = 40_000


@dataclass(frozen=True, order=True)
class Validator:
    mesh_key: bytes
    vote_key: bytes
    mesh_address: bytes
    state_address: bytes

    @classmethod
    def from_json(cls, fields: dict) -> "Validator":
        keys = (bytes.fromhex(fields[key]) for key in ("mesh_key", "vote_key"))
        return cls(*keys, fields["mesh_address"].encode(), fields["state_address"].encode())

    def encode(self) -> bytes:
        return self.mesh_key + self.vote_key + short(self.mesh_address) + short(self.state_address)

    def check_possession(self, proof: bytes) -> None:
        message = frame(b"kestrel/possession/v1" + self.mesh_key, self.vote_key)
        holds = bls.holds([self.vote_key], message, proof, bls.POSSESSION)
        require(holds, "a proof of possession fails")


@dataclass(frozen=True)
class Change:
    serial: int
    base: bytes
    action: bytes
    approvals: list[tuple[int, bytes]]

    @classmethod
    def read(cls, reader: Reader) -> "Change":
        serial, base, start = reader.uint(8), reader.take(32), reader.at
        _read_action(reader)
        action = reader.since(start)
        approvals = [(reader.uint(1), reader.take(64)) for _ in range(reader.uint(2))]
        return cls(serial, base, action, approvals)

    def apply(self, members: dict[bytes, Validator]) -> None:
        kind, mesh_key, rest = _read_action(Reader(self.action))
        require((mesh_key in members) != (kind == ADD), "a change names the wrong validator")
        if kind == ADD:
            members[mesh_key] = Validator(mesh_key, *rest[:3])
            members[mesh_key].check_possession(rest[3])
        elif kind == REMOVE:
            del members[mesh_key]
        else:
            old = members[mesh_key]
            members[mesh_key] = replace(old, mesh_address=rest[0], state_address=rest[1])
        vote_keys = {member.vote_key for member in members.values()}
        require(4 <= len(vote_keys) == len(members) <= 1024, "a change leaves an impossible set")


def _read_action(reader: Reader) -> tuple[int, bytes, tuple]:
    kind, mesh_key = reader.uint(1), reader.take(32)
    require(kind <= MOVE, "an unknown action")
    if kind == ADD:
        return kind, mesh_key, (reader.take(96), reader.short(), reader.short(), reader.take(48))
    return kind, mesh_key, (reader.short(), reader.short()) if kind == MOVE else ()


@dataclass(frozen=True)
class ValidatorSet:
    first_epoch: int
    serial: int
    members: tuple[Validator, ...]

    @cached_property
    def digest(self) -> bytes:
        members = listed([member.encode() for member in self.members])
        return sha256(b"kestrel/set/v1", u64(self.first_epoch), u64(self.serial), members)

    @property
    def faulty(self) -> int:
        return (len(self.members) - 1) // 3

    @property
    def quorum(self) -> int:
        return len(self.members) - self.faulty

    @cached_property
    def vote_keys(self) -> frozenset[bytes]:
        return frozenset(member.vote_key for member in self.members)

    def leader(self, epoch: int, view: int) -> Validator:
        count = len(self.members)
        return self.members[_order_of_leaders(epoch, count)[(epoch + view) % count]]

    def after(self, changes: list[Change], epoch: int) -> "ValidatorSet":
        """The set that follows `epoch`, if these are all of that epoch's changes."""
        if not changes:
            return self
        members = {member.mesh_key: member for member in self.members}
        for place, change in enumerate(changes):
            require(change.serial == self.serial + place, "a change has the wrong serial")
            encoded = listed([member.encode() for member in sorted(members.values())])
            base = sha256(b"kestrel/membership/v1", encoded)
            require(change.base == base, "a change was approved for other validators")
            change.apply(members)
        return ValidatorSet(epoch + 1, self.serial + len(changes), tuple(sorted(members.values())))


@cache
def _order_of_leaders(epoch: int, count: int) -> list[int]:
    return sorted(range(count), key=lambda index: sha256(u64(epoch), index.to_bytes(4)))


class Header:
    def __init__(self, encoded: bytes) -> None:
        reader = Reader(encoded)
        self.height, self.parent, self.timestamp = reader.uint(8), reader.take(32), reader.uint(8)
        self.state_root, self.body, self.set = reader.take(32), reader.take(32), reader.take(32)
        self.epoch, self.view, self.leader = reader.uint(8), reader.uint(8), reader.take(32)
        self.parent_view, self.parent_commitment = reader.uint(8), reader.take(100)
        self.changes = [Change.read(reader) for _ in range(reader.uint(2))]
        reader.end()
        self.digest = sha256(b"kestrel/header/v1", encoded)


@dataclass(frozen=True)
class Proposal:
    """What a notarize or finalize vote signs."""

    epoch: int
    view: int
    parent_view: int
    commitment: bytes

    @classmethod
    def read(cls, reader: Reader) -> "Proposal":
        return cls(reader.varint(), reader.varint(), reader.varint(), reader.take(100))

    @property
    def block(self) -> bytes:
        return self.commitment[:32]

    def encode(self) -> bytes:
        return varint(self.epoch) + varint(self.view) + varint(self.parent_view) + self.commitment


class Certificate:
    def __init__(self, encoded: bytes) -> None:
        reader = Reader(encoded)
        self.proposal, self.size = Proposal.read(reader), reader.uint(8)
        bitmap = int.from_bytes(reader.take((self.size + 7) // 8), "little")
        require(bitmap >> self.size == 0, "the bitmap has spare bits set")
        self.signers = [index for index in range(self.size) if bitmap >> index & 1]
        self.signature = reader.take(48)
        reader.end()


def body_digest(transfers: list[bytes]) -> bytes:
    return sha256(b"kestrel/body/v1", *transfers)


@dataclass(frozen=True)
class Fees:
    """What a sender burns for each transfer, and besides if the transfer makes an account."""

    transfer: int = 0
    account: int = 0

    def encode(self) -> bytes:
        return b"" if self == Fees() else b"\1" + u64(self.transfer) + u64(self.account)


class Genesis:
    """The rules that differ from one chain to the next."""

    def __init__(self, fields: dict) -> None:
        self.state_root = bytes.fromhex(fields["state_root"])
        self.epoch_blocks = fields["epoch_blocks"]
        self.threshold = fields["governance"]["threshold"]
        self.governors = [bytes.fromhex(key) for key in fields["governance"]["keys"]]
        #: In the file's order, which is that of the nodes.
        self.validators = [Validator.from_json(each) for each in fields["validators"]]
        self.possessions = [bytes.fromhex(each["possession"]) for each in fields["validators"]]
        self.set = ValidatorSet(0, 0, tuple(sorted(self.validators)))
        self.fees = Fees(**{name: int(fee) for name, fee in fields.get("fees", {}).items()})
        candidates = [v.encode() + proof for v, proof in zip(self.validators, self.possessions)]
        self.chain_id = sha256(
            b"kestrel/genesis/v1" + self.state_root + u64(self.epoch_blocks),
            bytes([self.threshold]) + listed(self.governors) + listed(candidates),
            self.fees.encode(),
        )

    def header(self) -> Header:
        needed = self.set.faulty + 1
        shards = needed.to_bytes(2) + (len(self.validators) - needed).to_bytes(2)
        ledger = u64(0) + self.chain_id + u64(0) + self.state_root + body_digest([])
        context = bytes(16) + self.set.members[0].mesh_key + bytes(8 + 96) + shards
        return Header(ledger + self.set.digest + context + listed([]))

    def vote_message(self, step: str, subject: bytes) -> bytes:
        return frame(
            b"kestrel/consensus/v1" + self.chain_id + b"_" + step.upper().encode(), subject
        )

    def check_certifies(self, certificate: Certificate, header: Header, by: ValidatorSet) -> None:
        proposal, epoch = certificate.proposal, header.height // self.epoch_blocks
        require(proposal.block == header.digest, "the certificate is for another block")
        require(proposal.epoch == header.epoch == epoch, "the certificate is of another epoch")
        require(header.set == by.digest, "the header names another set")
        require(certificate.size == len(by.members), "the certificate is of another set")
        require(len(certificate.signers) >= by.quorum, "the certificate lacks a quorum")
        keys = [by.members[index].vote_key for index in certificate.signers]
        message = self.vote_message("finalize", proposal.encode())
        require(bls.holds(keys, message, certificate.signature), "the certificate is forged")

    def check_approved(self, change: Change) -> None:
        governors = [governor for governor, _ in change.approvals]
        enough = governors == sorted(set(governors)) and len(governors) >= self.threshold
        require(enough, "a change has too few approvals")
        subject = u64(change.serial) + change.base + change.action
        message = frame(b"kestrel/change/v2" + self.chain_id, subject)
        try:
            for governor, signature in change.approvals:
                VerifyKey(self.governors[governor]).verify(message, signature)
        except (BadSignatureError, IndexError) as error:
            raise Invalid("an approval is forged") from error
