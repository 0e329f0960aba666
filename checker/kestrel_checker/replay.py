"""Executes the final blocks from genesis, and holds their bodies and roots against the headers."""

import itertools
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from math import inf

from . import trie
from .chain import Chain
from .ledger import body_digest
from .parallel import spread
from .population import Payment, Population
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
        for batch in record["batch"]:
            serials = range(batch["first"], batch["first"] + len(batch["transfers"]))
            self._due.update(dict.fromkeys(serials, batch["t"]))
            self.sent.update(enumerate(map(tuple, batch["transfers"]), batch["first"]))
            self.flaws.update((batch["first"] + index, flaw) for index, flaw in batch["flaws"])

        def body(line: dict) -> bytes:
            payments = (self.sent[serial] for serial in line["transfers"])
            chain_id = chain.genesis.chain_id
            return body_digest([self.population.sign(chain_id, payment) for payment in payments])

        # Signing everything again takes longest, so it goes on beside the replay and the judges.
        lines = record["block"][: chain.height]
        known = itertools.takewhile(lambda line: _were_sent(line["transfers"]), lines)
        self._bodies = spread(body, list(known), workers)
        self._headers, self._workers = chain.headers, workers

        #: By height.
        self.blocks: list[list[Payment]] = [[]]
        self._newest_due = [-inf]
        self._past: dict[int, list[tuple[int, Account]]] = {}
        try:
            for line in lines:
                limit = chain.set_after(self.height).block_limit
                require(len(line["transfers"]) <= limit, "holds too many transfers")
                self._execute(line["transfers"])
        except Invalid as why:
            verdict.breaks("valid-blocks", f"block {len(self.blocks)} {why}")
        verdict.count("transfers", len(self.final))

    def compare_with_headers(self, verdict: Verdict) -> None:
        for header, body in zip(self._headers[1:], self._bodies):
            if header.body != body:
                verdict.breaks("valid-blocks", f"block {header.height} has another body")
        roots = [] if self.is_huge else self._roots()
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

    def _execute(self, serials: list) -> None:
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
        for sender, receiver, amount, nonce in payments:
            (balance, due), paid = read(sender) or (0, 0), read(receiver)
            cost = amount + fees.transfer + (0 if paid else fees.account)
            require(nonce == due and amount >= 1 and cost <= balance, "holds an invalid transfer")
            changed[sender] = balance - cost, nonce + 1
            balance, nonce = changed[sender] if receiver == sender else paid or (0, 0)
            changed[receiver] = balance + amount, nonce
        height = self.height + 1
        self.final.update(dict.fromkeys(serials, height))
        self._newest_due.append(max([self._newest_due[-1], *map(self._due.__getitem__, serials)]))
        self.blocks.append(payments)
        for number, account in changed.items():
            pasts.setdefault(number, []).append((height, account))

    def _roots(self) -> list[bytes]:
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
            return _shard_history(population.balance, founders[shard], changes[shard])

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


def _shard_history(balance: int, packed: bytearray, pasts: dict[bytes, list]) -> trie.History:
    founders = [bytes(packed[at : at + 32]) for at in range(0, len(packed), 32)]
    changes = {key: {at: encode(account) for at, account in past} for key, past in pasts.items()}
    return trie.shard_history(founders, encode((balance, 0)), changes)
