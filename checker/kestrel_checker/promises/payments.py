"""What an honest node's stream of payments may say."""

from functools import cache

from ..evidence import Evidence, who
from ..population import Payment
from ..verdict import Verdict
from ..wire import sha256


def streams_miss_nothing(evidence: Evidence, verdict: Verdict) -> None:
    """A stream has every final block in turn, each with just its transfers of those accounts."""
    record, replay = evidence.record, evidence.replay
    watched = record.run["scenario"]["watch"].get("payments", 0)
    fees = evidence.chain.genesis.fees

    def row_of(place: int, payment: Payment, is_bare: bool) -> dict:
        row = _as_json(replay.population.content(payment))
        if is_bare:
            return row
        shows_fee = not fees.account or payment[0] == payment[1]
        return row | {"place": place} | ({"fee": str(fees.transfer)} if shows_fee else {})

    @cache
    def event_of(height: int, is_bare: bool) -> dict:
        """The rows of a node of 728ee5cb are bare: they have no place and no fee."""
        header = evidence.chain.headers[height]
        payments = enumerate(replay.blocks[height])
        transfers = [row_of(at, it, is_bare) for at, it in payments if min(it[:2]) < watched]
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
