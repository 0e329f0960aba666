"""Validators, headers and certificates, as docs/protocol.md gives them."""

from dataclasses import dataclass, replace
from functools import cache, cached_property

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import bls
from .wire import Invalid, Reader, frame, listed, require, sha256, short, u64, varint

ADD, REMOVE, MOVE, REPLACE, GOVERNORS, SWITCH, BLOCK_LIMIT = range(7)
#: That of a genesis that names none.
FIRST_BLOCK_LIMIT = 40_000
FIELD = 2**255 - 19
ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826


def is_anyones(key: bytes) -> bool:
    """Whether an Ed25519 key is a point of small order, for which anyone can sign."""
    y = int.from_bytes(key, "little") % 2**255 % FIELD
    return min(y, FIELD - y) in (0, 1, ORDER_8_Y)


@dataclass(frozen=True, order=True)
class Validator:
    mesh_key: bytes
    vote_key: bytes
    mesh_address: bytes
    state_address: bytes

    @classmethod
    def from_json(cls, fields: dict) -> "Validator":
        mesh, vote = (bytes.fromhex(fields[key]) for key in ("mesh_key", "vote_key"))
        return cls(mesh, vote, fields["mesh_address"].encode(), fields["state_address"].encode())

    def encode(self) -> bytes:
        return self.mesh_key + self.vote_key + short(self.mesh_address) + short(self.state_address)

    def check_possession(self, proof: bytes) -> None:
        message = frame(b"kestrel/possession/v1" + self.mesh_key, self.vote_key)
        holds = bls.holds([self.vote_key], message, proof, bls.POSSESSION)
        require(holds, "a proof of possession fails")


@dataclass(frozen=True)
class Governance:
    threshold: int
    keys: tuple[bytes, ...]

    def encode(self) -> bytes:
        return bytes([self.threshold]) + listed(list(self.keys))


@dataclass(frozen=True)
class Switch:
    """A protocol that is in force from an epoch on."""

    protocol: int
    epoch: int

    def encode(self) -> bytes:
        return self.protocol.to_bytes(4) + u64(self.epoch)

    def protocol_in(self, epoch: int) -> int:
        return self.protocol - (epoch < self.epoch)


@dataclass(frozen=True)
class Signers:
    """A bitmap over a validator set, and the sum of those validators' signatures."""

    size: int
    indices: list[int]
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> "Signers":
        size = reader.uint(8)
        bitmap = int.from_bytes(reader.take((size + 7) // 8), "little")
        require(bitmap >> size == 0, "the bitmap has spare bits set")
        return cls(size, [index for index in range(size) if bitmap >> index & 1], reader.take(48))

    def check(self, message: bytes, by: "ValidatorSet", what: str) -> None:
        require(self.size == len(by.members), f"{what} is of another set")
        require(len(self.indices) >= by.quorum, f"{what} lacks a quorum")
        keys = [by.members[index].vote_key for index in self.indices]
        require(bls.holds(keys, message, self.signature), f"{what} is forged")


@dataclass(frozen=True)
class Change:
    serial: int
    base: bytes
    action: bytes
    approvals: list[tuple[int, bytes]]
    ready: Signers | None

    @classmethod
    def read(cls, reader: Reader) -> "Change":
        serial, base, start = reader.uint(8), reader.take(32), reader.at
        kind, _ = _read_action(reader)
        action = reader.since(start)
        approvals = [(reader.uint(1), reader.take(64)) for _ in range(reader.uint(2))]
        ready = Signers.read(reader) if kind == SWITCH and reader.uint(1) else None
        return cls(serial, base, action, approvals, ready)

    def apply(self, before: "ValidatorSet", epoch: int) -> "ValidatorSet":
        """The set after this change, which a block of `epoch` brought."""
        require(self.serial == before.serial, "a change has the wrong serial")
        require(self.base == before.membership, "a change was approved for other validators")
        kind, parts = _read_action(Reader(self.action))
        members = {member.mesh_key: member for member in before.members}
        governance, switch, limit = before.governance, before.switch, before.later_limit
        if kind in (REMOVE, MOVE, REPLACE):
            require(parts[0] in members, "a change names the wrong validator")
            old = members.pop(parts[0])
        if kind == MOVE:
            members[old.mesh_key] = replace(old, mesh_address=parts[1], state_address=parts[2])
        elif kind in (ADD, REPLACE):
            new, proof = parts[-2:]
            keys = {key for it in before.members for key in (it.mesh_key, it.vote_key)}
            require(not keys & {new.mesh_key, new.vote_key}, "a change names the wrong validator")
            require(not is_anyones(new.mesh_key), "anyone can sign for a validator")
            new.check_possession(proof)
            members[new.mesh_key] = new
        elif kind == GOVERNORS:
            (governance,) = parts
            distinct = len(set(governance.keys))
            sound = 1 <= governance.threshold <= distinct == len(governance.keys) <= 16
            require(sound, "a change leaves impossible governors")
            require(not any(map(is_anyones, governance.keys)), "anyone can sign for a governor")
        elif kind == SWITCH:
            (switch,), in_force = parts, before.protocol_in(epoch)
            require(epoch < switch.epoch < 2**53, "a switch names an impossible epoch")
            if before.switch and switch.protocol == in_force != before.switch.protocol:
                switch = Switch(in_force, 0)
            else:
                require(switch.protocol == in_force + 1, "a switch is not to the next protocol")
        elif kind == BLOCK_LIMIT:
            (limit,) = parts
            require(limit > 0 and before.protocol_in(epoch) > 1, "an impossible limit on blocks")
        require(4 <= len(members) <= 1024, "a change leaves an impossible set")
        ordered = tuple(sorted(members.values()))
        amended = replace(before, governance=governance, switch=switch, later_limit=limit)
        return replace(amended, first_epoch=epoch + 1, serial=self.serial + 1, members=ordered)


def _read_action(reader: Reader) -> tuple[int, tuple]:
    def candidate() -> tuple[Validator, bytes]:
        keys = reader.take(32), reader.take(96)
        return Validator(*keys, reader.short(), reader.short()), reader.take(48)

    def governance() -> Governance:
        return Governance(reader.uint(1), tuple(reader.take(32) for _ in range(reader.uint(2))))

    readers = {
        ADD: candidate,
        REMOVE: lambda: (reader.take(32),),
        MOVE: lambda: (reader.take(32), reader.short(), reader.short()),
        REPLACE: lambda: (reader.take(32), *candidate()),
        GOVERNORS: lambda: (governance(),),
        SWITCH: lambda: (Switch(reader.uint(4), reader.uint(8)),),
        BLOCK_LIMIT: lambda: (reader.uint(2),),
    }
    kind = reader.uint(1)
    require(kind in readers, "an unknown action")
    return kind, readers[kind]()


@dataclass(frozen=True)
class ValidatorSet:
    first_epoch: int
    serial: int
    members: tuple[Validator, ...]
    #: None while they are those of genesis.
    governance: Governance | None = None
    switch: Switch | None = None
    #: Those of genesis. No digest covers them.
    first_protocol: int = 1
    first_limit: int = FIRST_BLOCK_LIMIT
    later_limit: int | None = None

    @cached_property
    def _contents(self) -> bytes:
        amendments = enumerate([self.governance, self.switch], start=1)
        tagged = [bytes([tag]) + part.encode() for tag, part in amendments if part]
        tagged += [b"\3" + self.later_limit.to_bytes(2)] if self.later_limit else []
        return listed([member.encode() for member in self.members]) + b"".join(tagged)

    @cached_property
    def digest(self) -> bytes:
        return sha256(b"kestrel/set/v1", u64(self.first_epoch), u64(self.serial), self._contents)

    @property
    def membership(self) -> bytes:
        return sha256(b"kestrel/membership/v1", self._contents)

    def protocol_in(self, epoch: int) -> int:
        return self.switch.protocol_in(epoch) if self.switch else self.first_protocol

    @property
    def block_limit(self) -> int:
        return self.later_limit or self.first_limit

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
        after = self
        for change in changes:
            after = change.apply(after, epoch)
        return after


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
        self.proposal, self.votes = Proposal.read(reader), Signers.read(reader)
        self.signers = self.votes.indices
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


def encode_continues(fields: dict) -> bytes:
    """The part of a chain id's input that names the earlier chains."""
    ancestors = [
        bytes.fromhex(each["chain_id"]) + u64(each["height"]) + bytes.fromhex(each["digest"])
        for each in fields["ancestors"]
    ]
    return b"\3" + listed(ancestors) + bytes.fromhex(fields["salt"])


class Genesis:
    """The rules that differ from one chain to the next."""

    def __init__(self, fields: dict) -> None:
        self.state_root = bytes.fromhex(fields["state_root"])
        self.epoch_blocks = fields["epoch_blocks"]
        keys = tuple(bytes.fromhex(key) for key in fields["governance"]["keys"])
        self.governance = Governance(fields["governance"]["threshold"], keys)
        #: In the file's order, which is that of the nodes.
        self.validators = [Validator.from_json(each) for each in fields["validators"]]
        self.possessions = [bytes.fromhex(each["possession"]) for each in fields["validators"]]
        members = tuple(sorted(self.validators))
        protocol, limit = fields.get("protocol", 1), fields.get("block_limit", FIRST_BLOCK_LIMIT)
        self.set = ValidatorSet(0, 0, members, first_protocol=protocol, first_limit=limit)
        self.fees = Fees(**{name: int(fee) for name, fee in fields.get("fees", {}).items()})
        trusting = fields.get("trusting")
        candidates = [v.encode() + proof for v, proof in zip(self.validators, self.possessions)]
        self.chain_id = sha256(
            b"kestrel/genesis/v1" + self.state_root + u64(self.epoch_blocks),
            self.governance.encode() + listed(candidates),
            self.fees.encode(),
            b"\2" + u64(trusting["period_s"]) + u64(trusting["since_ms"]) if trusting else b"",
            encode_continues(fields["continues"]) if "continues" in fields else b"",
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
        message = self.vote_message("finalize", proposal.encode())
        certificate.votes.check(message, by, "the certificate")

    def check_approved(self, change: Change, before: ValidatorSet) -> None:
        """`before` is the set that the changes before this one lead to."""
        in_office = before.governance or self.governance
        governors = [governor for governor, _ in change.approvals]
        enough = governors == sorted(set(governors)) and len(governors) >= in_office.threshold
        require(enough, "a change has too few approvals")
        subject = u64(change.serial) + change.base + change.action
        message = frame(b"kestrel/change/v2" + self.chain_id, subject)
        try:
            for governor, signature in change.approvals:
                VerifyKey(in_office.keys[governor]).verify(message, signature)
        except (BadSignatureError, IndexError) as error:
            raise Invalid("an approval is forged") from error
        if change.action[0] == SWITCH:
            if not change.ready:
                raise Invalid("a switch has nobody's word that they are ready")
            message = frame(b"kestrel/ready/v1" + self.chain_id, subject)
            change.ready.check(message, before, "the word that validators are ready")
