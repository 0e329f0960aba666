"""What is final stays final, everywhere, and no valid transfer is turned away."""

from ..evidence import Evidence, who
from ..record import serials_of
from ..verdict import Verdict


def everyone_names_one_chain(evidence: Evidence, verdict: Verdict) -> None:
    """Whatever any node ever called final must be in the chain as it stands at the end."""
    headers = evidence.chain.headers
    beyond: dict = {}

    def compare(line: dict, height: int, **said: str) -> None:
        if height >= len(headers):
            # Nodes go on after the lab has fetched its last block.
            if line["t"] < evidence.record.finish:
                verdict.breaks("saved", f"{who(line)} called {height} final, and nobody has it")
            elif any(beyond.setdefault((height, name), it) != it for name, it in said.items()):
                verdict.breaks("saved", f"{who(line)} differed from an earlier word on {height}")
        elif any(getattr(headers[height], name).hex() != value for name, value in said.items()):
            verdict.breaks("saved", f"{who(line)} had another block as final at {height}")

    for event in evidence.honest("final"):
        compare(event, event["height"], digest=event["block"], state_root=event["state_root"])
    for line in evidence.honest("status"):
        if (status := line["status"])["height"] is not None:
            compare(line, status["height"], state_root=status["state_root"])
    for line in evidence.honest("history"):
        verdict.count("blocks read again")
        compare(line, line["height"], digest=line["hash"])
    # Such a block is final even if only a liar ever holds its certificate.
    for time, height, digest in evidence.finalized:
        if height < len(headers) and headers[height].digest != digest:
            verdict.breaks("saved", f"a quorum finalized another block {height} at {time:.2f} s")
    for line in evidence.record["failure"]:
        if "(reread)" in line["why"]:
            verdict.breaks("saved", f"the history could not be read again: {line['why']}")


def transfers_are_kept(evidence: Evidence, verdict: Verdict) -> None:
    """No valid transfer is refused for good, and each becomes final."""
    replay = evidence.replay
    for line in evidence.honest("submission"):
        serials, reply = serials_of(line), line["reply"]
        first_time = isinstance(line["serials"], dict)
        if "error" in reply and not reply["error"]["retryable"]:
            verdict.breaks("transfers", f"{who(line)} refused for good: {reply['error']['code']}")
        for rejected in reply.get("ok", {}).get("rejected", []):
            serial = serials[rejected["index"]]
            used = not first_time and rejected["code"] == "stale_nonce" and serial in replay.final
            if serial not in replay.flaws and not used:
                verdict.breaks("transfers", f"{who(line)} rejected valid transfer {serial}")
    lost = replay.sent.keys() - replay.flaws.keys() - replay.final.keys()
    if lost and not evidence.record["failure"]:
        verdict.breaks("transfers", f"{len(lost)} valid transfers never became final")
