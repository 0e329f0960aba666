"""The records that end a body of protocol 3, and its two leaves (docs/protocol.md)."""

from collections.abc import Collection

from .wire import sha256, u64

MARK = b"kestrel/note/v1".ljust(32, b"\0")
FEES_KEY = sha256(b"kestrel/fees/v1")


def notes(tag: bytes, data: bytes) -> list[bytes]:
    parts = (data[at : at + 64].ljust(64, b"\0") for at in range(0, len(data), 64))
    return [MARK + tag + u64(0) + u64(number) + part for number, part in enumerate(parts)]


def bits_of(records: int, made: Collection[int]) -> bytes:
    """For so many records, of which those at the places `made` made an account."""
    bits = bytearray((records + 7) // 8)
    for place in made:
        bits[place // 8] |= 1 << place % 8
    return bytes(bits)


def trailer(height: int, timestamp: int, bits: bytes) -> list[bytes]:
    return notes(sha256(b"kestrel/trailer/v1", u64(height)), u64(timestamp) + bits)


def block_key(chain_id: bytes, height: int) -> bytes:
    return sha256(b"kestrel/block/v1", chain_id, u64(height))


def block_value(records: list[bytes], timestamp: int, bits: bytes) -> bytes:
    level = [
        sha256(b"\0", page.to_bytes(2), bytes([byte]), *records[8 * page : 8 * page + 8])
        for page, byte in enumerate(bits)
    ]
    while len(level) > 1:
        pairs = (level[at : at + 2] for at in range(0, len(level), 2))
        level = [sha256(b"\1", *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return sha256(u64(timestamp), len(records).to_bytes(2), level[0])
