"""Receipts, which lead from one record to its block's leaf in the state. No I/O."""

from dataclasses import dataclass

from .errors import check
from .header import Finality
from .records import MARK, SIZE, Fees, FinalTransfer, Record
from .trie import State
from .trust import Trust
from .wire import Json, Reader, decode, digest, listed, uint

FEES_KEY = digest(b"kestrel/fees/v1")


@dataclass(frozen=True)
class Claim:
    """A receipt without the proof of its block's leaf."""

    chain: bytes
    height: int
    timestamp: int
    count: int
    place: int
    bits: int
    page: list[bytes]
    path: list[bytes]
    encoded: bytes

    @classmethod
    def read(cls, it: Reader) -> "Claim":
        start = it.offset
        head = it.take(32), it.uint(8), it.uint(8), it.uint(2), it.uint(2), it.uint(1)
        page, path = it.items(8, lambda it: it.take(SIZE)), it.items(13, lambda it: it.take(32))
        return cls(*head, page, path, it.since(start))

    @classmethod
    def from_hex(cls, text: str) -> "Claim":
        return decode(bytes.fromhex(text), cls.read)

    @property
    def key(self) -> bytes:
        return digest(b"kestrel/block/v1", self.chain, uint(8, self.height))

    def verify(self, leaf: bytes | None, fees: Fees) -> FinalTransfer:
        """`leaf` is the proven value at `key`."""
        at, width, path = self.place // 8, (self.count + 7) // 8, iter(self.path)
        check(self.place < self.count and len(self.page) == min(8, self.count - 8 * at), "no place")
        node = digest(b"\0", uint(2, at), uint(1, self.bits), *self.page)
        while width > 1:
            if at ^ 1 < width:
                other = next(path, b"")
                node = digest(b"\1", other, node) if at & 1 else digest(b"\1", node, other)
            at, width = at // 2, (width + 1) // 2
        found = digest(uint(8, self.timestamp), uint(2, self.count), node)
        check(found == leaf and next(path, None) is None, "the receipt is not of a final block")
        record = Record(self.page[self.place % 8])
        check(record.sender != MARK, "the receipt is for no payment")
        fee = record.fee(fees, bool(self.bits >> self.place % 8 & 1))
        return FinalTransfer.of(record, self.height, self.place, self.timestamp, fee)


@dataclass(frozen=True)
class Receipt:
    """A proven payment, and the `file` that proves it, as `kestrel receipt` writes that."""

    payment: FinalTransfer
    # That of its block: this chain, or one that it continues.
    chain_id: str
    file: bytes


def receipt_file(claim: Claim, proof: Json) -> bytes:
    path, headers = bytes.fromhex(proof["path"]), [bytes.fromhex(it) for it in proof["headers"]]
    finality = listed(headers) + bytes.fromhex(proof["certificate"])
    return claim.encoded + finality + uint(2, len(path)) + path


def read_file(file: bytes) -> tuple[Claim, Finality, bytes]:
    return decode(file, lambda it: (Claim.read(it), Finality.read(it), it.take(it.uint(2))))


def verify_receipt(trust: Trust, file: bytes) -> Receipt:
    """Checks a receipt without any node. The newest set of `trust` must have signed its proof.

    That cannot know of a refounding that has lost the block, as `Client.renew` does.
    """
    claim, proof, path = read_file(file)
    header = trust.verify_final(proof)
    check(header.height >= trust.first_height, "its set has retired, so the receipt needs renewing")
    payment = claim.verify(State(header.state_root, path).get(claim.key), trust.fees)
    return Receipt(payment, claim.chain.hex(), file)
