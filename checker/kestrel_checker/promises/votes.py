"""What an honest validator may sign."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from .. import bls
from ..evidence import CURRENT_S, SLACK_S, Evidence, who
from ..verdict import Verdict

#: Where in its data a validator keeps the blocks that it votes for (docs/record.md).
BLOCK_STORE = "chain/voted"
#: Blocks that can be under way beyond the newest that the lab knows to be final.
IN_FLIGHT = 3
#: How every wrong root that a misbehaving leader proposes begins (docs/record.md).
WRONG_ROOT_MARK = "bd" * 8


def signatures_hold(evidence: Evidence, verdict: Verdict) -> None:
    """An event must be of a real vote: by a member, for what it says, and rightly signed."""
    by_key = defaultdict(list)
    for vote in evidence.honest("vote"):
        verdict.count("votes")
        if not (signed := evidence.signed(vote)):
            continue
        key = evidence.vote_key(vote["node"], vote["t"])
        if key not in evidence.chain.set_of(vote["epoch"]).vote_keys:
            verdict.breaks("real-votes", f"{who(vote)} voted without being in the set")
        elif vote["step"] != "nullify" and not _is_as_announced(evidence, vote):
            verdict.breaks("real-votes", f"{who(vote)} signed another proposal than it announced")
        else:
            by_key[key].append((vote, signed))
    for key, votes in by_key.items():
        verdict.count("vote signatures", len(votes))
        if not bls.all_hold(key, [signed for _, signed in votes]):
            bad = next(vote for vote, signed in votes if not bls.holds([key], *signed))
            verdict.breaks("real-votes", f"{who(bad)} sent a vote whose signature fails")


def roots_are_computed(evidence: Evidence, verdict: Verdict) -> None:
    """The replay vouches for the final roots. This looks for votes that can only be guesses."""
    for vote in _for_blocks(evidence):
        header = evidence.chain.by_digest.get(bytes.fromhex(vote["block"]))
        if header is None:
            is_marked = vote["state_root"].startswith(WRONG_ROOT_MARK)
            if is_marked or _was_proposed_by_a_liar(evidence, vote["block"]):
                verdict.breaks("own-root", f"{who(vote)} voted for a liar's wrong root")
        elif (vote["height"], vote["state_root"]) != (header.height, header.state_root.hex()):
            verdict.breaks("own-root", f"{who(vote)} voted for a final block with another root")
        elif _has_no_state(evidence, vote) and _has_transfers(evidence, header.height):
            verdict.breaks("own-root", f"{who(vote)} voted though nobody can have sent it state")
    lies = {block for block in evidence.first_sight if _was_proposed_by_a_liar(evidence, block)}
    verdict.count("wrong roots proposed", len(lies))
    for sight in evidence.honest("proposal"):
        if sight["block"] in lies and evidence.is_incomplete(sight):
            is_starved = not evidence.timeline.at(sight["t"]).useful_peers(sight["node"])
            verdict.count("wrong roots shown to starved joiners", is_starved)


def blocks_are_synced_first(evidence: Evidence, verdict: Verdict) -> None:
    """A validator can vote for a block no sooner than a sync of it can have returned.

    No block is older than its newest transfer. That needs no node's clock and no slack, so it also
    dates a leader's own blocks, which are built before the time that they bear.
    """
    for vote in _for_blocks(evidence):
        disk = evidence.timeline.of(vote).disk
        if not disk or not BLOCK_STORE.startswith(disk["under"] or ""):
            continue
        header = evidence.chain.by_digest.get(bytes.fromhex(vote["block"]))
        born = evidence.replay.newest_due(header.height) if header else -inf
        is_new = born > disk["since"]
        if disk["stuck"] or disk["full"]:
            is_high = vote["height"] > evidence.head_at(disk["since"] + SLACK_S) + IN_FLIGHT
            is_early = is_new or is_high or _came_after(evidence, vote, disk["since"])
        else:
            is_early = is_new and vote["t"] < born + disk["sync_ms"] / 1000
            verdict.count("votes timed against a slow sync", is_new)
        if is_early:
            verdict.breaks("synced-first", f"{who(vote)} voted for a block that is not on its disk")


def no_vote_contradicts_another(evidence: Evidence, verdict: Verdict) -> None:
    """A key is held to all that it ever signed, whatever became of its disk."""
    signed: dict[tuple, dict[str, dict]] = defaultdict(lambda: defaultdict(dict))
    liars = set()
    for vote in evidence.record["vote"]:
        key = evidence.vote_key(vote["node"], vote["t"]) or vote["node"]
        round_ = vote["epoch"], vote["view"]
        signed[key, round_][vote["step"]].setdefault(vote.get("block"), vote)
        if not evidence.timeline.of(vote).honest:
            liars.add((key, round_))
    # A certificate shows votes whose events died with their node.
    for certificate in evidence.chain.certificates.values():
        proposal = certificate.proposal
        for signer in certificate.signers:
            key = evidence.chain.set_of(proposal.epoch).members[signer].vote_key
            votes = signed[key, (proposal.epoch, proposal.view)]
            votes["finalize"].setdefault(proposal.block.hex(), None)

    finalizers = Counter(round_ for (_, round_), steps in signed.items() if steps["finalize"])

    def is_excused(round_: tuple[int, int], finalize: dict | None, nullify: dict) -> bool:
        """The exception in docs/consensus.md: it lost its disk, and the view is past saving."""
        forgot = finalize and finalize["t"] < evidence.timeline.of(nullify).harmed
        return bool(forgot) and finalizers[round_] < evidence.chain.set_of(round_[0]).quorum

    for (key, round_), steps in signed.items():
        finalizes, nullify = list(steps["finalize"].values()), steps["nullify"].get(None)
        twice = len(steps["notarize"]) > 1 or len(finalizes) > 1
        both = nullify and finalizes and not is_excused(round_, finalizes[0], nullify)
        if (twice or both) and (key, round_) not in liars:
            cast = [vote for some in steps.values() for vote in some.values() if vote]
            last = max(cast, key=lambda vote: vote["t"])
            verdict.breaks("no-double-vote", f"{who(last)} contradicted itself in view {round_}")


def old_disks_catch_up(evidence: Evidence, verdict: Verdict) -> None:
    """A node back with an old or empty disk votes for nothing that was final before its start."""
    for vote in _for_blocks(evidence):
        condition = evidence.timeline.of(vote)
        past = evidence.head_at(condition.started - CURRENT_S - SLACK_S)
        if condition.data in ("blank", "old") and vote["height"] < past:
            verdict.breaks("catch-up", f"{who(vote)} voted for the old height {vote['height']}")


def _for_blocks(evidence: Evidence) -> Iterator[dict]:
    return (vote for vote in evidence.honest("vote") if vote["step"] != "nullify")


def _came_after(evidence: Evidence, vote: dict, time: float) -> bool:
    """Whether a block cannot have reached the voter before `time`, by the block's own timestamp."""
    header = evidence.chain.by_digest.get(bytes.fromhex(vote["block"]))
    # A timestamp is its own leader's clock, so only that leader's skew or lies can spoil it.
    conditions = evidence.leader_of(header, 5 * SLACK_S) if header else []
    if not header or not conditions or any(it.skew or it.byzantine for it in conditions):
        return False
    leader = evidence.chain.set_of(header.epoch).leader(header.epoch, header.view)
    is_own = leader.vote_key == evidence.vote_key(vote["node"], vote["t"])
    return header.timestamp / 1000 > evidence.record.wall_clock(time + (SLACK_S if is_own else 0.1))


def _is_as_announced(evidence: Evidence, vote: dict) -> bool:
    signed = evidence.proposal(vote)
    announced = vote["epoch"], vote["view"], vote["block"]
    return signed is not None and (signed.epoch, signed.view, signed.block.hex()) == announced


def _was_proposed_by_a_liar(evidence: Evidence, block: str) -> bool:
    if bytes.fromhex(block) in evidence.chain.by_digest:
        return False
    sight = evidence.first_sight[block]
    leader = evidence.chain.set_of(sight["epoch"]).leader(sight["epoch"], sight["view"])
    return any(
        "bad_root" in condition.modes
        and condition.always
        and evidence.vote_key(node, sight["t"]) == leader.vote_key
        for node, condition in enumerate(evidence.timeline.at(sight["t"]).nodes)
    )


def _has_transfers(evidence: Evidence, height: int) -> bool:
    """An empty block's root is its parent's, so it takes no state to compute."""
    return height <= evidence.replay.height and bool(evidence.replay.blocks[height])


def _has_no_state(evidence: Evidence, vote: dict) -> bool:
    condition = evidence.timeline.of(vote)
    periods = evidence.timeline.between(condition.started, vote["t"])
    return condition.data == "blank" and not any(p.useful_peers(vote["node"]) for p in periods)
