"""A real network of four validators and a follower, run by the program that `KESTREL` names."""

import asyncio
import inspect
import json
import os
import socket
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest

from kestrel_client import AccountKey, Client

ROOT = Path(__file__).parents[3]
KESTREL = os.environ.get("KESTREL", ROOT / "target/debug/kestrel")
NODES, SEED = 5, "python"
FUNDED, FUNDS = 40, 1_000_000


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if inspect.iscoroutinefunction(test := pyfuncitem.obj):
        arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(test).parameters}
        asyncio.run(asyncio.wait_for(test(**arguments), 600))
        return True


def derive(kind, index):
    return sha256(f"kestrel/testnet/{kind}/".encode() + index.to_bytes(8) + SEED.encode()).digest()


def claim_ports(count):
    """The first of a run of free ports, and a socket that holds the one after it."""
    for base in range(11_000, 11_900, count + 1):
        try:
            held = socket.create_server(("127.0.0.1", base + count))
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base, held
        except OSError:
            continue
    raise RuntimeError("no free ports")


class Network:
    def __init__(self, folder):
        self.folder, (self.base, self.held) = folder, claim_ports(3 * NODES)
        self.keys = [AccountKey(derive("payer", at)) for at in range(FUNDED)]
        rows = "".join(f"{it.address},{FUNDS}\n" for it in self.keys)
        (folder / "opening.csv").write_text(f"address,balance\n{rows}")
        self.cli(
            "testnet net --validators 4 --followers 1 --index --accounts-file opening.csv"
            f" --epoch-blocks 4 --transfer-fee 1 --account-fee 10 --seed {SEED}"
            f" --base-port {self.base} --retain-blocks 600 --trusting-period 1h"
        )
        self.genesis = json.loads((folder / "net/node0/genesis.json").read_text())
        self.urls = [f"http://127.0.0.1:{self.base + 3 * at}" for at in range(NODES)]
        self.nodes = [self.run(at) for at in range(NODES)]

    def run(self, at):
        # Test networks trust their disks, so their nodes need leave no marks in memory.
        variables = os.environ | {"KESTREL_RUNTIME_DIR": "/nowhere"}
        with (self.folder / f"{at}.log").open("a") as log:
            words = [KESTREL, "run", "--home", f"net/node{at}"]
            return subprocess.Popen(words, cwd=self.folder, env=variables, stdout=log, stderr=log)

    def cli(self, line):
        words = [KESTREL, *line.split()]
        return subprocess.run(words, cwd=self.folder, stdout=subprocess.PIPE, check=True).stdout

    async def command(self, line):
        return await asyncio.to_thread(self.cli, line)

    def key_file(self, name, secret):
        (self.folder / name).touch(0o600)
        (self.folder / name).write_text(secret)

    def client(self, url=None, **options):
        return Client(url or self.urls[1:3], self.genesis, **{"timeout_s": 120} | options)

    def payer(self):
        """A funded key that no other test has."""
        return self.keys.pop()


@pytest.fixture(scope="session")
def network(tmp_path_factory):
    network = Network(tmp_path_factory.mktemp("network"))
    yield network
    for node in network.nodes:
        node.kill()
        node.wait()
