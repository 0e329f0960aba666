"""Addresses and keys. People get Bech32m behind `kes`, and the API answers in bare hex."""

import re
import secrets
from hashlib import sha512

from bech32m import codecs
from ed25519_zebra import ed_verify
from nacl import bindings as sodium

from .errors import InputError, given, require
from .wire import digest, unhex

PREFIX = "kes"
# Each way to write a point of small order, without its sign bit.
SMALL_ORDER = {
    bytes.fromhex(it)
    for it in (
        "00" * 32,
        "01" + "00" * 31,
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        *(first + "ff" * 30 + "7f" for first in ("ec", "ed", "ee")),
    )
}


def format_address(address: str) -> str:
    """The form to show to people."""
    words = bytes(codecs.convertbits(address_bytes(address), 8, 5))
    return str(codecs.bech32_encode(PREFIX, words, codecs.Encoding.BECH32M))


def parse_address(typed: str) -> str:
    """Reads what a person typed, to hex. It raises unless that has a checksum that holds."""
    try:
        prefix, words, kind = codecs.bech32_decode(typed)
        data = bytes(codecs.convertbits(words, 5, 8, False))
        if (prefix, kind, len(data)) == (PREFIX, codecs.Encoding.BECH32M, 32):
            return data.hex()
    except (codecs.DecodeError, TypeError, AttributeError):
        pass
    raise InputError(f"{typed!r} is not an address with a checksum that holds")


def address_bytes(address: str) -> bytes:
    """Reads either form. Bare hex is for programs: any mistake in it is another address."""
    is_hex = isinstance(address, str) and re.fullmatch("[0-9a-fA-F]{64}", address)
    return bytes.fromhex(address if is_hex else parse_address(address))


def is_anyones(key: bytes) -> bool:
    """Whether anyone can sign for it, as for that of all zeros."""
    return key[:31] + bytes([key[31] & 0x7F]) in SMALL_ORDER


def holds(key: bytes, message: bytes, signature: bytes) -> bool:
    """By ZIP 215, as on the chain."""
    return len(signature) == 64 and bool(ed_verify(signature, message, key))


class AccountKey:
    """An account's secret: the 32 bytes of a key file, or their hex. No log shows it."""

    def __init__(self, secret: bytes | str) -> None:
        with given("a key"):
            seed = unhex(secret.strip(), 32) if isinstance(secret, str) else secret
        require(isinstance(seed, bytes) and len(seed) == 32, "a key has 32 bytes")
        self.public, self._pair = sodium.crypto_sign_seed_keypair(seed)
        self._prefix = sha512(seed).digest()[32:]
        clamped = sodium.crypto_sign_ed25519_sk_to_curve25519(self._pair)
        self._scalar = sodium.crypto_core_ed25519_scalar_reduce(clamped + bytes(32))

    @classmethod
    def generate(cls) -> "AccountKey":
        """Save its secret before anyone is told its address."""
        return cls(secrets.token_bytes(32))

    @property
    def address(self) -> str:
        """With a checksum."""
        return format_address(self.public.hex())

    def export_secret(self) -> str:
        return self._pair[:32].hex()

    def sign(self, message: bytes) -> bytes:
        return sodium.crypto_sign(message, self._pair)[:64]

    def sign_hedged(self, message: bytes, hedge: bytes) -> bytes:
        """RFC 8032's signature, with `hedge` added to the secret from which it derives its nonce.

        Verifiers see no difference, and a weak hedge cannot reveal the key. libsodium has no call
        for that, so this takes its steps one by one.
        """
        reduce = sodium.crypto_core_ed25519_scalar_reduce
        r = reduce(sha512(digest(b"kestrel/hedge/v1", self._prefix, hedge) + message).digest())
        commitment = sodium.crypto_scalarmult_ed25519_base_noclamp(r)
        challenge = reduce(sha512(commitment + self.public + message).digest())
        product = sodium.crypto_core_ed25519_scalar_mul(challenge, self._scalar)
        return commitment + sodium.crypto_core_ed25519_scalar_add(r, product)
