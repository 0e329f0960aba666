"""Executes the final blocks from genesis, and holds their bodies and roots against the headers."""

from bisect import bisect_right
from collections import defaultdict
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from math import inf
from multiprocessing import get_context

from . import trie
from .chain import Chain
from .ledger import MAX_TRANSFERS, body_digest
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

        #: By height.
        self.blocks: list[list[Payment]] = [[]]
        self._newest_due = [-inf]
        self._past: dict[int, list[tuple[int, Account]]] = defaultdict(list)
        try:
            for line in record["block"][: chain.height]:
                self._execute(line["transfers"])
        except Invalid as why:
            verdict.breaks("valid-blocks", f"block {len(self.blocks)} {why}")
        verdict.count("transfers", len(self.final))

        many = partial(ProcessPoolExecutor, mp_context=get_context("forkserver"))
        with (many if workers > 1 else ThreadPoolExecutor)(workers) as pool:
            sign = partial(_body, self.population, chain.genesis.chain_id)
            bodies, roots = pool.map(sign, self.blocks), [] if self.is_huge else self._roots(pool)
            for header, body in zip(chain.headers, bodies):
                if header.body != body:
                    verdict.breaks("valid-blocks", f"block {header.height} has another body")
        for header, root in zip(chain.headers, roots):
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

        def read(number: int) -> Account | None:
            if account := changed.get(number):
                return account
            return past[-1][1] if (past := self._past.get(number)) else self.account(number, 0)

        require(len(serials) <= MAX_TRANSFERS, "holds too many transfers")
        for serial in serials:
            require(isinstance(serial, int), "holds a transfer that nobody sent, or holds it again")
            require(self.flaws.get(serial) != "signature", "holds a forged transfer")
            sender, receiver, amount, nonce = self.sent[serial]
            balance, due = read(sender) or (0, 0)
            cost = amount + self._fees.transfer + (0 if read(receiver) else self._fees.account)
            require(nonce == due and amount >= 1 and cost <= balance, "holds an invalid transfer")
            changed[sender] = balance - cost, nonce + 1
            balance, nonce = read(receiver) or (0, 0)
            changed[receiver] = balance + amount, nonce
        self.final.update(dict.fromkeys(serials, self.height + 1))
        self._newest_due.append(max([self._newest_due[-1], *map(self._due.get, serials)]))
        self.blocks.append([self.sent[serial] for serial in serials])
        for number, account in changed.items():
            self._past[number].append((self.height, account))

    def _roots(self, pool: Executor) -> list[bytes]:
        everyone, touched = range(self.population.accounts), list(self._past)
        founders = [bytearray() for _ in range(SHARDS)]
        for shards in pool.map(partial(_sharded_keys, self.population), _in_jobs(everyone)):
            for shard, keys in zip(founders, shards):
                shard += keys

        changes = [{} for _ in range(SHARDS)]
        keys = pool.map(self.population.key, touched, chunksize=ACCOUNTS_A_JOB // 10)
        for number, key in zip(touched, keys):
            changes[key[0]][key] = self._past[number]
        histories = pool.map(partial(_shard_history, self.population.balance), founders, changes)
        return trie.roots(list(histories), self.height)


def _in_jobs(numbers: range) -> list[range]:
    return [numbers[first : first + ACCOUNTS_A_JOB] for first in numbers[::ACCOUNTS_A_JOB]]


def _body(population: Population, chain_id: bytes, payments: list[Payment]) -> bytes:
    return body_digest([population.sign(chain_id, payment) for payment in payments])


def _sharded_keys(population: Population, numbers: range) -> list[bytearray]:
    shards = [bytearray() for _ in range(SHARDS)]
    for key in map(population.key, numbers):
        shards[key[0]] += key
    return shards


def _shard_history(balance: int, packed: bytearray, pasts: dict[bytes, list]) -> trie.History:
    founders = [bytes(packed[at : at + 32]) for at in range(0, len(packed), 32)]
    changes = {key: {at: encode(account) for at, account in past} for key, past in pasts.items()}
    return trie.shard_history(founders, encode((balance, 0)), changes)
