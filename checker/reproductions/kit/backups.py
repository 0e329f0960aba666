"""What the scripts on backups share: a small network on the loopback of its own namespaces,
with a load and a replay.

Needs Linux, root or user namespaces, iproute2 and `pip install cryptography`. All files are in
a tmpfs that ends with the namespaces. Set LOGS to a folder to keep the logs.
"""

import collections
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

now, BEGAN, WORK = time.monotonic, time.monotonic(), Path("/run/bk")


class Setup(Exception):
    pass


def main(run):
    """`run(binary, is_control)` returns a complaint, or nothing."""
    sys.argv[1] = os.path.abspath(sys.argv[1])
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                *["--map-root-user"] * (os.geteuid() != 0),
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    try:
        sh("mount -t tmpfs tmpfs /run && mkdir /run/bk /run/kestrel && ip link set lo up")
        os.chdir(WORK)
        complaint = run(sys.argv[1], bool({"control", "--control"} & set(sys.argv[2:])))
    except BaseException as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}"[:400], flush=True), os._exit(2)
    (
        print(f"BUG: {complaint}" if complaint else "OK: the system behaved rightly", flush=True),
        os._exit(int(bool(complaint))),
    )


def sh(line, **more):
    return subprocess.run(line, shell=True, check=True, text=True, **more)


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def wait(condition, seconds):
    began = now()
    while not condition():
        if now() - began > seconds:
            return False
        time.sleep(0.1)
    return True


def need(condition, seconds, what):
    if not wait(condition, seconds):
        raise Setup(what)


def height_of(folder):
    return max((int(it.name[7:]) for it in Path(folder).glob("height-*")), default=-1)


def slots(folder, kind="blocks"):
    """{height: (file, offset, length, certified)} of an archive."""
    found = {}
    for path in Path(folder).glob(f"*.{kind}-v1"):
        with open(path, "rb") as file:
            table = file.read(16384)
        for at in range(len(table) // 16):
            place, length, _ = struct.unpack_from(">QII", table, 16 * at)
            if length:
                found[int(path.name[:10]) * 1024 + at] = (path, place >> 8, length, place & 1)
    return found


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), offset)


class Node:
    def __init__(self, net, index):
        self.net, self.index, self.port, self.process = net, index, net.port + 3 * index, None
        self.home, self.log = net.dir / f"node{index}", net.logs / f"{net.dir.name}-node{index}.log"

    def __repr__(self):
        return f"node{self.index}"

    def start(self, *arguments, env=None):
        if not self.is_up():
            with open(self.log, "ab") as log:
                self.process = subprocess.Popen(
                    [self.net.binary, "run", "--home", self.home, *arguments],
                    stdout=log,
                    stderr=log,
                    env=os.environ | self.net.env | (env or {}),
                )

    def is_up(self):
        return bool(self.process) and self.process.poll() is None

    def stop(self, how=signal.SIGTERM):
        if self.is_up():
            self.process.send_signal(how), self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def wipe(self):
        self.kill(), shutil.rmtree(self.home / "data", ignore_errors=True)

    def set(self, name, value):
        path = self.home / "config.toml"
        path.write_text(
            re.sub(
                f"(?m)^#?{name} = .*",
                f"{name} = {value}" if value is not None else f"#{name} = 0",
                path.read_text(),
            )
        )

    def call(self, path, body=None, timeout=3, kind="application/octet-stream"):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            link.request(
                "POST" if body else "GET", path, body, {"Content-Type": kind} if body else {}
            )
            reply = link.getresponse()
            data = reply.read()
            return reply.status, json.loads(data) if "json" in reply.getheader(
                "Content-Type", ""
            ) else data
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            link.close()

    def status(self):
        code, reply = self.call("/v1/status")
        return collections.defaultdict(lambda: None, reply if code == 200 else {})

    def height(self):
        return self.status()["height"] or 0

    def brief(self):
        status = self.status()
        return {
            name: status[name]
            for name in (
                "height",
                "ready",
                "voting",
                "complete",
                "durable",
                "fill",
                "history_blocks_left",
                "to_restore",
            )
        }

    def cli(self, line, timeout=120, before="", quiet=False):
        """Runs `kestrel LINE --home HOME`. Returns its exit code and all that it printed."""
        done = subprocess.run(
            f"timeout -s KILL {timeout} {before} {self.net.binary} {line} --home {self.home}",
            shell=True,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if not quiet:
            say(
                f"{self}$ kestrel {line[:90]} -> {done.returncode}:",
                " | ".join(done.stdout.strip().splitlines())[-600:],
            )
        return done.returncode, done.stdout

    def ok(self, line, **more):
        code, said = self.cli(line, **more)
        if code:
            raise Setup(f"{line}: {said}")
        return said

    def follow(self, folder, *arguments, before=()):
        log = self.net.logs / f"follow-{Path(folder).name}.log"
        with open(log, "ab") as file:
            process = subprocess.Popen(
                [
                    *before,
                    self.net.binary,
                    "db",
                    "backup",
                    "--home",
                    self.home,
                    folder,
                    "--follow",
                    *arguments,
                ],
                stdout=file,
                stderr=file,
            )
        process.log = log
        return process


class Net:
    def __init__(
        self,
        binary,
        validators=4,
        followers=0,
        accounts=20_000,
        arguments="",
        name="net",
        port=28000,
        senders=200,
    ):
        self.binary, self.port, self.dir, self.accounts, self.env = (
            binary,
            port,
            WORK / name,
            accounts,
            {},
        )
        self.logs = Path(os.environ.get("LOGS", WORK))
        self.logs.mkdir(parents=True, exist_ok=True)
        if not self.dir.exists():
            sh(
                f"{binary} testnet {self.dir} --validators {validators} --followers "
                f"{followers} --accounts {accounts} --spenders {senders}"
                f" --seed rig --copy-state --base-port {port} {arguments}",
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        self.nodes = [Node(self, index) for index in range(validators + followers)]
        self.validators = self.nodes[:validators]
        self.keys = [
            Ed25519PrivateKey.from_private_bytes(self.derive("account", i)) for i in range(senders)
        ]
        self.senders = [key.public_key().public_bytes_raw() for key in self.keys]
        self.prefix = b"\x33kestrel/transfer/v1" + bytes.fromhex(
            json.loads((self.dir / "genesis.json").read_text())["chain_id"]
        )
        self.governors = f"--key {self.dir}/governance/0.key --key {self.dir}/governance/1.key"
        self.rate, self.fresh = 0, []

    def derive(self, kind, index):
        return hashlib.sha256(
            f"kestrel/testnet/{kind}/".encode() + struct.pack(">Q", index) + b"rig"
        ).digest()

    def address(self, index):
        return self.senders[index] if index < len(self.senders) else self.derive("address", index)

    def start(self, nodes=None, height=2):
        nodes = nodes or self.validators
        for node in nodes:
            node.start()
        need(
            lambda: all(node.height() >= height for node in nodes),
            60 + 2 * height,
            "the chain did not start",
        )

    def height(self):
        return max(node.height() for node in self.nodes)

    def reach(self, height):
        need(
            lambda: self.height() >= height,
            60 + 2 * max(0, height - self.height()),
            f"the chain did not reach {height}",
        )

    def load(self, rate, pause=0.5):
        """Pays old accounts, new ones, and from some of the new ones. `self.rate` may be
        changed later."""

        def step():
            node = random.choice([node for node in self.nodes if node.is_up()] or self.nodes)
            for _ in range(4):
                key = random.choice(
                    self.fresh if self.fresh and random.random() < 0.3 else self.keys
                )
                sender = key.public_key().public_bytes_raw()
                code, account = node.call(f"/v1/accounts/{sender.hex()}")
                batch = b""
                for nonce in (
                    range(int(account["nonce"]), int(account["nonce"]) + max(1, self.rate // 8))
                    if code == 200 and int(account["balance"]) > 0
                    else ()
                ):
                    to, amount, draw = (
                        self.address(random.randrange(self.accounts)),
                        random.randint(1, 99),
                        random.random(),
                    )
                    if draw < 0.05:
                        self.fresh.append(Ed25519PrivateKey.generate())
                        to, amount = (
                            self.fresh[-1].public_key().public_bytes_raw(),
                            max(1, int(account["balance"]) // 2000),
                        )
                    elif draw < 0.25:
                        to = sender if draw < 0.06 else os.urandom(32)
                    body = sender + to + struct.pack(">QQ", amount, nonce)
                    batch += body + key.sign(self.prefix + body)
                batch and node.call("/v1/transfers", batch)

        def loop():
            while True:
                self.rate and step(), time.sleep(pause)

        self.rate = rate
        threading.Thread(target=loop, daemon=True).start()
