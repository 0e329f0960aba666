"""A quorum's word on where the chain ended when a nonce was drawn. Only that shows recency."""

import secrets
import time

from .errors import check, not_yet
from .keys import holds
from .trust import Trust
from .validators import mesh_key, quorum
from .wire import Json, digest, frame, number, uint, unhex

# No node passes on more levels than this, or more nonces in one.
MAX_LEVELS, MAX_NONCES = 5, 4096


class Drawn:
    """A nonce that no poll can have been taken on before it was drawn."""

    def __init__(self) -> None:
        self._steady, self._wall = time.monotonic(), time.time()
        self.nonce = secrets.token_bytes(32)

    @property
    def age_s(self) -> float:
        """The steady clock may stop while the machine sleeps, and the other may be set."""
        return max(time.monotonic() - self._steady, abs(time.time() - self._wall))


def poll_height(poll: Json) -> int:
    """The least height for which all the attestations count."""
    return max((number(it["height"]) for it in poll["attestations"]), default=0)


def verify_poll(trust: Trust, poll: Json, nonce: bytes, height: int) -> None:
    """A quorum of the newest set, f + 1 of them not blank, knew of nothing final above `height`."""
    levels, signed = poll["levels"], nonce
    check(len(levels) <= MAX_LEVELS, "the poll is too large")
    for level in levels:
        check(len(level) <= MAX_NONCES, "the poll is too large")
        nonces = [unhex(it, 32) for it in level]
        check(signed in nonces, "the poll was not taken for this request")
        signed = digest(b"kestrel/poll/v1", *nonces)
    members = set(map(mesh_key, trust.newest["validators"]))
    by_key = {it["validator"]: it for it in poll["attestations"] if it["validator"] in members}
    counted = [it for it in by_key.values() if number(it["height"]) <= height]
    for it in counted:
        namespace = b"kestrel/blank-head/v1" if it["blank"] else b"kestrel/head/v1"
        message = frame(namespace, trust.chain + signed + uint(8, it["height"]))
        is_signed = holds(unhex(it["validator"], 32), message, unhex(it["signature"], 64))
        check(is_signed, "an attestation's signature does not hold")
    needed, not_blank = quorum(trust.newest), sum(not it["blank"] for it in counted)
    is_enough = len(counted) >= needed and not_blank > len(members) - needed
    # The handover to this set is a final block, whatever its members know.
    if not is_enough or height + 1 < trust.first_height:
        # That need be no lie: the set may have changed since the poll.
        raise not_yet("too few validators attest that this is the newest block")
