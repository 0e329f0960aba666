"""What an honest node's stream of payments may say."""

from functools import cache

from ..evidence import Evidence, who
from ..population import Payment, reference_of
from ..replay import Shape
from ..verdict import Verdict
from ..wire import sha256


def streams_miss_nothing(evidence: Evidence, verdict: Verdict) -> None:
    """A stream has every final block in turn, each with just its transfers of those accounts."""
    record, replay = evidence.record, evidence.replay
    watched = record.run["scenario"]["watch"].get("payments", 0)
    fees = evidence.chain.genesis.fees

    def details(shape: Shape, at: int, payment: Payment, is_bundled: bool) -> dict:
        fee = fees.transfer * (1 + shape.seals.get(at, 0)) + fees.account * (at in shape.made)
        shows_fee = shape.has_trailer or not fees.account or payment[0] == payment[1]
        reference = {"reference": reference_of(payment)} if is_bundled else {}
        return reference | ({"fee": str(fee)} if shows_fee else {})

    @cache
    def event_of(height: int, is_bare: bool) -> dict:
        """The rows of a node of 728ee5cb are bare: they have no place and no fee."""
        header = evidence.chain.headers[height]
        payments, shape, transfers = replay.blocks[height], replay.shapes[height], []
        places = shape.places(len(payments))
        bundled = {at + row for at, (rows, _) in shape.bundles.items() for row in range(rows)}
        for at, it in enumerate(payments):
            if min(it[:2]) < watched:
                more = {"place": places[at]} | details(shape, at, it, at in bundled)
                transfers.append(
                    _as_json(replay.population.content(it)) | ({} if is_bare else more)
                )
        said = {"height": height, "hash": header.digest.hex(), "timestamp": header.timestamp}
        return {**said, "transfers": transfers}

    due: dict[int, int] = {}
    for line in sorted(record["payments_asked"] + record["payments"], key=lambda line: line["t"]):
        node, reply, how = line["node"], line["reply"], None
        if "error" in reply:
            # No run is so long that a node drops a block, so `gone` is no true reason.
            if reply["error"]["code"] not in ("not_yet_available", "busy"):
                how = f"failed with {reply['error']['code']}"
        elif "from" in line:
            due[node] = line["from"]
        elif event := reply.get("ok"):
            height, expected = event["height"], due[node]
            due[node] = height + 1
            if height != expected:
                how = f"gave block {height} where {expected} was next"
            elif height <= replay.height:
                verdict.count("blocks streamed")
                verdict.count("payments streamed", len(event["transfers"]))
                if event != event_of(height, False) and event != event_of(height, True):
                    how = f"gave something else than the payments of block {height}"
            elif line["t"] < record.finish:
                how = f"gave a block {height} that is not final"
        if how and evidence.timeline.of(line).honest:
            verdict.breaks("payments", f"{who(line)}: its stream {how}")


def _as_json(content: bytes) -> dict:
    return {
        "id": sha256(content).hex(),
        "from": content[:32].hex(),
        "to": content[32:64].hex(),
        "amount": str(int.from_bytes(content[64:72])),
        "nonce": str(int.from_bytes(content[72:])),
    }
