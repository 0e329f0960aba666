"""Executes the final blocks from genesis, and holds their bodies and roots against the headers."""

import itertools
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from math import inf
from typing import NamedTuple

from . import bodies, trie
from .chain import Chain
from .ledger import body_digest
from .parallel import spread
from .population import Payment, Population, seals_of
from .record import Record
from .verdict import Verdict
from .wire import Invalid, require, varint

#: Balance and nonce.
Account = tuple[int, int]

SHARDS = 2**trie.SHARD_BITS
ACCOUNTS_A_JOB = 50_000
#: The keys of so many accounts take 4 GB of memory.
MOST_ACCOUNTS_HASHED = 120_000_000


def encode(account: Account) -> bytes:
    return varint(account[0]) + varint(account[1])


class Shape(NamedTuple):
    """What a block's transfers lead to in its body. All is by their index among the transfers."""

    #: Where each bundle begins, with its length and its last height.
    bundles: dict[int, tuple[int, int]]
    #: The seals that the last transfer of each pays for.
    seals: dict[int, int]
    made: set[int]
    has_trailer: bool

    def places(self, transfers: int) -> list[int]:
        """Of each among the records, and then the number of those."""
        steps = (1 + self.seals.get(index, 0) for index in range(transfers))
        return list(itertools.accumulate(steps, initial=0))


class Replay:
    """Knows every account at every height, up to the first block that breaks a rule.

    A state that is too large to hash here gets no roots. Its headers are then held against the
    replay only where an answer has a proof, and the verdict says so.
    """

    def __init__(self, record: Record, chain: Chain, verdict: Verdict, workers: int) -> None:
        self.population = Population.from_json(record.run["accounts"])
        self._fees, self._filler = chain.genesis.fees, record.filler
        self.is_huge = bool(self._filler) or self.population.accounts > MOST_ACCOUNTS_HASHED
        #: By serial: all that the clients made, the flaws of the invalid, and each final height.
        self.sent: dict[int, Payment] = {}
        self.flaws: dict[int, str] = {}
        self.final: dict[int, int] = {}
        self._due: dict[int, float] = {}
        #: For each transfer in a bundle: that one's first serial, its length and its last height.
        self._bundled: dict[int, tuple[int, int, int]] = {}
        for batch in record["batch"]:
            serials = range(batch["first"], batch["first"] + len(batch["transfers"]))
            self._due.update(dict.fromkeys(serials, batch["t"]))
            self.sent.update(enumerate(map(tuple, batch["transfers"]), batch["first"]))
            self.flaws.update((batch["first"] + index, flaw) for index, flaw in batch["flaws"])
            for index, rows, last_height in batch.get("bundles", []):
                bundle = serials[index], rows, last_height
                self._bundled.update(dict.fromkeys(serials[index : index + rows], bundle))
        self._headers, self._workers = chain.headers, workers
        self._chain_id = chain.genesis.chain_id

        #: By height.
        self.blocks: list[list[Payment]] = [[]]
        self.shapes = [Shape({}, {}, set(), False)]
        self._burned: dict[int, int] = {}
        self._newest_due = [-inf]
        self._past: dict[int, list[tuple[int, Account]]] = {}
        try:
            for line in record["block"][: chain.height]:
                signers, epoch = chain.set_after(self.height), self._headers[self.height + 1].epoch
                self._execute(line["transfers"], signers.protocol_in(epoch), signers.block_limit)
        except Invalid as why:
            verdict.breaks("valid-blocks", f"block {len(self.blocks)} {why}")
        verdict.count("transfers", len(self.final))
        verdict.count("bundles", sum(len(it.bundles) for it in self.shapes))
        verdict.count("trailers", len(self._burned))
        # Signing everything again takes longest, so it goes on beside the judges.
        self._bodies = spread(self._body, list(range(1, self.height + 1)), workers)

    def compare_with_headers(self, verdict: Verdict) -> None:
        leaves = {bodies.FEES_KEY: {at: encode((it, 0)) for at, it in self._burned.items()}}
        for header, (body, value) in zip(self._headers[1:], self._bodies):
            if value:
                leaves[bodies.block_key(self._chain_id, header.height)] = {header.height: value}
            if header.body != body:
                verdict.breaks("valid-blocks", f"block {header.height} has another body")
        roots = [] if self.is_huge else self._roots(leaves)
        for header, root in zip(self._headers, roots):
            if header.state_root != root:
                verdict.breaks("own-root", f"final block {header.height} has a wrong root")
        verdict.count("roots", len(roots))
        verdict.count("roots excused since the state is too large", len(self.blocks) - len(roots))

    @property
    def height(self) -> int:
        return len(self.blocks) - 1

    @property
    def accounts(self) -> int:
        """How many there are in the end."""
        founders = self.population.accounts
        return self._filler + founders + sum(number >= founders for number in self._past)

    def newest_due(self, height: int) -> float:
        """When the newest transfer up to that block fell due. The block was built later."""
        return self._newest_due[min(height, self.height)]

    def changed_in(self, heights: list[int]) -> set[int]:
        blocks = (self.blocks[height] for height in heights if height <= self.height)
        return {number for block in blocks for payment in block for number in payment[:2]}

    def account(self, number: int, height: int) -> Account | None:
        past = self._past.get(number, ())
        if place := bisect_right(past, height, key=lambda change: change[0]):
            return past[place - 1][1]
        return (self.population.balance, 0) if number < self.population.accounts else None

    def _body(self, height: int) -> tuple[bytes, bytes | None]:
        """The digest that the block must have, and the value of its leaf."""
        payments, shape, records, at = self.blocks[height], self.shapes[height], [], 0
        while at < len(payments):
            if at in shape.bundles:
                rows, last = shape.bundles[at]
                records += self.population.seal(self._chain_id, payments[at : at + rows], last)
            else:
                rows = 1
                records.append(self.population.sign(self._chain_id, payments[at]))
            at += rows
        if not shape.has_trailer:
            return body_digest(records), None
        places, timestamp = shape.places(len(payments)), self._headers[height].timestamp
        bits = bodies.bits_of(len(records), [places[index] for index in shape.made])
        trailer = bodies.trailer(height, timestamp, bits)
        return body_digest(records + trailer), bodies.block_value(records, timestamp, bits)

    def _shape(self, serials: list[int], protocol: int) -> Shape:
        shape, end = Shape({}, {}, set(), protocol >= 3 and bool(serials)), 0
        for at, serial in enumerate(serials if self._bundled else []):
            if at >= end and serial in self._bundled:
                first, rows, last_height = self._bundled[serial]
                end = at + rows
                require(protocol >= 3, "holds a bundle before the switch")
                require(serials[at:end] == [*range(first, first + rows)], "holds part of a bundle")
                require(self.height < last_height, "holds a bundle above its last height")
                shape.bundles[at] = rows, last_height
                shape.seals[end - 1] = seals_of(self.sent[serial][0])
        return shape

    def _execute(self, serials: list, protocol: int, limit: int) -> None:
        changed: dict[int, Account] = {}
        pasts, fees, founders = self._past, self._fees, self.population.accounts
        untouched = self.population.balance, 0

        def read(number: int) -> Account | None:
            if account := changed.get(number):
                return account
            if past := pasts.get(number):
                return past[-1][1]
            return untouched if number < founders else None

        require(_were_sent(serials), "holds a transfer that nobody sent, or holds it again")
        require("signature" not in map(self.flaws.get, serials), "holds a forged transfer")
        payments = [self.sent[serial] for serial in serials]
        shape = self._shape(serials, protocol)
        records = len(serials) + sum(shape.seals.values())
        require(records <= limit, "holds too many transfers")
        for at, (sender, receiver, amount, nonce) in enumerate(payments):
            (balance, due), paid = read(sender) or (0, 0), read(receiver)
            cost = amount + fees.transfer * (1 + shape.seals.get(at, 0))
            if not paid:
                cost += fees.account
                shape.made.add(at)
            require(nonce == due and amount >= 1 and cost <= balance, "holds an invalid transfer")
            changed[sender] = balance - cost, nonce + 1
            balance, nonce = changed[sender] if receiver == sender else paid or (0, 0)
            changed[receiver] = balance + amount, nonce
        height = self.height + 1
        self.final.update(dict.fromkeys(serials, height))
        self._newest_due.append(max([self._newest_due[-1], *map(self._due.__getitem__, serials)]))
        self.blocks.append(payments)
        self.shapes.append(shape)
        if shape.has_trailer:
            before = next(reversed(self._burned.values()), 0)
            self._burned[height] = before + fees.transfer * records + fees.account * len(shape.made)
        for number, account in changed.items():
            pasts.setdefault(number, []).append((height, account))

    def _roots(self, leaves: dict[bytes, dict[int, bytes]]) -> list[bytes]:
        population, touched = self.population, list(self._past)
        everyone = _in_jobs(range(population.accounts))
        founders = [bytearray() for _ in range(SHARDS)]
        for shards in spread(partial(_sharded_keys, population), everyone, self._workers):
            for shard, more in zip(founders, shards):
                shard += more

        changes: list[dict] = [{} for _ in range(SHARDS)]
        keys = spread(lambda job: list(map(population.key, job)), _in_jobs(touched), self._workers)
        for number, key in zip(touched, itertools.chain.from_iterable(keys)):
            changes[key[0]][key] = self._past[number]

        def history(shard: int) -> trie.History:
            others = {key: values for key, values in leaves.items() if key[0] == shard and values}
            return _shard_history(population.balance, founders[shard], changes[shard], others)

        return trie.roots(list(spread(history, range(SHARDS), self._workers)), self.height)


def _were_sent(transfers: list) -> bool:
    """The record writes out any transfer that has no serial."""
    return set(map(type, transfers)) <= {int}


def _in_jobs(numbers: Sequence[int]) -> list[Sequence[int]]:
    firsts = range(0, len(numbers), ACCOUNTS_A_JOB)
    return [numbers[first : first + ACCOUNTS_A_JOB] for first in firsts]


def _sharded_keys(population: Population, numbers: range) -> list[bytearray]:
    shards = [bytearray() for _ in range(SHARDS)]
    for key in map(population.key, numbers):
        shards[key[0]] += key
    return shards


def _shard_history(
    balance: int, packed: bytearray, pasts: dict[bytes, list], others: dict[bytes, dict]
) -> trie.History:
    founders = [bytes(packed[at : at + 32]) for at in range(0, len(packed), 32)]
    changes = {key: {at: encode(account) for at, account in past} for key, past in pasts.items()}
    return trie.shard_history(founders, encode((balance, 0)), changes | others)
