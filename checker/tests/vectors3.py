"""Writes random chains of protocol 3, with the verdicts of the model, for others to replay.

    python checker/tests/vectors3.py > clients/vectors/protocol-3.json
    python checker/tests/vectors3.py 300 > many.json

clients/vectors/README.md describes the file.
"""

import contextlib
import json
import random
import struct
import sys

import model3 as m

CHAIN = m.H(b"chain")
KEYS = [m.Key(f"p{i}") for i in range(17)]
SEEDS = {key.address: m.H(f"p{i}".encode()) for i, key in enumerate(KEYS)}
SORTED = sorted(KEYS[:3], key=lambda it: it.address)
# Its rows are such that false statements add up.
SAVER = KEYS[16]
IDENTITY = (1).to_bytes(32, "little")


class Anyone:
    """A key of small order, with a signature that ZIP 215 takes for any message."""

    address, size = IDENTITY, 64

    def seal(self, _):
        return IDENTITY + bytes(32)

    def pay(self, _, to, amount, nonce):
        return [m.Record(self.address, to, amount, nonce, self.seal(b""))]


class Nobody:
    def seal(self, _):
        return bytes(64)


def odd_policy(change):
    policy = m.Policy(2, KEYS[:3], KEYS[:2])
    change(policy)
    policy.address = m.address_of(policy.policy)
    policy.size = len(policy.seal(b""))
    return policy


def with_keys(threshold, order):
    def change(it):
        keys = SORTED
        it.policy = bytes([threshold]) + m.u16(3) + b"".join(keys[at].address for at in order)
        it.signers, it.bitmap = [keys[at] for at in order[:threshold]], 2**threshold - 1

    return change


# They hold funds, and all their signatures hold. Yet they can never pay.
OUTLAWS = [
    Anyone(),
    m.Policy(1, [KEYS[0], Anyone()], [Anyone()]),
    m.Policy(1, KEYS, [min(KEYS, key=lambda it: it.address)]),
    odd_policy(with_keys(0, [0, 1, 2])),
    odd_policy(with_keys(2, [0, 0, 1])),
    odd_policy(with_keys(2, [1, 0, 2])),
    odd_policy(lambda it: vars(it).update(signers=it.signers[:1], bitmap=it.bitmap & -it.bitmap)),
    odd_policy(lambda it: vars(it).update(bitmap=it.bitmap & -it.bitmap | 8)),
    odd_policy(lambda it: vars(it).update(bitmap=7, signers=SORTED[:2])),
    odd_policy(lambda it: vars(it).update(bitmap=1, signers=[SORTED[0], Nobody()])),
    odd_policy(lambda it: vars(it).update(vars(m.Policy(2, KEYS[:3], KEYS[:3])))),
]


def retailed(record, at, data):
    return record._replace(tail=record.tail[:at] + data + record.tail[at + len(data) :])


def flawed(payer, rich, nonce):
    """Bundles with one flaw each, which are signed as they are."""
    first, last = m.bundle(CHAIN, payer, nonce, [(rich.address, 1, b"ab")] * 2)[:2]
    seals = last.tail[24]

    def sealed(*payments, signer=payer, spare=b""):
        digest = m.digest_of(payments)
        return [*payments, *m.notes(digest, signer.seal(m.message(CHAIN, digest)) + spare)]

    return [
        sealed(retailed(first, 24, bytes([seals + 1])), last),
        sealed(retailed(first, 24, bytes([seals + 1])), retailed(last, 24, b"\0")),
        sealed(first, retailed(last, 24, bytes([seals + 1])), spare=bytes(64)),
        sealed(first, last, spare=b"\1"),
        sealed(first, last, signer=rich),
        sealed(first, last, signer=m.Policy(2, KEYS[13:16], KEYS[13:15])),
        sealed(first, last._replace(nonce=nonce + 2)),
        sealed(first, last._replace(sender=rich.address)),
        sealed(first, last._replace(amount=0)),
        sealed(first, retailed(last, 25, b"\0")),
        sealed(first, retailed(last, 25, b"\x7f")),
        sealed(retailed(first, 0, bytes(8)), last),
        sealed(first, last)[:2],
        sealed(first, last)[2:],
        m.bundle(CHAIN, payer, nonce, [(rich.address, 1, b"")] * 17),
    ]


def with_best_trailer(state, records, height, timestamp):
    made, paid = [], set()
    for it in records:
        is_empty = it.to not in paid and m.account(state.get(m.H(it.to))) == (0, 0)
        made.append(is_empty and not m.is_note(it))
        paid.add(it.to)
    return records + m.trailer(height, timestamp, made)


def spoiled(rng, state, body, sent, height, timestamp):
    """Bodies near a true one. A few are valid too."""
    records, _, bits = m.split(body)
    at, raw = rng.randrange(len(body)), bytearray(m.bytes_of(rng.choice(body)))
    raw[rng.randrange(144)] ^= 1 << rng.randrange(8)
    changed = body[:at] + [m.record_of(bytes(raw))] + body[at + 1 :]
    flip = rng.randrange(8 * len(bits))
    other_bits = (int.from_bytes(bits, "little") ^ 1 << flip).to_bytes(len(bits), "little")
    lists = [
        records[:at] + records[at + 1 :],
        records[:at] + rng.choice(sent) + records[at:],
        sum(rng.sample(units := list(m.units(records)), len(units)), []),
    ]
    return [
        changed,
        records,
        body[len(records) :],
        records + m.notes(m.trailer_tag(height), m.u64(timestamp) + other_bits),
        records + m.notes(m.trailer_tag(height), m.u64(timestamp) + bits + bytes(64)),
        records + m.notes(m.trailer_tag(height + 1), m.u64(timestamp) + bits),
        records + m.notes(m.trailer_tag(height), m.u64(timestamp + 1) + bits),
        *(with_best_trailer(state, it, height, timestamp) for it in lists),
    ]


def encoded(it):
    head = struct.pack(">32sQQHHB", *it[:6])
    return head + m.u16(len(it.page)) + m.join(it.page) + m.u16(len(it.path)) + b"".join(it.path)


class Writer:
    def __init__(self):
        self.records = {}

    def listed(self, records):
        numbers = [self.records.setdefault(it, len(self.records)) for it in records]
        return " ".join(map(str, numbers))

    def judged(self, state, body, height, timestamp):
        try:
            changes = m.execute(CHAIN, state, body, height, timestamp)
        except m.Invalid as why:
            return {"body": self.listed(body), "invalid": str(why)}
        digest = m.H(*(key + value for key, value in sorted(changes.items())))
        return {"body": self.listed(body), "changes": digest.hex()}

    def chain(self, seed, blocks):
        rng = random.Random(seed)
        shared = [(t, KEYS[i : i + 3]) for i, t in enumerate([1, 2, 2, 3])]
        people = KEYS[:10] + [m.Policy(t, keys, rng.sample(keys, t)) for t, keys in shared]
        funded = [(it, rng.randrange(3)) for it in people[4:12]] + [(it, 0) for it in OUTLAWS]
        state = {m.H(it.address): m.varint(2000) + m.varint(nonce) for it, nonce in funded}
        state[m.H(KEYS[0].address)] = b"\0\0"
        states, bodies, sent, out = [dict(state)], [[]], [], []

        def nonce_of(payer):
            return m.account(state.get(m.H(payer.address)))[1]

        def row():
            reference = rng.choice([b"x"] * 30 + [b"\n"]) * rng.randrange(39)
            return rng.choice(people).address, rng.choice([0, 5, 5, 5, 5, 6, 16, 90]), reference

        for height in range(1, blocks + 1):
            timestamp = 1000 * height + rng.randrange(1000)
            for _ in range(rng.randrange(1, 9)):
                payer = rng.choice(people)
                nonce = nonce_of(payer) + rng.choice([0, 0, 0, 1])
                if isinstance(payer, m.Key) and rng.random() < 0.5:
                    sent.append(payer.pay(CHAIN, *row()[:2], nonce))
                    continue
                rows = [row() for _ in range(rng.choice([1, 1, 2, 3]))]
                lasts = [rng.choice([m.NEVER, m.NEVER, height, height - 1]) for _ in range(2)]
                sent.append(m.bundle(CHAIN, payer, nonce, rows, *lasts, rng.randbytes(8)))
            candidates, odd = sent[-8:] + rng.sample(sent, min(3, len(sent))), []
            if height == 1:
                # Over two groups of 64 records.
                payer, rows = people[5], [(people[1].address, 1, b"")] * 16
                nonces = range(nonce_of(payer), nonce_of(payer) + 16 * (8 + seed % 30), 16)
                candidates = [m.bundle(CHAIN, payer, it, rows) for it in nonces] + candidates
                odd = [m.bundle(CHAIN, it, 0, rows[:1]) for it in OUTLAWS]
                odd.append(Anyone().pay(CHAIN, payer.address, 1, 0))
            elif height == 2 or (seed > 0 and height % 8 == 0):
                for payer in people[6], people[11]:
                    odd += flawed(payer, people[7], nonce_of(payer))
            if height in (1, 3):
                # The first fails at its second transfer, and must leave no trace.
                payer, rows = people[8], [(SAVER.address, 2, b"")] * 2
                lists = [[rows[0], (SAVER.address, 9999, b"")], rows]
                candidates[:0] = [m.bundle(CHAIN, payer, nonce_of(payer), it) for it in lists]
            elif height == 2:
                candidates.append(SAVER.pay(CHAIN, people[8].address, 1, 0))
            before = dict(state)
            body = m.build(CHAIN, state, odd + candidates, height, timestamp)
            others = [with_best_trailer(before, it, height, timestamp) for it in odd]
            others += spoiled(rng, before, body, sent, height, timestamp) if body else []
            own = [at for at, it in enumerate(body) if not m.is_note(it)]
            receipts = [m.receipt(CHAIN, height, body, at) for at in own]
            rows = [m.row_of(state, it) for it in receipts]
            out.append(
                {
                    "timestamp": timestamp,
                    "candidates": [self.listed(it) for it in odd + candidates],
                    **self.judged(before, body, height, timestamp),
                    "ids": m.H(*map(m.name_of, m.units((m.split(body) or [[]])[0]))).hex(),
                    "fees": " ".join(str(it.fee) for it in rows),
                    "receipts": m.H(*map(encoded, receipts)).hex(),
                    "last_receipt": b"".join(map(encoded, receipts[-1:])).hex(),
                    "others": [self.judged(before, it, height, timestamp) for it in others],
                }
            )
            states.append(dict(state))
            bodies.append(body)
        said = [
            it for who in [*people, SAVER] for it in statements(rng, who.address, states, bodies)
        ]
        first = {key.hex(): value.hex() for key, value in states[0].items()}
        return {"state": first, "blocks": out, "statements": said}

    def bundle(self, threshold, keys, rows):
        signers = sorted(keys, key=lambda it: it.address)[-(threshold or 1) :]
        payer = m.Policy(threshold, keys, signers) if threshold else keys[0]
        rows = [(KEYS[at].address, 300 + at, f"INV-{at} ~".encode()) for at in range(rows)]
        unit = m.bundle(CHAIN, payer, 7, rows, 900, 1_800_000_000, b"saltsalt")
        return {
            "threshold": threshold,
            "keys": [it.address.hex() for it in keys],
            "secrets": [SEEDS[it.address].hex() for it in signers],
            "id": m.name_of(unit).hex(),
            "records": self.listed(unit),
        }


def statements(rng, address, states, bodies):
    """The true one between two heights, and some whose rows are dropped, repeated or replaced."""
    start, end = (0, 2) if address == SAVER.address else sorted(rng.sample(range(len(states)), 2))
    places = [(height, at, it) for height, body in enumerate(bodies) for at, it in enumerate(body)]
    every = [(height, at) for height, at, it in places if address in it[:2]]
    own = [it for it in every if start < it[0] <= end]
    anchors = [(it, states[it].get(m.H(address))) for it in (start, end)]
    lists = [own]
    if address == SAVER.address:
        # A debit is hidden with a credit. A credit is dropped, or gives way to a later or a repeat.
        lists += [own[:1], own[1:], own[1:] + every[3:4], own[:1] * 2 + own[2:]]
    for _ in range(2):
        with contextlib.suppress(ValueError):
            kept = rng.sample(own, len(own) - rng.randrange(2))
            lists.append(sorted(kept + rng.sample(every, rng.randrange(2))))
    for rows in lists:
        receipts = [m.receipt(CHAIN, height, bodies[height], at) for height, at in rows]
        yield {
            "address": address.hex(),
            "between": f"{start} {end}",
            "rows": " ".join(f"{height}.{at}" for height, at in rows),
            "complete": m.is_complete(CHAIN, states[-1], address, *anchors, receipts),
        }


def vectors(chains=None):
    writer = Writer()
    shapes = [(0, KEYS[:1], 1), (0, KEYS[:1], 2), (1, KEYS[:1], 1), (2, KEYS[:3], 2)]
    content = {
        "chain_id": CHAIN.hex(),
        "fees": {"transfer": str(m.TRANSFER_FEE), "account": str(m.ACCOUNT_FEE)},
        "fees_key": m.FEES_KEY.hex(),
        "bundles": [writer.bundle(*it) for it in [*shapes, (16, KEYS[:16], 16)]],
        "chains": [writer.chain(seed, 40 if chains else 8) for seed in range(chains or 1)],
        "records": [m.bytes_of(it).hex() for it in writer.records],
    }
    return json.dumps(content, indent=1) + "\n"


if __name__ == "__main__":
    sys.stdout.write(vectors(*map(int, sys.argv[1:])))
