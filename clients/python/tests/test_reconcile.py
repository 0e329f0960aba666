"""examples/reconcile.py feeds a real PostgreSQL through kills. `JOB_SIZE` counts the kills."""

import asyncio
import json
import os
import random
import runpy
import shutil
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import psycopg
import pytest

from kestrel_client import AccountKey, InputError, Part

EXAMPLE = Path(__file__).parents[1] / "examples/reconcile.py"
KILLS = int(os.environ.get("JOB_SIZE", 6))
REFERENCES = ["'); drop table payments; --", "%s %(x)s $1", "\\N", "\\.", '"', " ", None]


class Database:
    """A server of its own, on a Unix socket. PostgreSQL refuses to run as root."""

    def __init__(self, folder):
        found = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")) or [shutil.which("initdb")]
        self.programs, self.folder = Path(found[-1]).parent, folder
        self.user = "nobody" if os.getuid() == 0 else None
        if self.user:
            shutil.chown(folder, self.user)
        self.url = f"host={folder} user=test dbname=postgres"
        self.run("initdb", "-U", "test", "--auth=trust", "--no-sync", "--locale=C", "-E", "UTF8")
        self.start()

    def run(self, program, *words):
        words = [self.programs / program, "-D", "data", *words]
        subprocess.run(words, cwd=self.folder, user=self.user, check=True)

    def start(self):
        self.run("pg_ctl", "start", "-l", "log", "-o", f"-c listen_addresses= -k {self.folder}")

    def crash(self):
        self.run("pg_ctl", "stop", "-m", "immediate")

    def rows(self, query):
        with psycopg.connect(self.url) as db:
            return db.execute(query).fetchall()


@pytest.fixture
def database():
    with tempfile.TemporaryDirectory() as folder:
        database = Database(folder)
        yield database
        database.crash()


async def test_no_account_differs_after_kills(network, database):
    shops, made = [AccountKey.generate().address for _ in range(300)], []
    start = [sys.executable, EXAMPLE]
    where = [database.url, ",".join(network.urls), network.folder / "net/node0/genesis.json"]
    feeders = []

    def feed():
        feeders.append(subprocess.Popen([*start, "feed", *where, network.folder / "opening.csv"]))

    def kill():
        while feeders:
            feeders[-1].kill()
            feeders.pop().wait()

    async def reach(height):
        tables = "select from pg_tables where tablename = 'progress'"
        while not database.rows(tables) or database.rows("select height from progress") < [
            (height,)
        ]:
            assert all(it.poll() is None for it in feeders)
            await asyncio.sleep(0.02)

    def part():
        return Part(random.choice(shops), random.randint(1, 9), random.choice(REFERENCES))

    try:
        async with network.client() as client:
            key = network.payer()
            for turn in range(KILLS):
                orders = [[part() for _ in range(random.randint(1, 3))] for _ in range(100)]
                made += [(it.amount, it.reference) for order in orders for it in order]
                feed()
                feed()
                *_, last = await client.send_all(await client.prepare_all(key, orders))
                await reach(last.height - 1)
                if turn == 1:
                    database.crash()
                    database.start()
                elif turn == 2:
                    # The kill falls between a block's payments and its balances.
                    with psycopg.connect(database.url) as db:
                        db.execute("lock table accounts")
                        made.append((1, "held"))
                        last = await client.send(
                            await client.prepare(key, Part(shops[0], *made[-1]))
                        )
                        while not database.rows("select from pg_locks where not granted"):
                            await asyncio.sleep(0.02)
                        kill()
                await asyncio.sleep(random.random() / 20)
                kill()
            feed()
            await reach(last.height)
    finally:
        kill()

    own = f"select amount, reference from payments where sender = '{key.public.hex()}'"
    assert database.rows(f"{own} order by height, place") == made
    check = subprocess.run([*start, "check", *where], stdout=subprocess.PIPE, text=True)
    assert (check.returncode, check.stdout[:9]) == (0, "0 differ ")
    database.rows("update accounts set balance = balance + 1 where nonce > 99 returning 1")
    check = subprocess.run([*start, "check", *where], stdout=subprocess.PIPE, text=True)
    assert check.returncode == 1 and key.public.hex() in check.stdout


async def test_a_checkpoint_opens_a_chain_that_is_older_than_its_trusting_period(
    network, database, monkeypatch, tmp_path
):
    async with network.client() as client:
        await client.block(2)
        (tmp_path / "checkpoint").write_text(json.dumps(client.checkpoint))
    later = network.genesis["trusting"]["since_ms"] + 3_600_001
    monkeypatch.setattr("kestrel_client.trust.now_ms", lambda: later)
    where = database.url, network.urls[1], network.folder / "net/node0/genesis.json"
    feed = partial(runpy.run_path(EXAMPLE)["main"], "feed", *where, network.folder / "opening.csv")
    with pytest.raises(InputError, match="trusting period"):
        await feed()
    monkeypatch.setenv("KESTREL_CHECKPOINT", str(tmp_path / "checkpoint"))
    feeder = asyncio.create_task(feed())
    while database.rows("select height from progress") < [(2,)]:
        assert not feeder.done(), feeder.exception()
        await asyncio.sleep(0.02)
    feeder.cancel()
