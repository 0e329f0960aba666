"""A real network for the checks of the API: four validators, of which the last starts blank.

KESTREL names the binary. `cargo xtask api` sets it, and installs what these checks need.
"""

import json
import os
import socket
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from random import SystemRandom

import pytest

PORTS = 12
PATIENCE_S = 120


def free_ports():
    """The first of a run of free ports, below those that the kernel hands out."""
    while True:
        base = SystemRandom().randrange(20_000, 32_000)
        try:
            with ExitStack() as held:
                for port in range(base, base + PORTS):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
            return base
        except OSError:
            continue


def is_on_duty(api):
    try:
        with urllib.request.urlopen(f"{api}/v1/status", timeout=5) as reply:
            status = json.load(reply)
    except OSError:
        return False
    return status["ready"] and status["voting"] and status["complete"] and status["height"] > 2


class Network:
    def __init__(self, folder, base_port):
        self.folder = folder
        self.joiner = f"http://127.0.0.1:{base_port + PORTS - 3}"

    def kestrel(self, *arguments):
        command = [os.environ["KESTREL"], *map(str, arguments)]
        environment = os.environ | {"KESTREL_HOME": str(self.folder / "node0")}
        subprocess.run(command, env=environment, check=True, timeout=PATIENCE_S)


@pytest.fixture(scope="session")
def network(tmp_path_factory):
    network = Network(Path(tmp_path_factory.mktemp("kestrel")) / "net", base_port := free_ports())
    shape = ["--blank", "1", "--accounts", "20000", "--base-port", str(base_port)]
    devnet = subprocess.Popen([os.environ["KESTREL"], "devnet", network.folder, *shape])
    try:
        deadline = time.monotonic() + PATIENCE_S
        while not is_on_duty(network.joiner):
            assert devnet.poll() is None and time.monotonic() < deadline, "no network came up"
            time.sleep(0.2)
        # So that some block holds a transfer, and there is an account with a known balance.
        key = network.folder / "spenders/0.key"
        network.kestrel("send", "--key", key, "--amount", 1234567, "--to-hex", "ab" * 32)
        yield network
        assert "panicked" not in "".join(log.read_text() for log in network.folder.glob("*.log"))
    finally:
        devnet.terminate()
        devnet.wait()
