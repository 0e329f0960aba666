"""Keeps every payment and balance of a chain in PostgreSQL, each payment exactly once.

    python reconcile.py feed  DATABASE URL,URL genesis.json opening.csv
    python reconcile.py check DATABASE URL,URL genesis.json

`opening.csv` has the balances of genesis, under `address,balance`. The chain must have begun with
protocol 3, whose blocks show every fee. Kill `feed` at any time, or run two: each block is written
in one transaction with the place to go on from. `check` compares the books with proven accounts.

If the genesis, or the last feeding, is older than the chain's trusting period, set
`KESTREL_CHECKPOINT` to a file from `kestrel validator checkpoint`, from someone you trust.
"""

import asyncio
import csv
import json
import os
import sys
from collections import Counter
from pathlib import Path

from psycopg import AsyncConnection, IsolationLevel
from psycopg.types.json import Jsonb

from kestrel_client import BlockPayments, Client, format_address, parse_address

SCHEMA = """
create table if not exists progress (
    chain text not null, height bigint not null, hash text, checkpoint jsonb,
    only_row boolean primary key default true check (only_row));
create table if not exists accounts (
    address text primary key, balance numeric(20) not null, nonce numeric(20) not null default 0);
create table if not exists payments (
    height bigint, place integer, sender text not null, recipient text not null,
    amount numeric(20) not null, fee numeric(20) not null, reference text,
    primary key (height, place));
"""
BOOK = """
insert into accounts select * from unnest(%s::text[], %s::numeric[], %s::numeric[])
on conflict (address) do update
set balance = accounts.balance + excluded.balance, nonce = accounts.nonce + excluded.nonce
"""
ADVANCE = """
update progress set height = %(height)s, hash = %(hash)s, checkpoint = %(checkpoint)s
where height = %(height)s - 1
"""


async def open_books(db: AsyncConnection, chain: str, opening: Path) -> None:
    async with db.transaction():
        await db.execute("select pg_advisory_xact_lock(1)")
        await db.execute(SCHEMA)
        begun = await db.execute(
            "insert into progress (chain, height) values (%s, 0) on conflict do nothing", [chain]
        )
        if begun.rowcount:
            async with db.cursor().copy("copy accounts (address, balance) from stdin") as copy:
                for row in csv.DictReader(opening.read_text().splitlines()):
                    address = parse_address(format_address(row["address"]))
                    await copy.write_row((address, int(row["balance"])))


async def book(db: AsyncConnection, block: BlockPayments, checkpoint: object) -> None:
    balances, nonces = Counter[str](), Counter[str]()
    for it in block.transfers:
        if it.fee is None:
            sys.exit(f"block {block.height} is from before protocol 3, and does not show its fees")
        balances[it.sender] -= it.amount + it.fee
        balances[it.to] += it.amount
        nonces[it.sender] += 1
    async with db.transaction():
        place = {"height": block.height, "hash": block.hash, "checkpoint": Jsonb(checkpoint)}
        if not (await db.execute(ADVANCE, place)).rowcount:
            return  # Another feeder has booked it.
        # A reference is a stranger's text. It goes as a value, and never into the statement.
        async with db.cursor().copy("copy payments from stdin") as copy:
            for it in block.transfers:
                row = it.height, it.place, it.sender, it.to, it.amount, it.fee, it.reference
                await copy.write_row(row)
        columns = list(balances), list(balances.values()), [nonces[it] for it in balances]
        await db.execute(BOOK, columns)


async def differences(db: AsyncConnection, client: Client) -> tuple[int, list[str]]:
    """The height of the books, and what differs there. Nodes must still keep that state."""
    await db.set_isolation_level(IsolationLevel.REPEATABLE_READ)
    async with db.transaction():
        totals = "select height, (select coalesce(sum(fee), 0) from payments) from progress"
        [(height, fees)] = await (await db.execute(totals)).fetchall()
        rows = await (await db.execute("select address, balance, nonce from accounts")).fetchall()
    proven = await client.accounts([row[0] for row in rows], height)
    differing = [row[0] for row, it in zip(rows, proven) if row[1:] != (it.balance, it.nonce)]
    _, burned = await client.burned_fees(height)
    return height, differing + ["the sum of the fees"] * (burned != fees)


async def main(command: str, database: str, urls: str, genesis_file: str, opening: str = "") -> int:
    genesis = json.loads(Path(genesis_file).read_text())
    async with await AsyncConnection.connect(database, autocommit=True) as db:
        if command == "feed":
            await open_books(db, genesis["chain_id"], Path(opening))
        saved = await db.execute("select chain, height, hash, checkpoint from progress")
        [(chain, height, after, checkpoint)] = await saved.fetchall()
        if chain != genesis["chain_id"]:
            sys.exit(f"these books are of the chain {chain}")
        if file := os.environ.get("KESTREL_CHECKPOINT"):
            # The newer of the two, since the variable may stay set for long.
            both = filter(None, [checkpoint, json.loads(Path(file).read_text())])
            checkpoint = max(both, key=lambda it: (it["set"]["serial"], it.get("in_office_ms", 0)))
        async with Client(urls.split(","), genesis, checkpoint) as client:
            if command == "feed":
                watch = client.watch(None, height + 1, after=after, chain=chain)
                async for block in watch:
                    await book(db, block, watch.checkpoint)
            height, differing = await differences(db, client)
    print(*differing, f"{len(differing)} differ at height {height}", sep="\n")
    return 1 if differing else 0


if __name__ == "__main__":
    if (sys.argv[1:2], len(sys.argv)) not in ((["feed"], 6), (["check"], 5)):
        sys.exit(__doc__)
    sys.exit(asyncio.run(main(*sys.argv[1:])))
