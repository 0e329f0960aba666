"""The valid transfers that each final block left out, although they had long been waiting."""

from collections.abc import Iterator
from itertools import accumulate
from math import inf

from .evidence import Evidence
from .record import serials_of

#: A transfer has so many blocks to reach a leader.
PATIENCE_BLOCKS = 5


def left_out(evidence: Evidence) -> list[int]:
    """By height. A transfer waits once it, and each earlier nonce that is not final, is offered."""
    replay, end = evidence.replay, evidence.replay.height + 1
    slow = dict(_slow(evidence, end))
    offered = _offered(evidence, slow) if slow else {}
    changes = [0] * (end + 1)
    unblocked: dict[int, float] = {}
    for serial in sorted(slow, key=lambda serial: replay.sent[serial][3]):
        sender, final = replay.sent[serial][0], slow[serial]
        ready = max(offered.get(serial, inf), unblocked.get(sender, 0))
        unblocked[sender] = min(ready, final)
        if ready + PATIENCE_BLOCKS + 1 < final:
            changes[int(ready) + PATIENCE_BLOCKS + 1] += 1
            changes[final] -= 1
    return list(accumulate(changes[:end]))


def _slow(evidence: Evidence, end: int) -> Iterator[tuple[int, int]]:
    """The serial and final height of each valid transfer that took longer than the patience."""
    replay = evidence.replay
    for batch in evidence.record["batch"]:
        latest = evidence.head_at(batch["t"]) + PATIENCE_BLOCKS
        for serial in range(batch["first"], batch["first"] + len(batch["transfers"])):
            if (final := replay.final.get(serial, end)) > latest and serial not in replay.flaws:
                yield serial, final


def _offered(evidence: Evidence, finals: dict[int, int]) -> dict[int, int]:
    """The height at which each was first accepted, or refused for a full mempool.

    Only an honest node counts, and only if it was not killed before the transfer was final.
    """
    kills = [line for line in evidence.record["step"] if line["step"]["do"] == "kill"]
    offered: dict[int, int] = {}
    unoffered = set(finals)
    for line in evidence.honest("submission"):
        reply = line["reply"]
        if "ok" not in reply and reply.get("error", {}).get("code") != "mempool_full":
            continue
        ends = (
            it["t"] for it in kills if it["ended"] > line["sent"] and line["node"] in it["nodes"]
        )
        killed = next(ends, None)
        lasts = inf if killed is None else evidence.head_at(killed)
        new = [it for it in unoffered.intersection(serials_of(line)) if finals[it] <= lasts]
        offered.update(dict.fromkeys(new, evidence.head_at(line["t"])))
        unoffered.difference_update(new)
    return offered
