"""The building blocks of every encoding (docs/protocol.md, "Conventions")."""

import hashlib


class Invalid(Exception):
    """Something that a node gave out breaks a rule of the protocol."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Invalid(otherwise)


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def u64(number: int) -> bytes:
    return number.to_bytes(8)


def varint(number: int) -> bytes:
    out = bytearray()
    while number > 0x7F:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    out.append(number)
    return bytes(out)


def listed(items: list[bytes]) -> bytes:
    return len(items).to_bytes(2) + b"".join(items)


def short(text: bytes) -> bytes:
    return bytes([len(text)]) + text


def frame(namespace: bytes, message: bytes) -> bytes:
    return short(namespace) + message


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        self.at += count
        require(self.at <= len(self.data), "bytes are missing")
        return self.data[self.at - count : self.at]

    def uint(self, width: int) -> int:
        return int.from_bytes(self.take(width))

    def short(self) -> bytes:
        return self.take(self.uint(1))

    def varint(self) -> int:
        start, number, more = self.at, 0, True
        while more:
            shift, byte = 7 * (self.at - start), self.uint(1)
            number, more = number | (byte & 0x7F) << shift, byte > 0x7F
        require(number < 2**64 and varint(number) == self.since(start), "a varint is malformed")
        return number

    def since(self, start: int) -> bytes:
        return self.data[start : self.at]

    def end(self) -> None:
        require(self.at == len(self.data), "bytes are left over")
