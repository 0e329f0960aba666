"""Proofs of the state trie. Nothing is read from a fragment before it has hashed to a root."""

from hashlib import sha256
from typing import TypeAlias

from .errors import VerificationError, check
from .wire import Reader, decode

EMPTY, LEAF, STUB, BRANCH = range(4)
EMPTY_HASH = bytes(32)
# The path to one key, and what each further key may add. Nobody can find keys that need more.
MAX_NODES, NODES_A_KEY = 2 * 256 + 1, 200
KINDS = [bytes(byte >> shift & 3 for shift in (6, 4, 2, 0)) for byte in range(256)]

# A branch's children, or the kind of any other node.
Node: TypeAlias = "tuple[Node, Node] | int"


class State:
    """The part of the state under `root` that a fragment shows, for at most so many keys."""

    def __init__(self, root: bytes, fragment: bytes, keys: int = 1) -> None:
        self._leaves: dict[bytes, bytes] = {}
        most = MAX_NODES + NODES_A_KEY * (keys - 1)
        self._top, found = decode(fragment, lambda reader: self._read(reader, most))
        check(found == root, "the path does not lead to the state root")

    def get(self, key: bytes) -> bytes | None:
        """The value, or None if it is proven absent. It raises if neither is proven."""
        if key in self._leaves:
            return self._leaves[key]
        node, bits, shift = self._top, int.from_bytes(key, "big"), 255
        while isinstance(node, tuple):
            node, shift = node[bits >> shift & 1], shift - 1
        check(node != STUB, "the path ends in a stub, which proves nothing")
        return None

    def _read(self, reader: Reader, most: int) -> tuple[Node, bytes]:
        kinds, take = iter(read_shape(reader, most)), reader.take

        # The weight counts the leaves below, and a stub as two: a branch needs at least two.
        def read(depth: int, position: int) -> tuple[Node, bytes, int]:
            kind = next(kinds)
            if kind == BRANCH:
                left, one, weight = read(depth + 1, 2 * position) if depth < 256 else too_deep()
                right, other, more = read(depth + 1, 2 * position + 1)
                if weight + more < 2:
                    raise VerificationError("a branch has fewer than two leaves")
                return (left, right), sha256(b"\1" + one + other).digest(), 2
            if kind == STUB:
                found = take(32)
                check(found != EMPTY_HASH, "a stub stands for nothing")
                return STUB, found, 2
            if kind == EMPTY:
                return EMPTY, EMPTY_HASH, 0
            key = (position >> depth % 8).to_bytes(depth // 8, "big") + take(32 - depth // 8)
            check(int.from_bytes(key, "big") >> 256 - depth == position, "a leaf is misplaced")
            value = self._leaves[key] = take(take(1)[0])
            check(len(value) <= 32, "a value is too long")
            return LEAF, sha256(b"\0" + key + value).digest(), 1

        return read(0, 0)[:2]


def too_deep() -> tuple[Node, bytes, int]:
    raise VerificationError("a branch is too deep")


def read_shape(reader: Reader, most: int) -> bytearray:
    kinds, still_open = bytearray(), 1
    while still_open:
        for kind in KINDS[reader.take(1)[0]]:
            if still_open:
                kinds.append(kind)
                still_open += 1 if kind == BRANCH else -1
            else:
                check(kind == 0, "the shape's padding is not zero")
        check(len(kinds) <= most, "the fragment has too many nodes")
    return kinds


def holding(value: bytes | None) -> tuple[int, int]:
    """The balance and the nonce in an account's value."""
    return (0, 0) if value is None else decode(value, lambda it: (it.varint(), it.varint()))
