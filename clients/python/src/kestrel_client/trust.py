"""What is final, judged from genesis or a checkpoint. No I/O: the caller brings the handovers."""

import copy
import time
from dataclasses import dataclass
from functools import lru_cache

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .errors import InputError, UnknownSetError, check, given, require
from .header import Finality, Header
from .validators import fees_of, first_set, next_set, quorum, set_digest
from .wire import U64_MAX, Json, frame

VOTE_DST = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
# No true block is dated further ahead than this.
MAX_AHEAD_MS = 3_600_000


def now_ms() -> int:
    return time.time_ns() // 1_000_000


@dataclass
class Term:
    """A validator set, and when it was last known to be in office."""

    members: Json
    digest: bytes
    in_office_ms: int


class Trust:
    """From a parsed `genesis.json`, and what `kestrel validator checkpoint` prints, if any."""

    def __init__(self, genesis: Json, checkpoint: Json = None) -> None:
        with given("the genesis or the checkpoint"):
            self.genesis, checkpoint = copy.deepcopy((genesis, checkpoint))
            members, self.chain = first_set(self.genesis), bytes.fromhex(genesis["chain_id"])
            self.fees, self.epoch_blocks = fees_of(genesis), int(genesis["epoch_blocks"])
            self.ancestors: list[Json] = self.genesis.get("continues", {}).get("ancestors", [])
            self._trusting = self.genesis.get("trusting")
            since = self._trusting["since_ms"] if self._trusting else 0
            if checkpoint is not None:
                require(checkpoint["chain_id"] == self.chain.hex(), "another chain's checkpoint")
                members, since = checkpoint["set"], max(since, checkpoint.get("in_office_ms", 0))
            # Newest first.
            self._terms = [Term(members, set_digest(members), since)]
        self._accepted_ms: int | None = None
        # The highest header with changes that the newest set has signed. It signs no later epoch.
        self._announced: Finality | None = None

    def accept_expired(self) -> None:
        """Believes every set for a period from now, however old it is."""
        self._accepted_ms = now_ms()

    @property
    def newest(self) -> Json:
        return self._terms[0].members

    @property
    def first_height(self) -> int:
        """The first height that the newest set signs."""
        return int(self.newest["first_epoch"]) * self.epoch_blocks

    def checkpoint_at(self, height: int = U64_MAX) -> Json:
        """The newest known set from which the block at `height` and all later ones verify."""
        term = self._term_of(height) or self._terms[-1]
        dated = {"in_office_ms": term.in_office_ms} if self._trusting else {}
        return {"chain_id": self.chain.hex(), "set": copy.deepcopy(term.members), **dated}

    def _term_of(self, height: int) -> Term | None:
        epoch = height // self.epoch_blocks
        return next((it for it in self._terms if it.members["first_epoch"] <= epoch), None)

    def has_bundles(self, height: int) -> bool:
        """Whether the block at this height is known to be of protocol 3 or later."""
        switch = (self._term_of(height) or self._terms[-1]).members.get("switch")
        if self.genesis.get("protocol", 1) >= 3 or not switch:
            return bool(self.genesis.get("protocol", 1) >= 3)
        return bool(switch["protocol"] - (height // self.epoch_blocks < switch["epoch"]) >= 3)

    def _is_recent(self, term: Term) -> bool:
        if not self._trusting:
            return True
        now, period = now_ms(), 1000 * int(self._trusting["period_s"])
        if self._accepted_ms is not None and abs(now - self._accepted_ms) <= period:
            return True
        # A date in the future would put off the expiry.
        ahead = term.in_office_ms - max(now, int(self._trusting["since_ms"]))
        return now - term.in_office_ms <= period and ahead <= period + MAX_AHEAD_MS

    def check_age(self) -> None:
        if not self._is_recent(self._terms[0]):
            raise InputError(
                "the genesis or checkpoint is older than the chain's trusting period. Get a newer "
                "checkpoint from a node that you trust, with `kestrel validator checkpoint`",
                "expired",
            )

    def can_verify(self, height: int) -> bool:
        """False for a block from before the checkpoint, or of a set that retired too long ago."""
        term = self._term_of(height)
        return term is not None and self._is_recent(term)

    def advance(self, handover: Finality) -> None:
        """Moves on to the next set, if the newest one signed this handover."""
        header, last = handover.headers[0], self._terms[0]
        check(len(handover.headers) == 1, "a handover has a certificate of its own")
        check(header.height >= self.first_height, "a handover is older than the newest set")
        check((header.height + 1) % self.epoch_blocks == 0, "a handover is mid-epoch")
        check(header.changes, "a handover has no changes")
        self._certify(handover)
        members = next_set(last.members, header.changes, header.epoch + 1)
        self._terms.insert(0, Term(members, set_digest(members), last.in_office_ms))
        self._announced = None

    def take_announced_handover(self) -> None:
        """Moves on to the next set, if the newest one's last block has been verified."""
        if self._announced and (self._announced.headers[0].height + 1) % self.epoch_blocks == 0:
            self.advance(self._announced)

    def verify_final(self, proof: Finality) -> Header:
        """The proof's first header, on the word of the set of its height, retired or not."""
        last = proof.headers[-1]
        # The newest set signs nothing in place of the changes that it has announced, or after them.
        known = self._announced.headers[0] if self._announced else None
        if known and last.height >= known.height and last.digest != known.digest:
            self.take_announced_handover()
        if known and self._announced and last.height // self.epoch_blocks > known.epoch:
            raise UnknownSetError("the validator set has changed, and its successor is unknown")
        self._certify(proof)
        if last.changes and last.height >= max(known.height if known else 0, self.first_height):
            self._announced = Finality([last], proof.certificate)
        return proof.headers[0]

    def _certify(self, proof: Finality) -> None:
        self.check_age()
        for parent, child in zip(proof.headers, proof.headers[1:]):
            follows = (child.parent, child.height) == (parent.digest, parent.height + 1)
            check(follows, "the headers are not a chain")
        header, it = proof.headers[-1], proof.certificate
        check(it.block == header.digest, "the certificate is for another block")
        check(header.epoch == it.epoch == header.height // self.epoch_blocks, "the epochs differ")
        check(self._term_of(header.height), "the block is older than the checkpoint")
        term = self._term_of(header.height) or self._terms[0]
        check(self._is_recent(term), "its set retired longer ago than the trusting period")
        if header.set != term.digest:
            check(all(header.set != old.digest for old in self._terms), "a retired set signed it")
            raise UnknownSetError("an unknown validator set signed it")
        members = term.members["validators"]
        check(it.size == len(members), "the certificate is of another set's size")
        keys = tuple(one["vote_key"] for at, one in enumerate(members) if it.signers >> at & 1)
        check(len(keys) >= quorum(term.members), "the certificate is short of a quorum")
        message = frame(b"kestrel/consensus/v1" + self.chain + b"_FINALIZE", it.proposal)
        check(votes_hold(keys, message, it.signature), "the certificate's signature does not hold")
        # A retired set could have put any time there.
        if term is self._terms[0]:
            dated = min(header.timestamp, now_ms() + MAX_AHEAD_MS)
            term.in_office_ms = max(term.in_office_ms, dated)


@lru_cache(maxsize=4096)
def vote_key(text: str) -> G2Point:
    return G2Point.from_compressed_bytes(bytes.fromhex(text))


# One certificate serves many answers.
@lru_cache(maxsize=256)
def votes_hold(keys: tuple[str, ...], message: bytes, signature: bytes) -> bool:
    try:
        point = G1Point.from_compressed_bytes(signature)
        key = sum(map(vote_key, keys), G2Point.identity())
    except ValueError:
        return False  # not a point of the subgroup
    if point == G1Point.identity() or key == G2Point.identity():
        return False
    return GT.pairing_check([point, -G1Point.hash_to_curve(message, VOTE_DST)], [G2Point(), key])
