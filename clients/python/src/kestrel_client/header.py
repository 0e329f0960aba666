"""Headers and certificates, decoded. Only `Trust` says whether they are true."""

from dataclasses import dataclass

from .errors import check
from .validators import read_change
from .wire import Json, Reader, decode, digest

MAX_HEADERS = 1024


@dataclass(frozen=True)
class Header:
    height: int
    parent: bytes
    # The proposer's clock, in milliseconds since 1970.
    timestamp: int
    state_root: bytes
    body: bytes
    set: bytes
    epoch: int
    changes: list[tuple[str, Json]]
    digest: bytes

    @classmethod
    def read(cls, it: Reader) -> "Header":
        start = it.offset
        first = it.uint(8), it.take(32), it.uint(8), it.take(32), it.take(32), it.take(32)
        epoch = it.uint(8)
        it.take(8 + 32 + 8 + 100)  # the view, the leader, and the parent's view and commitment
        changes = it.items(32, read_change)
        return cls(*first, epoch, changes, digest(b"kestrel/header/v1", it.since(start)))

    @classmethod
    def from_hex(cls, text: str) -> "Header":
        return decode(bytes.fromhex(text), cls.read)


@dataclass(frozen=True)
class Certificate:
    epoch: int
    # The digest of the header that was voted for.
    block: bytes
    # The bytes that were signed, before framing.
    proposal: bytes
    # The size of the set, and a bit for each of its validators that signed.
    size: int
    signers: int
    signature: bytes

    @classmethod
    def read(cls, it: Reader) -> "Certificate":
        start = it.offset
        epoch, _view, _parent_view = it.varint(), it.varint(), it.varint()
        block, proposal, size = it.take(100)[:32], it.since(start), it.uint(8)
        check(size <= 1024, "a certificate names too many validators")
        signers = int.from_bytes(it.take((size + 7) // 8), "little")
        check(signers >> size == 0, "a certificate's spare bits are not zero")
        return cls(epoch, block, proposal, size, signers, it.take(48))


@dataclass(frozen=True)
class Finality:
    """The first header is final, since its descendants lead to the one that is certified."""

    headers: list[Header]
    certificate: Certificate

    @classmethod
    def read(cls, it: Reader) -> "Finality":
        headers = it.items(MAX_HEADERS, Header.read)
        check(headers, "a proof has no header")
        return cls(headers, Certificate.read(it))

    @classmethod
    def from_hex(cls, headers: list[str], certificate: str) -> "Finality":
        check(0 < len(headers) <= MAX_HEADERS, "not a list of headers")
        decoded = decode(bytes.fromhex(certificate), Certificate.read)
        return cls([Header.from_hex(it) for it in headers], decoded)
