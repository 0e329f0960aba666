"""The conventions of docs/protocol.md. Every value has one encoding, and any other is refused."""

import re
from collections.abc import Callable, Sequence
from hashlib import sha256
from typing import Any, TypeVar

from .errors import check

T = TypeVar("T")
# Parsed JSON, whose shape is not known yet.
Json = Any
U64_MAX = 2**64 - 1


def digest(*parts: bytes) -> bytes:
    return sha256(b"".join(parts)).digest()


def uint(length: int, value: int) -> bytes:
    """A big-endian number. One that does not fit raises, and never wraps."""
    return int.to_bytes(value, length, "big")


def listed(items: Sequence[bytes]) -> bytes:
    return uint(2, len(items)) + b"".join(items)


def frame(namespace: bytes, message: bytes) -> bytes:
    return uint(1, len(namespace)) + namespace + message


def unhex(text: str, length: int) -> bytes:
    data = bytes.fromhex(text)
    check(len(data) == length and len(text) == 2 * length, f"expected {length} bytes")
    return data


def decimal(digits: str) -> int:
    check(re.fullmatch("[0-9]{1,20}", digits) and int(digits) <= U64_MAX, "not a u64")
    return int(digits)


def number(value: Json) -> int:
    """A height, a time or a count in a node's answer."""
    check(type(value) is int and 0 <= value < 1 << 53, "not a number")
    return int(value)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def take(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        check(self.offset <= len(self.data), "bytes are missing")
        return self.data[start : self.offset]

    def since(self, start: int) -> bytes:
        return self.data[start : self.offset]

    def uint(self, length: int) -> int:
        return int.from_bytes(self.take(length), "big")

    def varint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.take(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                break
        check(byte < 0x80 and value <= U64_MAX, "a varint is too large")
        check(byte or not shift, "a varint is not in its shortest form")
        return value

    def items(self, limit: int, read: Callable[["Reader"], T]) -> list[T]:
        length = self.uint(2)
        check(length <= limit, "a list is too long")
        return [read(self) for _ in range(length)]


def decode(data: bytes, read: Callable[[Reader], T]) -> T:
    """Reads one value, which must take up all of the bytes."""
    reader = Reader(data)
    value = read(reader)
    check(reader.offset == len(data), "bytes are left over")
    return value
