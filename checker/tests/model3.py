"""The rules of protocol 3, as journal/clients/protocol-3.md gives them, in a form that runs.

It was written before the ledger's code, and shares nothing with that. A body is a list of records
of 144 bytes. Signatures are checked more strictly than ZIP 215 does.
"""

import collections
import functools
import hashlib
import itertools
import struct

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey


def H(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


u16, u64 = struct.Struct(">H").pack, struct.Struct(">Q").pack
MARK, FEES_KEY, NEVER = b"kestrel/note/v1".ljust(32, b"\0"), H(b"kestrel/fees/v1"), 2**64 - 1
TRANSFER_FEE, ACCOUNT_FEE = 1, 10
Record = collections.namedtuple("Record", "sender to amount nonce tail")
Terms = collections.namedtuple("Terms", "last_height last_second salt seals reference end")


def record_of(raw):
    return Record(*struct.unpack(">32s32sQQ64s", raw))


def bytes_of(it):
    return struct.pack(">32s32sQQ64s", *it)


def join(records):
    return b"".join(map(bytes_of, records))


def id_of(record):
    return H(bytes_of(record)[:80])


def is_note(record):
    return record.sender == MARK


def terms_of(it):
    return (
        Terms(*struct.unpack(">QQ8sB38sB", it.tail))
        if not is_note(it) and it.tail[63] == 0xFF
        else None
    )


def block_key(chain, height):
    return H(b"kestrel/block/v1", chain, u64(height))


def trailer_tag(height):
    return H(b"kestrel/trailer/v1", u64(height))


def policy_of(threshold, keys):
    return bytes([threshold]) + u16(len(keys)) + b"".join(sorted(keys))


def address_of(policy):
    return H(b"kestrel/policy/v1", policy)


def digest_of(payments):
    return H(b"kestrel/bundle/v1", join(payments))


def message(chain, digest):
    return b"\x31kestrel/bundle/v1" + chain + digest


P = 2**255 - 19
SMALL_ORDER = {
    0,
    1,
    P - 1,
    P,
    P + 1,
    *(
        int.from_bytes(bytes.fromhex(it), "little")
        for it in [
            "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        ]
    ),
}


class Invalid(Exception):
    pass


def need(holds, why):
    if not holds:
        raise Invalid(why)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def account(value):
    numbers, number, shift = [], 0, 0
    for byte in value or b"\0\0":
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers, number, shift = numbers + [number], 0, 0
    return tuple(numbers)


def add(value, units, debits=0):
    return varint(account(value)[0] + units) + varint(account(value)[1] + debits)


def notes(tag, data):
    return [
        Record(MARK, tag, 0, i, data[at : at + 64].ljust(64, b"\0"))
        for i, at in enumerate(range(0, len(data), 64))
    ]


def fee_of(record, made):
    return (
        TRANSFER_FEE * (1 + (terms.seals if (terms := terms_of(record)) else 0))
        + ACCOUNT_FEE * made
    )


@functools.cache
def check_signature(key, signature, signed):
    need(int.from_bytes(key, "little") % 2**255 not in SMALL_ORDER, "small order")
    try:
        VerifyKey(key).verify(signed, signature)
    except BadSignatureError:
        raise Invalid("signature") from None


def units(records):
    """Cuts records into plain transfers and bundles."""
    at = 0
    while at < len(records):
        end = at
        while (terms := terms_of(records[end])) and not terms.seals:
            need((end := end + 1) < len(records), "no seal")
        need(not is_note(records[end]) and (terms or end == at), "stray record")
        need((end := end + 1 + (terms.seals if terms else 0)) <= len(records), "no seal")
        yield records[at:end]
        at = end


def check_unit(chain, unit):
    """The form and the signatures. It needs no state, height or time."""
    first, payments = unit[0], list(itertools.takewhile(lambda it: not is_note(it), unit))
    need(all(it.amount > 0 for it in payments), "amount")
    if not terms_of(first):
        return check_signature(
            first.sender, first.tail, b"\x33kestrel/transfer/v1" + chain + bytes_of(first)[:80]
        )
    need(len(payments) <= 16, "too long")
    for at, it in enumerate(payments):
        terms = terms_of(it)
        need(terms and (it.sender, it.nonce) == (first.sender, first.nonce + at), "sender or nonce")
        need(all(32 <= byte < 127 for byte in terms.reference.rstrip(b"\0")), "reference")
    seals, digest = unit[len(payments) :], digest_of(payments)
    need(
        [terms_of(it).seals for it in payments] == [0] * (len(payments) - 1) + [len(seals)], "seals"
    )
    data, signers = b"".join(it.tail for it in seals), [first.sender]
    signatures, size = data, 64
    if len(seals) > 1:
        threshold, count = data[0], int.from_bytes(data[1:3], "big")
        need(1 <= threshold <= count <= 16, "policy")
        keys, end = [data[3 + 32 * i : 35 + 32 * i] for i in range(count)], 3 + 32 * count
        bitmap = int.from_bytes(data[end : end + 2], "big")
        need(keys == sorted(set(keys)) and address_of(data[:end]) == first.sender, "policy")
        need(bitmap.bit_count() == threshold and bitmap < 1 << count, "signers")
        signers, signatures, size = (
            [it for i, it in enumerate(keys) if bitmap >> i & 1],
            data[end + 2 :],
            end + 2 + 64 * threshold,
        )
    need(len(data) >= size and seals == notes(digest, data[:size]), "seal")
    for at, key in enumerate(signers):
        check_signature(key, signatures[64 * at : 64 * at + 64], message(chain, digest))


def apply(state, unit, height):
    """Changes `state`, and returns for each record whether it made an account."""
    made = []
    for it in unit:
        made.append(not is_note(it) and account(state[H(it.to)]) == (0, 0))
        if not is_note(it):
            need(not terms_of(it) or height <= terms_of(it).last_height, "expired")
            need(it.nonce == account(state[H(it.sender)])[1], "nonce")
            need(
                (cost := it.amount + fee_of(it, made[-1])) <= account(state[H(it.sender)])[0],
                "funds",
            )
            state[H(it.sender)] = add(state[H(it.sender)], -cost, 1)
            state[H(it.to)] = add(state[H(it.to)], it.amount)
    return made


def named(records):
    return {H(address) for it in records if not is_note(it) for address in it[:2]}


def pack(bits):
    return bytes(
        sum(bit << i for i, bit in enumerate(bits[at : at + 8])) for at in range(0, len(bits), 8)
    )


def trailer(height, timestamp, made):
    return notes(trailer_tag(height), u64(timestamp) + pack(made)) if made else []


def split(body):
    """The records, the timestamp and the bytes of bits. None is a block without a trailer."""
    if body and is_note(body[-1]):
        need((count := len(body) - 1 - body[-1].nonce) > 0, "trailer")
        data = b"".join(it.tail for it in body[count:])
        return body[:count], int.from_bytes(data[:8], "big"), data[8 : 8 + (count + 7) // 8]


def levels(body):
    records, _, bits = split(body)
    tree = [
        [
            H(b"\0", u16(at), bytes([byte]), join(records[8 * at : 8 * at + 8]))
            for at, byte in enumerate(bits)
        ]
    ]
    while len(low := tree[-1]) > 1:
        tree.append(
            [
                H(b"\1", *pair) if len(pair := low[at : at + 2]) == 2 else pair[0]
                for at in range(0, len(low), 2)
            ]
        )
    return tree


def block_value(body):
    return H(u64(split(body)[1]), u16(len(split(body)[0])), levels(body)[-1][0])


def execute(chain, state, body, height, timestamp):
    """A voter's work. It reads only the keys that the body names, and returns their new values."""
    if not body:
        return {}
    need(split(body), "no trailer")
    records, made = split(body)[0], []
    part = {key: state.get(key) for key in named(records) | {FEES_KEY}}
    for unit in units(records):
        check_unit(chain, unit)
        made += apply(part, unit, height)
    need(body == records + trailer(height, timestamp, made), "trailer")
    fees = TRANSFER_FEE * len(records) + ACCOUNT_FEE * sum(made)
    return part | {FEES_KEY: add(part[FEES_KEY], fees), block_key(chain, height): block_value(body)}


def build(chain, state, candidates, height, timestamp, refused=None, is_honest=True):
    """A leader's work. Changes `state`, and returns the body."""
    records, made, chosen = [], [], collections.ChainMap({}, state)
    for unit in candidates:
        try:
            need(list(units(unit)) == [unit], "not one unit")
            check_unit(chain, unit)
            need(
                not is_honest
                or all(timestamp // 1000 <= it.last_second for it in map(terms_of, unit) if it),
                "late",
            )
            made += apply(part := {key: chosen.get(key) for key in named(unit)}, unit, height)
            chosen.update(part), records.extend(unit)
        except Invalid as why:
            (refused if refused is not None else collections.Counter())[str(why)] += 1
    state.update(
        execute(chain, state, body := records + trailer(height, timestamp, made), height, timestamp)
    )
    return body


def effects(chain, height, body):
    """What a block does to each key: (units, debits) to add, or a value to set."""
    records, _, bits = split(body) or ([], 0, b"")
    for at, it in enumerate(records):
        if not is_note(it):
            fee = fee_of(it, bits[at // 8] >> at % 8 & 1)
            yield from [
                (H(it.sender), (-it.amount - fee, 1)),
                (H(it.to), (it.amount, 0)),
                (FEES_KEY, (fee, 0)),
            ]
    if records:
        yield block_key(chain, height), block_value(body)


Receipt = collections.namedtuple("Receipt", "chain height timestamp count place bits page path")
Row = collections.namedtuple("Row", "height place timestamp record fee")


def receipt(chain, height, body, place):
    (records, timestamp, bits), at = split(body), place // 8
    path = [
        level[other]
        for up, level in enumerate(levels(body))
        if (other := at >> up ^ 1) < len(level)
    ]
    return Receipt(
        chain, height, timestamp, len(records), place, bits[at], records[8 * at : 8 * at + 8], path
    )


def row_of(state, it):
    """Verifies a receipt. `state` stands for a proof of the block's leaf under a current root."""
    need(it.place < it.count, "place")
    at, width, path = it.place // 8, (it.count + 7) // 8, list(it.path)
    digest = H(b"\0", u16(at), bytes([it.bits]), join(it.page))
    while width > 1:
        if at ^ 1 < width:
            need(path, "path")
            digest = H(b"\1", path.pop(0), digest) if at & 1 else H(b"\1", digest, path.pop(0))
        at, width = at // 2, (width + 1) // 2
    need(
        not path
        and state.get(block_key(it.chain, it.height))
        == H(u64(it.timestamp), u16(it.count), digest),
        "proof",
    )
    need(not is_note(record := it.page[it.place % 8]), "a note")
    return Row(
        it.height, it.place, it.timestamp, record, fee_of(record, it.bits >> it.place % 8 & 1)
    )


def is_complete(chain, state, address, opening, closing, receipts):
    """Whether these are all the rows between two anchors, each a height and a proven value."""
    rows = [row_of(state, it) for it in receipts]
    (old, old_nonce), (new, new_nonce) = account(opening[1]), account(closing[1])
    debits, places = [it for it in rows if it.record.sender == address], [it[:2] for it in rows]
    return (
        all(it.chain == chain and opening[0] < it.height <= closing[0] for it in receipts)
        and places == sorted(set(places))
        and all(address in it.record[:2] for it in rows)
        and [it.record.nonce for it in debits] == list(range(old_nonce, new_nonce))
        and new - old
        == sum(it.record.amount for it in rows if it.record.to == address)
        - sum(it.record.amount + it.fee for it in debits)
    )


# The payer's side.


class Key:
    def __init__(self, name):
        self.key = SigningKey(H(name.encode()))
        self.address, self.size = bytes(self.key.verify_key), 64

    def seal(self, signed):
        return self.key.sign(signed).signature

    def pay(self, chain, to, amount, nonce):
        return [
            Record(
                self.address,
                to,
                amount,
                nonce,
                self.seal(
                    b"\x33kestrel/transfer/v1"
                    + chain
                    + self.address
                    + to
                    + u64(amount)
                    + u64(nonce)
                ),
            )
        ]


class Policy:
    def __init__(self, threshold, keys, signers):
        self.policy, self.signers = (
            policy_of(threshold, [it.address for it in keys]),
            sorted(signers, key=lambda it: it.address),
        )
        self.bitmap = sum(
            1 << sorted(it.address for it in keys).index(it.address) for it in signers
        )
        self.address, self.size = address_of(self.policy), len(self.policy) + 2 + 64 * threshold

    def seal(self, signed):
        return self.policy + u16(self.bitmap) + b"".join(it.seal(signed) for it in self.signers)


def bundle(chain, payer, nonce, rows, last_height=NEVER, last_second=NEVER, salt=bytes(8)):
    """`rows` are (to, amount, reference)."""

    def seals(at):
        return (payer.size + 63) // 64 if at == len(rows) - 1 else 0

    payments = [
        Record(
            payer.address,
            to,
            amount,
            nonce + at,
            struct.pack(">QQ8sB38sB", last_height, last_second, salt, seals(at), name, 0xFF),
        )
        for at, (to, amount, name) in enumerate(rows)
    ]
    return payments + notes(digest_of(payments), payer.seal(message(chain, digest_of(payments))))


def name_of(unit):
    return id_of(next(filter(is_note, unit), unit[0]))


def cancel(chain, payer, next_nonce, nonce):
    return bundle(chain, payer, next_nonce, [(payer.address, 1, b"")] * (nonce + 1 - next_nonce))
