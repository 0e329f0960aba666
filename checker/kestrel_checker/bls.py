"""BLS12-381 signatures in G1, with keys in G2."""

import secrets
from functools import cache, lru_cache
from typing import Any

from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

VOTES = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def holds(keys: list[bytes], message: bytes, signature: bytes, dst: bytes = VOTES) -> bool:
    """Whether `signature` is the sum of all the keys' signatures of one message."""
    try:
        key = sum(map(_key, keys), G2Point.identity())
        return _pairs(_decode(G1Point, signature), _hash(message, dst), key)
    except ValueError:
        return False


def all_hold(key: bytes, signed: list[tuple[bytes, bytes]]) -> bool:
    """Checks one key's (message, signature) pairs at once, under random weights."""
    try:
        signatures = [_decode(G1Point, signature) for _, signature in signed]
    except ValueError:
        return False
    weights = [Scalar(secrets.randbits(63) + 1) for _ in signed]
    hashes = [_hash(message, VOTES) for message, _ in signed]
    total = G1Point.multiexp_unchecked
    return _pairs(total(signatures, weights), total(hashes, weights), _key(key))


def _pairs(signature: G1Point, hashed: G1Point, key: G2Point) -> bool:
    return GT.pairing_check([signature, -hashed], [G2Point(), key])


def _decode(group: Any, encoded: bytes) -> Any:
    point = group.from_compressed_bytes(encoded)  # This checks the subgroup.
    if point == group.identity():
        raise ValueError("the point at infinity")
    return point


@cache
def _key(encoded: bytes) -> G2Point:
    return _decode(G2Point, encoded)


@lru_cache(maxsize=2**16)
def _hash(message: bytes, dst: bytes) -> G1Point:
    return G1Point.hash_to_curve(message, dst)
