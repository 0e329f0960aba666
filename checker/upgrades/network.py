"""A network of real nodes of several builds on loopback, with a load and a judge of its blocks.

Needs root, and `checker` and `checker/tests` on PYTHONPATH.
"""

import http.client
import http.server
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import model3

from kestrel_checker import trie
from kestrel_checker.chain import Chain
from kestrel_checker.record import Record
from kestrel_checker.verdict import Verdict

BEGAN, EPOCH = time.monotonic(), 10
GOVERNORS = "--key net/governance/0.key --key net/governance/1.key"
#: Every payer pays it, each payment with an amount of its own.
SHOP = model3.Key("shop").address
KEYS = [model3.Key(f"key {it}") for it in range(320)]
PAYERS, SENDERS = KEYS[:20], KEYS[20:]
ACCOUNTS = [it.address for it in KEYS] + [model3.H(b"idle %d" % it) for it in range(20_000)]
BALANCE = 10**12
DEAF_PORT = 21000

complaints: list[str] = []
amounts = itertools.count(1)


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def check(holds: object, *words: object) -> None:
    if not holds:
        complaints.append(" ".join(map(str, words)))
        say("BROKEN:", complaints[-1][:1500])


def until(holds: Callable[[], object], what: str, seconds: float = 120) -> None:
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            raise TimeoutError(f"{what}: not within {seconds} s")
        time.sleep(0.2)


def main(test: Callable[[], None], folder: str) -> NoReturn:
    """Runs `test` in the new `folder`, and in namespaces with which all of its processes end."""
    if os.getpid() != 1:
        flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
    subprocess.run("ip link set lo up", shell=True, check=True)
    for path in "/run", "/dev/shm", "/run/kestrel":
        mount(Path(path))
    os.makedirs(folder)
    os.chdir(folder)
    os.environ |= {"KESTREL_GENESIS": os.path.abspath("net/genesis.json"), "no_proxy": "127.0.0.1"}
    try:
        test()
    except Exception as error:
        traceback.print_exc()
        check(False, repr(error))
    for log in Path().glob("node*.log"):
        check("panicked" not in log.read_text(), log, "has a panic")
    say(len(complaints), "complaints")
    os._exit(bool(complaints))


def mount(path: Path) -> None:
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)


def run(binary: str, line: str, seconds: float = 200) -> tuple[int, str]:
    """The exit code, which is -9 after `seconds`, and all that it printed."""
    pipes: Any = {"stdin": subprocess.DEVNULL, "stdout": -1, "stderr": subprocess.STDOUT}
    process = subprocess.Popen([binary, *line.split()], text=True, **pipes)
    try:
        printed = process.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        printed = process.communicate()[0]
    return process.returncode, printed.strip()


def ok(binary: str, line: str) -> str:
    code, printed = run(binary, line)
    shown = re.sub(r"[0-9a-f]{64}", "…", f"{line} -> {code} {printed[-300:]!r}")
    say(Path(binary).name, shown)
    if code:
        raise RuntimeError(f"{line}: {printed}")
    return printed


def spawn(words: list[str], log: str, **more: Any) -> subprocess.Popen:
    with open(log, "ab") as out, open(log.replace(".jsonl", ".log"), "ab") as errors:
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=out, stderr=errors, **more)


def repeat(step: Callable[[], object], pause: float, end: threading.Event) -> threading.Thread:
    def loop() -> None:
        try:
            while not end.wait(pause):
                step()
        except Exception:
            check(False, traceback.format_exc())

    thread = threading.Thread(target=loop, daemon=True)
    thread.start()
    return thread


class Node:
    def __init__(self, index: int) -> None:
        self.name, self.port = f"node{index}", 20000 + 3 * index
        self.home, self.url = Path("net", self.name), f"http://127.0.0.1:{self.port}"
        self.binary = ""
        self.process: subprocess.Popen | None = None

    def start(self, binary: str, flags: str = "", **env: str) -> None:
        words = [binary, "run", "--home", str(self.home), *flags.split()]
        self.binary, self.process = binary, spawn(words, f"{self.name}.log", env=os.environ | env)

    def stop(self, how: int = signal.SIGTERM) -> None:
        assert self.process
        check(self.process.poll() is None, self.name, "ended by itself")
        self.process.send_signal(how)
        code, self.process = self.process.wait(60), None
        check(code in (0, -how), self.name, "stopped with", code)

    def wipe(self) -> None:
        shutil.rmtree(self.home / "data", ignore_errors=True)

    def ok(self, line: str, binary: str = "") -> str:
        return ok(binary or self.binary, f"{line} --home {self.home}")

    def call(self, path: str, body: bytes | None = None, kind: str = "") -> tuple[int, bytes]:
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=10)
        try:
            headers = {"Content-Type": kind or "application/octet-stream"} if body else {}
            link.request("POST" if body else "GET", path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def get(self, path: str) -> dict:
        code, data = self.call(path)
        return json.loads(data) if code == 200 else {}

    def height(self) -> int:
        return self.get("/v1/status").get("height") or 0

    def blocks(self, last: int) -> list[dict]:
        found: list[dict] = []

        def take_more() -> bool:
            while len(found) < last and (block := self.get(f"/v1/blocks/{len(found) + 1}")):
                found.append(block)
            return len(found) == last

        until(take_more, f"the blocks of {self.name}")
        return found


class Network:
    """Four validators and some followers, with both fees."""

    def __init__(self, binary: str, followers: int, flags: str = "") -> None:
        Path("accounts.bin").write_bytes(b"".join(it + model3.u64(BALANCE) for it in ACCOUNTS))
        ok(
            binary,
            f"testnet net --validators 4 --followers {followers} --accounts-file accounts.bin"
            f" --copy-state --epoch-blocks {EPOCH} --base-port 20000 {flags}"
            f" --transfer-fee {model3.TRANSFER_FEE} --account-fee {model3.ACCOUNT_FEE}",
        )
        for index in range(len(PAYERS)):
            Path(f"{index}.key").write_text(model3.H(f"key {index}".encode()).hex() + "\n")
            Path(f"{index}.key").chmod(0o600)
        self.genesis = json.loads(Path("net/genesis.json").read_text())
        self.chain_id = bytes.fromhex(self.genesis["chain_id"])
        self.nodes = [Node(index) for index in range(4 + followers)]
        self.answers: list[tuple[str, bytes, dict]] = []
        self._nonces: Counter[bytes] = Counter()
        self._unpaid: dict[tuple[bytes, int], tuple[bytes, float]] = {}
        self._scanned = 0

    def running(self) -> list[Node]:
        return [it for it in self.nodes if it.process]

    def height(self) -> int:
        return max(it.height() for it in self.running())

    def reach(self, height: int) -> None:
        until(lambda: self.height() >= height, f"height {height}")

    def switch(self, binary: str, protocol: int) -> int:
        """Returns the first height of that protocol."""
        epoch = self.height() // EPOCH + 3
        ok(binary, f"validator switch --protocol {protocol} --epoch {epoch} {GOVERNORS}")
        self.reach(epoch * EPOCH + 2)
        return epoch * EPOCH

    def send(self, count: int) -> None:
        """Makes so many transfers, and sends them with those that have waited for 5 s."""
        node, now = random.choice(self.running()), time.monotonic()
        self._scanned = self._scanned or node.height()
        while block := node.get(f"/v1/blocks/{self._scanned + 1}"):
            self._scanned += 1
            for it in block["transfers"]:
                self._unpaid.pop((bytes.fromhex(it["from"]), int(it["nonce"])), None)
        for key in random.choices(SENDERS, k=count):
            to = random.choice(ACCOUNTS) if random.random() < 0.95 else random.randbytes(32)
            nonce = self._nonces[key.address]
            self._nonces[key.address] += 1
            raw = model3.join(key.pay(self.chain_id, to, random.randint(1, 99), nonce))
            self._unpaid[key.address, nonce] = raw, 0
        due = {name: raw for name, (raw, sent) in self._unpaid.items() if sent < now - 5}
        due = dict(itertools.islice(due.items(), 4000))
        if due and node.call("/v1/transfers", b"".join(due.values()))[0] == 202:
            self._unpaid |= {name: (raw, now) for name, raw in due.items()}

    def drain(self) -> None:
        def is_drained() -> bool:
            self.send(0)
            return not self._unpaid

        until(is_drained, "the last transfers")

    def query(self, node: Node, flags: str = "") -> bool:
        address = random.choice(random.choice([ACCOUNTS, ACCOUNTS[: len(KEYS)], [SHOP]]))
        if answer := node.get(f"/v1/accounts/{address.hex()}{flags}"):
            self.answers.append((node.name, address, answer))
        return bool(answer)

    def judge(self, blocks: list[dict]) -> list[int]:
        """Verifies the certificates, bodies, roots and answers. Returns what the shop was paid."""
        first = {"kind": "run", "t": 0, "format": 1, "nodes": [], "scenario": {"network": {}}}
        lines = [{"kind": "block", "t": 0, "block": it} for it in blocks]
        verdict = Verdict()
        chain = Chain(Record([first | {"genesis": self.genesis}, *lines]), verdict)
        check(not verdict.broken, verdict)
        state = {model3.H(it): model3.varint(BALANCE) + b"\0" for it in ACCOUNTS}
        history, paid, transfers = {key: {0: value} for key, value in state.items()}, [], 0
        for header, block in zip(chain.headers[1:], blocks, strict=True):
            body = [record_of(it) for it in block["transfers"]]
            digest = model3.H(b"kestrel/body/v1", model3.join(body))
            check(digest == header.body, "the body of block", header.height)
            if chain.set_of(header.epoch).protocol_in(header.epoch) >= 3:
                part = model3.execute(self.chain_id, state, body, header.height, header.timestamp)
            else:
                part = {key: state.get(key) for key in model3.named(body)}
                for it in body:
                    model3.check_unit(self.chain_id, [it])
                model3.apply(part, body, header.height)
            state |= part
            for key, value in part.items():
                history.setdefault(key, {})[header.height] = value
            paid += [it.amount for it in body if it.to == SHOP]
            transfers += sum(not model3.is_note(it) for it in body)
        shards: list[dict] = [{} for _ in range(256)]
        for key, values in history.items():
            shards[key[0]][key] = values
        roots = trie.roots([trie.shard_history([], b"", it) for it in shards], chain.height)
        check(roots == [it.state_root for it in chain.headers], "the roots")
        answers = [it for it in self.answers if it[2]["height"] <= chain.height]
        for name, address, answer in answers:
            values = history.get(model3.H(address), {})
            value = values.get(max((it for it in values if it <= answer["height"]), default=-1))
            said = int(answer["balance"]), int(answer["nonce"])
            check(said == model3.account(value), name, "answered", answer)
        say(f"verified {dict(verdict.counts)}, {transfers} transfers and {len(answers)} answers")
        return paid


def record_of(fields: dict) -> Any:
    sender, to, signature = (bytes.fromhex(fields[it]) for it in ("from", "to", "signature"))
    return model3.Record(sender, to, int(fields["amount"]), int(fields["nonce"]), signature)


def serve_deafly(node: Node) -> None:
    """Passes all but transfers on to `node`, so that a payment is signed and stays open."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def do_GET(self) -> None:
            if self.path != "/v1/transfers":
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                code, data = node.call(self.path, body, self.headers["Content-Type"])
                self.send_response(code or 502)
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                self.wfile.write(data)

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", DEAF_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def payment(key: int, flags: str = "") -> tuple[str, list[int]]:
    """A command, and the amounts that it pays."""
    amount = next(amounts)
    line = f"send --key {key}.key --to-hex {SHOP.hex()} --amount {amount} {flags}"
    return line.replace("NAME", f"payment-{amount}"), [amount]


def payroll(key: int, rows: int) -> tuple[str, list[int]]:
    own = list(itertools.islice(amounts, rows))
    name = f"payroll-{own[0]}"
    text = "".join(f"{SHOP.hex()},{it}\n" for it in own)
    Path(f"{name}.csv").write_text("address,amount\n" + text)
    return f"send --key {key}.key --csv {name}.csv --once {name}", own


def leave_payments(binary: str, first_key: int, has_payrolls: bool) -> list[tuple[str, list[int]]]:
    """Leaves paid and open files and a ticket, with five keys. Returns their commands."""
    paid = [payment(first_key, "--once NAME"), *[payroll(first_key + 1, 30)] * has_payrolls]
    unsent = [payment(first_key + 2, "--once NAME"), *[payroll(first_key + 3, 30)] * has_payrolls]
    deaf = f" --api http://127.0.0.1:{DEAF_PORT}"
    for line, _ in paid:
        ok(binary, line)
    for line, _ in unsent:
        code, printed = run(binary, line + deaf, 5)
        assert code and Path(line.split()[-1]).exists(), printed
    line, own = payment(first_key + 4)
    printed = run(binary, line + deaf, 5)[1]
    ticket = re.search(r"ticket +(\w+)", printed) or re.search(r"transfer +(\w+)", printed)
    assert ticket, printed
    return [*paid, *unsent, (f"send --key {first_key + 4}.key --resume {ticket[1]}", own)]
