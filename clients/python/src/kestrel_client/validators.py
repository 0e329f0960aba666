"""Validator sets, their changes and the genesis. They stay the API's JSON, and so can be saved."""

from .errors import VerificationError, check
from .records import Fees
from .wire import Json, Reader, decimal, digest, listed, uint, unhex

FIELDS = ("mesh_key", "vote_key", "mesh_address", "state_address")


def quorum(members: Json) -> int:
    size = len(members["validators"])
    return size - (size - 1) // 3


def encode_governance(it: Json) -> bytes:
    return uint(1, it["threshold"]) + listed([unhex(key, 32) for key in it["keys"]])


def encode_validator(it: Json) -> bytes:
    endpoints = (it[name].encode() for name in FIELDS[2:])
    keys = unhex(it["mesh_key"], 32) + unhex(it["vote_key"], 96)
    return keys + b"".join(uint(1, len(text)) + text for text in endpoints)


def set_digest(it: Json) -> bytes:
    parts = [uint(8, it["first_epoch"]), uint(8, it["serial"])]
    parts.append(listed([encode_validator(member) for member in it["validators"]]))
    if governance := it.get("governance"):
        parts += [b"\1", encode_governance(governance)]
    if switch := it.get("switch"):
        parts += [b"\2", uint(4, switch["protocol"]), uint(8, switch["epoch"])]
    if limit := it.get("block_limit"):
        parts += [b"\3", uint(2, limit)]
    return digest(b"kestrel/set/v1", *parts)


def fees_of(genesis: Json) -> Fees:
    return Fees(*(decimal(genesis.get("fees", {}).get(name, "0")) for name in Fees._fields))


def first_set(genesis: Json) -> Json:
    """It raises unless the file's contents give its chain id."""
    members, fees = genesis["validators"], fees_of(genesis)
    parts = [unhex(genesis["state_root"], 32), uint(8, genesis["epoch_blocks"])]
    parts.append(encode_governance(genesis["governance"]))
    parts.append(listed([encode_validator(it) + unhex(it["possession"], 48) for it in members]))
    if any(fees):
        parts += [b"\1", uint(8, fees.transfer), uint(8, fees.account)]
    if trusting := genesis.get("trusting"):
        parts += [b"\2", uint(8, trusting["period_s"]), uint(8, trusting["since_ms"])]
    if continues := genesis.get("continues"):
        ancestors = [
            unhex(it["chain_id"], 32) + uint(8, it["height"]) + unhex(it["digest"], 32)
            for it in continues["ancestors"]
        ]
        parts += [b"\3", listed(ancestors), unhex(continues["salt"], 32)]
    is_own = digest(b"kestrel/genesis/v1", *parts).hex() == genesis["chain_id"]
    check(is_own, "the genesis file does not match its chain id")
    validators = ({name: it[name] for name in FIELDS} for it in members)
    return {"first_epoch": 0, "serial": 0, "validators": sorted(validators, key=mesh_key)}


def mesh_key(member: Json) -> str:
    return str(member["mesh_key"])


def next_set(before: Json, changes: list[tuple[str, Json]], first_epoch: int) -> Json:
    """The set after an epoch's changes, for which a quorum has vouched."""
    members = {mesh_key(it): it for it in before["validators"]}
    after = {**before, "first_epoch": first_epoch, "serial": before["serial"] + len(changes)}
    for kind, it in changes:
        if kind == "add":
            check(mesh_key(it) not in members, "a change adds a validator twice")
            members[mesh_key(it)] = it
        elif kind == "remove":
            check(members.pop(it, None), "a change removes a stranger")
        elif kind == "replace":
            check(members.pop(it[0], None), "a change replaces a stranger")
            members[mesh_key(it[1])] = it[1]
        elif kind == "move":
            check(mesh_key(it) in members, "a change moves a stranger")
            members[mesh_key(it)] = members[mesh_key(it)] | it
        elif kind == "switch":
            # Naming the protocol in force calls off the switch that was to come.
            last = after.get("switch", {"protocol": 1, "epoch": 0})
            in_force = last["protocol"] - (first_epoch <= last["epoch"])
            after[kind] = it if it["protocol"] > in_force else {"protocol": in_force, "epoch": 0}
        else:
            after[kind] = it
    return after | {"validators": sorted(members.values(), key=mesh_key)}


def read_change(reader: Reader) -> tuple[str, Json]:
    """Keeps only what a change does: the quorum has checked the rest."""
    reader.take(8 + 32)  # the serial and the base
    action = read_action(reader)
    reader.items(16, lambda it: it.take(1 + 64))  # the approvals
    if action[0] == "switch" and reader.uint(1) == 1:
        reader.take((reader.uint(8) + 7) // 8 + 48)  # the validators' word that they are ready
    return action


def read_action(reader: Reader) -> tuple[str, Json]:
    def key(_: object = None) -> str:
        return reader.take(32).hex()

    def endpoints() -> Json:
        return {name: reader.take(reader.uint(1)).decode("latin-1") for name in FIELDS[2:]}

    def candidate() -> Json:
        member = {"mesh_key": key(), "vote_key": reader.take(96).hex(), **endpoints()}
        reader.take(48)  # the proof of possession
        return member

    match reader.uint(1):
        case 0:
            return "add", candidate()
        case 1:
            return "remove", key()
        case 2:
            return "move", {"mesh_key": key(), **endpoints()}
        case 3:
            return "replace", (key(), candidate())
        case 4:
            return "governance", {"threshold": reader.uint(1), "keys": reader.items(16, key)}
        case 5:
            return "switch", {"protocol": reader.uint(4), "epoch": reader.uint(8)}
        case 6:
            return "block_limit", reader.uint(2)
    raise VerificationError("a change is of no known kind")
