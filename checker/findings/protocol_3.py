"""Attacks protocol 3 on real processes: `protocol_3.py SCENARIO FOLDER NEW OLD [SEED]`.

SCENARIO is storm, switch, payers, users, flood, backdating, peers or wallet, and FOLDER is new. NEW
is a build with the feature `adversary`, and OLD that of 728ee5cb. Run it in a network namespace of
its own. Except in wallet, every block is executed again by `tests/model3.py`, which shares no code
with the node.
"""

import collections
import csv
import functools
import http.client
import http.server
import io
import itertools
import json
import multiprocessing
import multiprocessing.synchronize
import os
import random
import re
import shutil
import signal
import subprocess as sp
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
import contextlib

import model3 as m

SCENARIO, FOLDER, NEW, OLD = sys.argv[1], *map(os.path.abspath, sys.argv[2:5])
random.seed(int(sys.argv[5]) if sys.argv[5:] else 1)
os.makedirs(FOLDER), os.chdir(FOLDER)


def url(n):
    return f"http://127.0.0.1:{20000 + 3 * n}"


ENV = dict(
    os.environ,
    KESTREL_GENESIS=FOLDER + "/net/genesis.json",
    KESTREL_API=",".join(map(url, range(5))),
    no_proxy="127.0.0.1",
)
BEGAN, nodes, others, broken, stop = time.time(), {}, [], [], threading.Event()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def check(holds, *words):
    if not holds:
        broken.append(words), say("BROKEN", *words)
    return holds


def run(line, binary=NEW, kill=None, cwd=None, **env):
    it = sp.Popen(
        [binary, *(line.split() if isinstance(line, str) else line)],
        stdin=sp.DEVNULL,
        stdout=sp.PIPE,
        stderr=sp.PIPE,
        env=ENV | env,
        cwd=cwd,
    )
    try:
        out, err = it.communicate(timeout=kill or 150)
    except sp.TimeoutExpired:
        it.kill()
        out, err = it.communicate()
    return it.returncode, out.decode("latin1"), err.decode()


def ok(line, binary=NEW, **more):
    code, out, err = run(line, binary, **more)
    assert code == 0, (line, code, err)
    return out.strip()


def show(line, binary=NEW, **more):
    code, out, err = it = run(line, binary, **more)
    say(
        "OLD" * (binary == OLD),
        re.sub(
            r"kes1\w+|[0-9a-f]{64}",
            "…",
            f"$ {line}\n   -> {code} {out.strip()[-260:]!r} {err.strip()[-420:]!r}",
        ),
    )
    return it


def call(node, path, body=None):
    try:
        with opener.open(
            urllib.request.Request(
                url(node) + path,
                body,
                {"Content-Type": "application/octet-stream"} if body is not None else {},
            ),
            timeout=8,
        ) as it:
            code, data = it.status, it.read()
    except urllib.error.HTTPError as it:
        code, data = it.code, it.read()
    except OSError:
        return 0, {}
    check(code != 500, "500", path, data)
    try:
        return code, json.loads(data)
    except ValueError:
        return code, data


def status(n):
    return call(n, "/v1/status")[1]


def height(n=0):
    return status(n).get("height") or 0


def until(holds, what, seconds=90):
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return check(False, "waited in vain for", what)
        time.sleep(0.2)
    return True


def spawn(line, log, binary=NEW):
    return sp.Popen(
        [binary, *line.split()],
        stdin=sp.DEVNULL,
        stdout=open(log, "a"),
        stderr=open(log + ".err" * ("watch" in line), "a"),
        env=ENV,
    )


def start(n, flags="", binary=NEW):
    nodes[n] = spawn(f"run --home net/node{n} {flags}", f"node{n}.log", binary)


def end(n, how=signal.SIGKILL):
    it = nodes.pop(n)
    if check(it.poll() is None, "node", n, "ended by itself", it.returncode):
        it.send_signal(how), it.wait()


def ready(*all):
    return until(lambda: all_(status(n).get("ready") and height(n) for n in all), f"nodes {all}")


all_ = all


def loop(step, pause):
    def go():
        while not stop.is_set():
            step(), time.sleep(pause)

    (it := threading.Thread(target=go, daemon=True)).start()
    return it


def kes(address):
    data = [
        int(f"{int.from_bytes(address, 'big') << 4:0260b}"[at : at + 5], 2)
        for at in range(0, 260, 5)
    ]
    sum = 1
    for value in [3, 3, 3, 0, 11, 5, 19] + data + [0] * 6:
        top, sum = sum >> 25, (sum & 0x1FFFFFF) << 5 ^ value
        for at, it in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            sum ^= it * (top >> at & 1)
    return "kes1" + "".join(
        "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[it]
        for it in data + [(sum ^ 0x2BC830A3) >> 5 * (5 - at) & 31 for at in range(6)]
    )


KEYS = [m.Key(f"key {it}") for it in range(60)]


def key_file(index, path):
    (
        Path(path).parent.mkdir(parents=True, exist_ok=True),
        Path(path).write_text(m.H(f"key {index}".encode()).hex() + "\n"),
        os.chmod(path, 0o600),
    )


def found(balances, binary=NEW, flags=""):
    global CHAIN, FIRST
    FIRST = balances | {m.H(b"idle %d" % it): 5 for it in range(600)}
    Path("accounts.bin").write_bytes(b"".join(a + m.u64(b) for a, b in FIRST.items()))
    ok(
        f"testnet net --validators 4 --followers 2 --accounts-file accounts.bin --copy-state --epoch-blocks 8 --base-port 20000 --transfer-fee 1 --account-fee 10 {flags}",  # noqa: E501
        binary,
    )
    CHAIN = bytes.fromhex(json.load(open("net/genesis.json"))["chain_id"])  # noqa: SIM115


def root(items, depth=0):
    if len(items) < 2:
        return m.H(b"\0", *items[0]) if items else bytes(32)
    cut = next(
        (at for at, (key, _) in enumerate(items) if key[depth // 8] >> 7 - depth % 8 & 1),
        len(items),
    )
    return m.H(b"\1", root(items[:cut], depth + 1), root(items[cut:], depth + 1))


class Replay:
    def __init__(self, state=None):
        self.state = state or {m.H(a): m.varint(b) + b"\0" for a, b in FIRST.items()}
        self.height, self.rows, self.units, self.stamps, self.states = 0, [], {}, {}, {}

    def go(self, node=0, switch=0):
        for at in range(self.height + 1, height(node) + 1):
            until(lambda: call(node, f"/v1/blocks/{at}")[0] == 200, f"block {at}")  # noqa: B023
            block = call(node, f"/v1/blocks/{at}")[1]
            body = [
                m.Record(
                    bytes.fromhex(it["from"]),
                    bytes.fromhex(it["to"]),
                    int(it["amount"]),
                    int(it["nonce"]),
                    bytes.fromhex(it["signature"]),
                )
                for it in block["transfers"]
            ]
            if at >= switch:
                self.state.update(m.execute(CHAIN, self.state, body, at, block["timestamp"]))
                records, _, bits = m.split(body) or ([], 0, b"")
                made = [bits[it // 8] >> it % 8 & 1 for it in range(len(records))]
            else:
                part, records = {key: self.state.get(key) for key in m.named(body)}, body
                for it in body:
                    m.check_unit(CHAIN, [it])
                made = m.apply(part, body, at)
                self.state.update(part)
            check(root(sorted(self.state.items())).hex() == block["state_root"], "root at", at)
            self.rows += [
                (at, place, it, m.fee_of(it, made[place]))
                for place, it in enumerate(records)
                if not m.is_note(it)
            ]
            for unit in m.units(records):
                check(
                    self.units.setdefault(m.name_of(unit), (at, unit))[0] == at, "paid twice", unit
                )
                check(
                    all(
                        block["timestamp"] // 1000 <= it.last_second
                        for it in map(m.terms_of, unit)
                        if it
                    ),
                    "after its last second",
                    at,
                )
            self.height, self.stamps[at], self.states[at] = at, block["timestamp"], dict(self.state)

    def statement(self, address, switch=0, flags=""):
        code, out, err = run(
            f"statement {kes(address)} --from-height 1 --to-height {self.height} --csv {flags}"
        )
        got, own = (
            list(csv.DictReader(io.StringIO(out))),
            [it for it in self.rows if address in it[2][:2]],
        )
        check(
            code == 0
            and [(int(it["height"]), int(it["place"])) for it in got] == [it[:2] for it in own],
            "rows",
            err,
        )
        balance = FIRST.get(address, 0)
        for cells, (at, _, it, fee) in zip(got, own):
            balance += it.amount * (it.to == address) - (it.amount + fee) * (it.sender == address)
            text = terms.reference.rstrip(b"\0").decode() if (terms := m.terms_of(it)) else ""
            check(
                cells["balance"] in [str(balance)] + ["unknown"] * (at < switch)
                and cells["fee"]
                in [str(fee) * (it.sender == address)] + ["unknown"] * (at < switch)
                and cells["reference"].replace("'", "") == text.replace("'", ""),
                "row",
                cells,
                balance,
                fee,
                text,
            )
        return err


def storm_of(payers, seconds, counts, sent):
    """Rivals that overlap, gaps, overdrafts, deadlines that race, other signers of the same bundle, and junk."""  # noqa: E501
    payer, node = random.choice(payers), random.choice(list(nodes) or [0])
    code, account = call(node, f"/v1/accounts/{payer.address.hex()}?stale=true")
    if code != 200:
        return
    for _ in range(random.randrange(1, 8)):
        nonce = max(0, int(account["nonce"]) + random.choice([0, 0, 0, 0, 1, 1, 2, 3, 5, 16, -1]))

        def to():
            return random.choice(
                [
                    payer.address,
                    random.choice(payers).address,
                    random.choice(payers).address,
                    m.H(b"new %d" % random.randrange(int(seconds() * 6), int(seconds() * 6) + 8)),
                    m.MARK,
                ]
            )

        def amount():
            return random.choice(
                [1, 1, 2, 7, 30] * 6
                + [max(1, int(account["balance"]) - random.randrange(14)), 2**64 - 1, 2**63]
            )

        def text():
            return random.choice([b"", b"INV", b"=1+1", b"x" * 38, b'a;=1,"b"', b" "])

        if isinstance(payer, m.Key) and random.random() < 0.3:
            unit = payer.pay(CHAIN, to(), amount(), nonce)
        else:
            last = random.choice([m.NEVER] * 4 + [account["height"] + it for it in range(6)])
            second = random.choice(
                [m.NEVER] * 4 + [int(time.time()) + it for it in (-1, 0, 1, 2, 3)] + [0]
            )
            signer = (
                m.Policy(
                    len(payer.signers), payer.keys, random.sample(payer.keys, len(payer.signers))
                )
                if isinstance(payer, m.Policy)
                else payer
            )
            unit = m.bundle(
                CHAIN,
                signer,
                nonce,
                [(to(), amount(), text()) for _ in range(random.choice([1, 1, 2, 3, 4, 16]))],
                last,
                second,
                bytes([random.randrange(2)] * 8),
            )
        raw, route = bytearray(m.join(unit)), "/v1/bundles" if len(unit) > 1 else "/v1/transfers"
        if (dice := random.random()) < 0.1:
            raw[random.randrange(len(raw))] ^= 1 << random.randrange(8)
        elif dice < 0.13:
            raw = m.join(random.sample(unit * 2, random.randrange(1, 2 * len(unit))))
        elif dice < 0.15:
            raw += m.join(m.trailer(account["height"] + 1, 0, [0] * len(unit)))
        elif dice < 0.17:
            route = random.choice(["/v1/bundles", "/v1/transfers"])
        code, reply = call(
            random.choice([node, random.choice(list(nodes) or [0])]), route, bytes(raw)
        )
        counts[
            code, reply.get("code") or "".join(it["code"] for it in reply.get("rejected", [])[:1])
        ] += 1
        if code == 202 and reply["accepted"] and raw == m.join(unit):
            sent.append(unit)


def shared():
    all = []
    for threshold, count in [(1, 1), (1, 16), (2, 3), (16, 16), (3, 5), (8, 16)]:
        all.append(m.Policy(threshold, keys := KEYS[:count], keys[:threshold]))
        all[-1].keys = keys
    return all


def probe(index, waits):
    key_file(index, "probe.key")

    def step():
        began, line = (
            time.time(),
            f"send --key probe.key --to {kes(m.H(b'probe'))} --amount 1 --reference p{len(waits)} --also {kes(m.H(b'probe'))}:1 --name p{len(waits)}",  # noqa: E501
        )
        while not stop.is_set() and run(line)[0]:
            pass
        waits.append(round(time.time() - began, 1))

    return loop(step, 0.2)


def refound(backup, flags="", homes=range(5)):
    global CHAIN
    for n in list(nodes):
        end(n, signal.SIGTERM)
    (
        shutil.copy("net/genesis.json", "old.json"),
        Path("net/genesis.json").write_text(ok(f"genesis --continue {backup} {flags}")),
    )
    for n in homes:
        ok(f"db refound --genesis net/genesis.json --home net/node{n} {backup}")
    genesis = json.load(open("net/genesis.json"))  # noqa: SIM115
    CHAIN = bytes.fromhex(genesis["chain_id"])
    for n in homes:
        start(n)
    ready(*homes)
    return genesis["continues"]["ancestors"][-1]["height"], genesis.get("protocol")


def storm():
    payers, counts, sent, waits = KEYS[:30] + shared(), collections.Counter(), [], []
    found(
        {it.address: random.choice([1, 40, 3000, 3000, 10**6]) for it in payers}
        | {KEYS[59].address: 10**9},
        flags="--index --blank 1",
    )
    flags = {
        2: "--misbehave false_stamp,bad_body,two_blocks,two_slices,late_slices --misbehave-share 0.4",  # noqa: E501
        3: "--fill off",
        5: "--fill off",
    }
    for n in range(6):
        start(n, flags.get(n, ""))
    ready(0, 1, 2, 3, 4)
    threads = [
        loop(lambda: storm_of(payers, lambda: time.time() - BEGAN, counts, sent), 0.02)
        for _ in range(3)
    ] + [probe(59, waits)]
    for round in range(7):
        time.sleep(9)
        n = [3, 4, 1, 5, 4, 3, 0][round]
        end(n, random.choice([signal.SIGKILL, signal.SIGTERM]))
        if round in (1, 5):
            shutil.rmtree(f"net/node{n}/data")
        if round == 2:
            show("db backup --home net/node0 backup")
        start(n, flags.get(n, ""))
        ready(n)
        say("restarted", n, "at", height())
    stop.set()
    [it.join() for it in threads]
    time.sleep(12)
    say(dict(counts), "probes", waits)
    (chain := Replay()).go()
    say(
        chain.height,
        "blocks,",
        len(chain.rows),
        "payments,",
        len(chain.units),
        "units; backdated:",
        sum(it < 10**9 for it in chain.stamps.values()),
    )
    # What was accepted, can apply and has no deadline must not stay behind.
    left = [
        it
        for it in sent
        if it[0].nonce == m.account(chain.state.get(m.H(it[0].sender)))[1]
        and m.build(CHAIN, dict(chain.state), [it], m.NEVER, 10**18)
    ]
    for unit in left:
        fates = [
            call(n, f"/v1/transfers/{m.name_of(unit).hex()}")[1].get("status") for n in range(6)
        ]
        check(
            "pending" not in fates and "parked" not in fates,
            "payable and held",
            fates,
            unit[0].sender.hex()[:8],
            unit[0].nonce,
            len(unit),
            m.name_of(unit).hex(),
        )
    finals = {m.id_of(it): at for at, unit in chain.units.values() for it in unit}
    for unit in random.sample(sent, min(500, len(sent))):
        fate = call(random.randrange(6), f"/v1/transfers/{m.name_of(unit).hex()}")[1]
        if fate.get("code") != "not_yet_available" and fate.get("height", 0) <= chain.height:
            check(fate.get("height") == finals.get(m.name_of(unit)), "fate", fate)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(chain.statement, [it.address for it in payers] + [m.MARK, m.H(b"probe")]))
    fees = json.loads(ok(f"fees --json --height {chain.height}"))["total"]
    check(
        int(fees)
        + sum(
            m.account(it)[0]
            for key, it in chain.state.items()
            if len(it) < 32 and key != m.FEES_KEY
        )
        == sum(FIRST.values()),
        "supply",
    )
    receipts = {}
    for name, (at, unit) in random.sample(list(chain.units.items()), 12):
        code, out, err = run(f"receipt {name.hex()} --part 1")
        Path(f"r{name.hex()}").write_bytes(out.encode("latin1"))
        receipts[name] = at
        check(
            f"amount   {unit[0].amount}\n" in run(f"receipt --check r{name.hex()}")[1],
            "receipt",
            err,
        )
    raw = out.encode("latin1")
    ok(f"receipt --check r{name.hex()}")

    def forge(at):
        Path(f"f{at}").write_bytes(raw[:at] + bytes([raw[at] ^ 1 << at % 8]) + raw[at + 1 :])
        code, out, err = run(f"receipt --check f{at}")
        os.remove(f"f{at}")
        if code != 1:
            say("byte", at, "of", len(raw), code, out.replace("\n", " ")[-120:], err[-100:])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(forge, [*range(60), *range(60, len(raw), 7)]))
    show("db backup --home net/node0 backup")
    end(1)
    shutil.rmtree("net/node1/data")
    show("db restore --home net/node1 backup")
    show("db total --home net/node1")
    cut, protocol = refound("backup", homes=range(5))
    say("refounded at", cut, protocol)
    for name, at in receipts.items():
        check((run(f"receipt --renew r{name.hex()}")[0] == 0) == (at <= cut), "renewal", at)
    show("fees")


def switch():
    payers, counts, sent, paid = KEYS[:20] + shared(), collections.Counter(), [], []
    found({it.address: 10**6 for it in payers + KEYS[50:]}, OLD)
    for n in range(6):
        start(n, "", OLD)
    ready(*range(6))
    shop = m.H(b"shop")
    for it in range(50, 56):
        key_file(it, f"{it}.key")
    others.extend(
        [
            spawn(f"watch {kes(shop)} --from-height 1", "watch", OLD),
            spawn("db backup --home net/node0 old-backup --follow", "backup.log", OLD),
        ]
    )

    def payroll(key):
        name = f"run{key}-{sum(it == key for it in paid)}"
        Path(name + ".csv").write_text("address,amount,reference\n" + f"{kes(shop)},3,x\n" * 300)
        while (it := run(f"send --key {key}.key --csv {name}.csv --once {name}", OLD))[0]:
            say("old send", it[2][-160:]), time.sleep(1)
        paid.append(key)

    threads = [loop(lambda key=key: payroll(key), 0) for key in (50, 51)] + [
        loop(lambda: storm_of(payers, lambda: time.time() - BEGAN, counts, sent), 0.02)
        for _ in range(2)
    ]
    time.sleep(5)
    show("db backup --home net/node1 early", OLD)
    for n in range(5):
        end(n, signal.SIGTERM)
        if n == 4:
            Path("net/node4/config.toml").write_text(
                re.sub(r"(?m)^\[index\]$", "", Path("net/node4/config.toml").read_text())
                + "\n[index]\naccounts = true\n"
            )
        start(n)
        ready(n)
        until(lambda: n == 4 or status(n).get("voting"), "a vote")  # noqa: B023
    ENV["KESTREL_API"] = ",".join(map(url, [4, 0, 1, 2, 3]))
    show(f"statement {kes(shop)} --last 1 --anchors before.json")
    end(4, signal.SIGTERM)
    shutil.copytree("net/node4/data", "old-disk")
    start(4)
    epoch = height() // 8 + 3
    at = 8 * epoch
    show(
        f"validator switch --protocol 3 --epoch {epoch} --key net/governance/0.key --key net/governance/1.key"  # noqa: E501
    )
    until(lambda: height() >= at - 3, "the switch")
    end(3)
    shutil.rmtree("net/node3/data")
    start(3, "--fill off")
    until(lambda: height() >= at + 8 and status(3).get("voting"), "a joiner's vote")
    say("switched at about", at, [status(n).get("protocol") for n in range(6)])
    say(
        "the old follower:",
        nodes[5].poll(),
        call(5, f"/v1/accounts/{shop.hex()}"),
        call(5, f"/v1/accounts/{shop.hex()}?stale=true"),
        Path("node5.log").read_text()[-300:],
    )
    if nodes[5].poll() is None:
        end(5)
    start(5)
    show(f"statement {kes(shop)} --last 1 --anchors after.json")
    for it in range(3):
        ok(f"send --key 52.key --to {kes(shop)} --amount 3 --reference r{it} --also {kes(shop)}:3")
    end(1)
    time.sleep(5)
    start(1)
    time.sleep(8)
    stop.set()
    [it.join() for it in threads]
    ready(*range(6))
    time.sleep(3)
    first = next(
        h
        for h in range(1, height())
        if (it := call(0, f"/v1/blocks/{h}")[1]["transfers"]) and it[-1]["from"] == m.MARK.hex()
    )
    (chain := Replay()).go(switch=first)
    say("first trailer", first, dict(counts), len(chain.rows), "payments")
    total = 900 * len(paid) + 18
    watched = sum(
        int(it["amount"])
        for line in open("watch")  # noqa: SIM115
        for it in json.loads(line)["transfers"]  # noqa: SIM115
    )
    check(
        total == watched == int(json.loads(ok(f"balance {kes(shop)} --json", OLD))["balance"]),
        "old clients",
        total,
        watched,
    )
    for it in [shop, KEYS[0].address, KEYS[50].address]:
        say(chain.statement(it, first)[-330:])
    for it in ["before", "after"]:
        show(f"statement {kes(shop)} --anchors {it}.json --csv")
    say(
        "the old backup:",
        others[1].poll(),
        os.listdir("old-backup"),
        Path("backup.log").read_text()[-300:],
    )
    for it in others:
        if it.poll() is None:
            it.terminate(), it.wait()
    end(4)
    shutil.rmtree("net/node4/data")
    shutil.copytree("old-disk", "net/node4/data")
    start(4)
    until(lambda: status(4).get("complete") and height(4) > chain.height, "an old disk")
    chain.statement(KEYS[1].address, first)
    end(5)
    for binary in (OLD, NEW):
        shutil.rmtree("net/node5/data", ignore_errors=True)
        show("db restore --home net/node5 old-backup", binary)
        show("genesis --continue old-backup", binary)
    show("db total --home net/node5")
    show("db verify --home net/node5")
    show("db verify --home net/node5", OLD)
    show("run --home net/node5", OLD, kill=8)
    show("db backup --home net/node0 full")
    show("genesis --continue full", OLD)
    show("db backup --home net/node0 by-old", OLD)
    show(f"genesis --continue old-backup --height {first - 3}")
    # Every disk is lost, and the state is rolled across the switch.
    cut, protocol = refound("old-backup")
    say("refounded at", cut, protocol)
    show(f"send --key 52.key --to {kes(shop)} --amount 4 --reference anew")
    show(f"send --key 53.key --to {kes(shop)} --amount 4", OLD)
    show("fees")
    chain.go = None
    again = Replay(dict(chain.states[min(cut, chain.height)]))
    again.go(switch=0 if protocol == 3 else 10**9)


def deaf():
    """A node that answers all but takes no payment, and lies about times if told to."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self, body=None):
            if self.path in ("/v1/transfers", "/v1/bundles"):
                return self.close_connection
            try:
                it = opener.open(
                    urllib.request.Request(
                        url(4) + self.path,
                        body,
                        {"Content-Type": self.headers["Content-Type"]} if body else {},
                    )
                )
            except urllib.error.HTTPError as error:
                it = error
            data = it.read()
            if self.path.startswith("/v1/heights") and lies:
                data = json.dumps(lies[0](json.loads(data))).encode()
            with contextlib.suppress(OSError):
                (
                    self.send_response(it.status),
                    self.send_header("Content-Type", it.headers["Content-Type"]),
                    self.send_header("Content-Length", len(data)),
                    self.end_headers(),
                    self.wfile.write(data),
                )

        def do_POST(self):
            self.do_GET(self.rfile.read(int(self.headers["Content-Length"])))

    lies = []
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 21000), Handler).serve_forever,
        daemon=True,
    ).start()
    return "http://127.0.0.1:21000", lies


SPAN = int(os.environ.get("SPAN", 130))


def payers():
    """Each job is signed, copied to three machines, and then paid, killed, crossed by rivals and cancelled at random."""  # noqa: E501
    found({it.address: 10**6 for it in KEYS}, flags="--index")
    for n in range(5):
        start(n)
    ready(*range(5))
    (proxy, _), jobs = deaf(), []

    def job(index, number):
        rng, key, home = random.Random(random.random()), KEYS[index], f"{FOLDER}/k{index}"
        to = [m.H(b"%d %d %d" % (index, number, it)) for it in range(rng.choice([3, 7, 24]))]
        kind = rng.choice(
            ["plain", "reference", "split", "payroll", "payroll", "plain payroll", "plain payroll"]
        )
        if "payroll" in kind:

            def terms(at):
                return (
                    f"{rng.choice(['', 'r'])},{['', at // 3][at // 3 % 2]}"
                    if kind == "payroll"
                    else ","
                )

            Path(f"{home}/{number}.csv").write_text(
                "address,amount,reference,split\n"
                + "".join(f"{kes(it)},5,{terms(at)}\n" for at, it in enumerate(to))
            )
            what = f"--csv {home}/{number}.csv --total {5 * len(to)}"
        else:
            to = to[:3] if kind == "split" else to[:1]
            what = (
                f"--to {kes(to[0])} --amount 5 "
                + {
                    "plain": "",
                    "reference": "--reference x",
                    "split": " ".join(f"--also {kes(it)}:5" for it in to[1:]),
                }[kind]
            )
        within = f" --within {rng.choice([5, 8, 12])}s" * (
            "plain" not in kind and rng.random() < 0.3
        )
        line, log = f"send --key my.key --once {number}.json {what}", []
        it = sp.Popen(
            [NEW, *(line + within).split(), "--api", proxy],
            cwd=f"{home}/0",
            env=ENV,
            stdin=sp.DEVNULL,
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        while it.poll() is None and not os.path.exists(f"{home}/0/{number}.json"):
            time.sleep(0.05)
        if it.poll() is None:
            it.kill(), it.wait()
        if not os.path.exists(f"{home}/0/{number}.json"):
            return say(
                "not signed", index, number, run(line + within, cwd=f"{home}/0", kill=0.01)[0]
            )
        for copy in "1234":
            shutil.copy(f"{home}/0/{number}.json", f"{home}/{copy}")

        def rival():
            nonce = int(
                call(0, f"/v1/accounts/{key.address.hex()}?stale=true")[1].get("nonce", 0)
            ) + rng.choice([0, 0, 0, 1, 3])
            unit = rng.choice(
                [
                    key.pay(CHAIN, m.H(b"rival"), 1, nonce),
                    m.bundle(
                        CHAIN,
                        key,
                        nonce,
                        [(m.H(b"rival"), 1, b"")] * rng.choice([1, 2, 5]),
                        height() + 5,
                    ),
                ]
            )
            call(rng.randrange(5), "/v1/bundles" if unit[1:] else "/v1/transfers", m.join(unit))
            time.sleep(rng.choice([0, 0.5, 2.5]))

        def act(what, copy, kill=None, binary=NEW):
            it = run(
                line.split(" --total")[0]
                if binary == OLD
                else line
                if what == "send"
                else f"cancel {number}.json --key my.key",
                binary,
                kill,
                f"{home}/{copy}",
            )
            log.append((what, copy, *it))
            return it[0]

        cancels = rng.random() < 0.5
        for _ in range(3):
            if rng.random() < 0.6:
                rival()
            both = [
                threading.Thread(
                    target=act,
                    args=(
                        "cancel" if cancels and rng.random() < 0.6 else "send",
                        copy,
                        rng.choice([0.05, 0.3, 0.8, 1.5, 4]),
                    ),
                )
                for copy in rng.sample("012", 2)
            ]
            [it.start() for it in both], [it.join() for it in both]
        for copy in "0123":
            if not any(act("send", copy) in (0, 5) for _ in range(3)):
                check(False, "no end", index, number, kind, within, log[-1])
        if "plain" in kind:
            act("send", "4", 5, OLD)
            [os.remove(it) for it in Path(f"{home}/4").glob("*.last-payment")]
        jobs.append((index, number, kind + within, to, log, line))

    def worker(index):
        for copy in "01234":
            key_file(index, f"k{index}/{copy}/my.key")
        for number in range(99):
            if time.time() - BEGAN < SPAN:
                job(index, number)

    with ThreadPoolExecutor(14) as pool:
        all = [pool.submit(worker, it) for it in range(14)]
        time.sleep(SPAN - 40)
        show("db backup --home net/node0 backup")
        [it.result() for it in all]
    (chain := Replay()).go()
    tally = collections.Counter()
    for index, number, kind, to, log, _ in jobs:
        got = [m.account(chain.state.get(m.H(it)))[0] for it in to]
        tally[kind.split(" --")[0], "all" if min(got) else "some" if max(got) else "none"] += 1
        check(max(got) <= 5, "paid twice", index, number, kind, got)
        for what, copy, code, out, err in log:
            rows = (
                [it["result"] for it in csv.DictReader(io.StringIO(out))]
                if "payroll" in kind and code >= 0
                else []
            )
            holds = all_(
                it == "open" or (it == "paid") == bool(amount) for it, amount in zip(rows, got)
            )
            holds &= {
                ("send", 0): min(got) == 5,
                ("send", 5): not min(got),
                ("cancel", 0): not max(got),
            }.get((what, code), code in (1, -9))
            check(
                holds and ("never will be:" not in err + out or not max(got)),
                "report",
                index,
                number,
                kind,
                what,
                copy,
                code,
                got,
                out,
                err,
            )
            if code == 1:
                tally[
                    what,
                    copy == "4",
                    re.sub(r"kes1\w+|\d+", "", err.strip().splitlines()[-1])[-110:],
                ] += 1
    say(len(jobs), "jobs")
    [say(*it) for it in sorted(tally.items(), key=str)]
    cut, _ = refound("backup")
    say("refounded at", cut)
    tally.clear()
    ends = {}

    def again(index):
        for _, number, _kind, _to, _log, line in random.sample(
            own := [it for it in jobs if it[0] == index], len(own)
        ):
            line += " --carry-over" * line.startswith("send")
            ends[index, number] = [run(line, cwd=f"k{index}/{copy}") for copy in "030"]

    with ThreadPoolExecutor(14) as pool:
        list(pool.map(again, range(14)))
    (after := Replay(dict(chain.states[cut]))).go()
    for index, number, kind, to, log, _ in jobs:  # noqa: B007
        got, before = ([m.account(it.state.get(m.H(a)))[0] for a in to] for it in (after, chain))
        codes = [it[0] for it in ends[index, number]]
        tally[tuple(codes)] += 1
        check(
            max(got) <= 5
            and (0 not in codes or min(got))
            and (5 not in codes or not min(got))
            and all_(a <= b for a, b in zip(got, before)),
            "after the refounding",
            index,
            number,
            kind,
            codes,
            got,
            before,
        )
        if 1 in codes:
            check(False, index, number, kind, codes, ends[index, number][codes.index(1)][2][-200:])
    say(dict(tally))


def users():
    found({it.address: 10**6 for it in KEYS[:9]} | {KEYS[9].address: 30}, flags="--index")
    for n in range(5):
        start(n)
    ready(*range(5))
    (proxy, lies), shop = deaf(), kes(m.H(b"shop"))
    for it in range(10):
        key_file(it, f"{it}.key")

    def pay(key, more):
        return f"send --key {key}.key --to {shop} {more}"

    for text in ["a;=1+1", "May 2027", "=cmd|x", "<b>"]:
        ok(pay(0, "--amount 5 --reference").split() + [text])
    month = f"statement {shop} --month {time.strftime('%Y-%m', time.gmtime())}"
    say(ok(month + " --csv"))
    last = height() - 1
    lies[:] = [lambda it: it if it["exists"] else {"height": last, "exists": True}]
    check("none is missing" not in show(f"{month} --api {proxy}")[1], "a month lacks a row")
    lies.clear()
    late = pay(9, "--amount 100 --within 3s --name late")
    show(late)
    time.sleep(4)
    ok(f"send --key 1.key --to {kes(KEYS[9].address)} --amount 500")
    check(show(late)[0] == 5, "funded late, and paid")
    Path("p.json").write_text(
        ok(f"policy --threshold 2 {' '.join(kes(it.address) for it in KEYS[:3])}")
    )
    treasury = json.load(open("p.json"))["address"]  # noqa: SIM115
    ok(f"send --key 1.key --to {treasury} --amount 500")
    (
        ok(f"send --policy p.json --key 0.key --to {shop} --amount 9 --out rent.json"),
        ok("sign rent.json --key 1.key"),
        ok("cancel rent.json --key 0.key --out stop.json"),
        ok("sign stop.json --key 1.key"),
    )
    ok("submit rent.json")
    check(show("submit stop.json")[0] != 5, "paid, and exit code 5")
    show("cancel rent.json --out stop2.json")
    show("cancel stop.json --out stop3.json")
    for field, value in [
        ("unused_at", 2**64 - 1),
        ("unused_at", height()),
        ("unused_at", 0),
        ("nonce", str(2**64 - 1)),
        ("parts", []),
        ("last_height", "1"),
        ("policy", None),
    ]:
        Path("odd.json").write_text(json.dumps(json.load(open("rent.json")) | {field: value}))  # noqa: SIM115
        say(field, value)
        check(show("submit odd.json", kill=6)[0] in (0, 1, 2, -9), field)
    for line in [
        pay(2, "--all --reference all"),
        f"balance {kes(KEYS[2].address)}",
        pay(3, f"--amount {2**64 - 1} --also {shop}:{2**64 - 1}"),
        pay(3, "--amount 1 --within 36525d"),
        pay(3, f"--amount 1 --nonce {2**64 - 1} --out far.json"),
        f"send --key 3.key --to {kes(m.MARK)} --amount 1",
        f"transfer {m.id_of(m.trailer(last, 0, [0])[0]).hex()}",
        "cancel nothing --key 3.key",
        "fees --height 0",
        f"fees --height {2**64 - 1}",
        f"statement {shop} --month 1970-01",
        f"statement {shop} --month 9998-12",
        f"statement {shop} --from-height {2**64 - 1}",
    ]:
        check(show(line, kill=40)[0] != 101, line)
    # A split that has lost its first nonce, and whose command is killed once it has saved the successor.  # noqa: E501
    split = pay(4, f"--amount 1 --also {shop}:1 --also {shop}:1 --name s")
    run(f"{split} --api {proxy}", kill=3)
    call(0, "/v1/transfers", m.join(KEYS[4].pay(CHAIN, m.H(b"rival"), 1, 0)))
    time.sleep(4)
    run(f"{split} --api {proxy}", kill=3)
    show(pay(4, "--amount 2 --name next"))
    show(split)
    show(pay(4, "--amount 2 --name next"))
    for n in (1, 2):
        nodes[n].send_signal(signal.SIGSTOP)
    time.sleep(6)
    threading.Timer(14, lambda: [nodes[n].send_signal(signal.SIGCONT) for n in (1, 2)]).start()
    while (code := show(pay(5, f"--amount 77 --within 5s --name halt --api {url(0)}"))[0]) not in (
        0,
        2,
        4,
        5,
    ):
        time.sleep(1)
    check(code == 5, "sent in a halt, and paid")
    if os.environ.get("THEN"):
        sp.run(os.environ["THEN"], shell=True, env=ENV)


def flood():
    """A stranger without funds sends the dearest bundles there are. Then every state is lost, and rolled from a backup."""  # noqa: E501
    found({KEYS[59].address: 10**9}, flags="--index")
    for n in range(5):
        start(n)
    ready(*range(5))
    waits, counts, rich = [], collections.Counter(), m.Key("key 59")
    show("db backup --home net/node0 backup")
    policy, forger = m.Policy(16, KEYS[:16], KEYS[:16]), m.Key("forger")
    forger.address = rich.address
    kinds = [
        [
            m.bundle(CHAIN, payer, it % 3, [(rich.address, 1, b"")], last, salt=m.u64(it))
            for it in range(count)
        ]
        for payer, last, count in [
            (policy, m.NEVER, 1500),
            (policy, 1, 600),
            (forger, m.NEVER, 4000),
            (m.Key("poor"), m.NEVER, 4000),
        ]
    ]
    batches = [
        b"".join(map(m.join, all[at : at + size]))
        for all in kinds
        for size in (4096 // len(all[0]), 4)
        for at in range(0, min(len(all), 10 * size), size)
    ]

    def send():
        link = http.client.HTTPConnection(
            "127.0.0.1", 20000 + 3 * random.randrange(5), 8, ("127.0.0.2", 0)
        )
        try:
            link.request(
                "POST",
                "/v1/bundles",
                random.choice(batches),
                {"Content-Type": "application/octet-stream"},
            )
            counts[link.getresponse().status] += 1
        except OSError:
            counts[0] += 1
        finally:
            link.close()

    threads = [probe(59, waits)]
    time.sleep(12)
    say("before", waits)
    calm, first = len(waits), height()
    threads += [loop(send, 0) for _ in range(6)]
    time.sleep(25)
    say("in the flood", waits[calm:], dict(counts), height() - first, "blocks in 25 s")
    stop.set()
    [it.join() for it in threads]
    (chain := Replay()).go()
    check({it[2].sender for it in chain.rows} == {rich.address}, "junk is final")
    for n in range(5):
        end(n), shutil.rmtree(f"net/node{n}/data/state")
    config = Path("net/node0/config.toml")
    config.write_text(
        re.sub(r"(?m)^\[chain\]$", f'[chain]\nbackups = ["{FOLDER}/backup"]', config.read_text())
    )
    for n in range(5):
        start(n)
    until(
        lambda: all_(status(n).get("complete") and status(n).get("ready") for n in range(5)),
        "the roll",
    )
    check(
        show(f"send --key probe.key --to {kes(rich.address)} --amount 1 --reference after")[0] == 0,
        "after the roll",
    )
    chain.go()
    say(chain.statement(m.H(b"probe")))


def events(node: int, counts: collections.Counter[tuple[object, ...]]) -> None:
    """Counts a node's abstentions and votes from now on."""

    def read() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in opener.open(url(node) + "/v1/events"):
                if line.startswith(b"data:") and (it := json.loads(line[5:]))["type"] != "final":
                    counts[node, it.get("step") or it.get("reason") or it["type"]] += 1
                    views[node, it.get("step") or it.get("reason")].add((it["epoch"], it["view"]))

    threading.Thread(target=read, daemon=True).start()


views: dict[tuple[int, str], set[tuple[int, int]]] = collections.defaultdict(set)


def backdating() -> None:
    """OLD is a build with backdating-leader.patch, which the nodes in LIARS run."""
    liars = [int(it) for it in os.environ.get("LIARS", "2")]
    honest, payers = [n for n in range(4) if n not in liars], KEYS[:20] + shared()
    found({it.address: 10**6 for it in payers})
    for n in range(4):
        start(n, *(("--misbehave false_stamp", OLD) if n in liars else ()))
    ready(*range(4))
    counts: collections.Counter[tuple[object, ...]] = collections.Counter()
    for n in range(4):
        events(n, counts)
    sent, ends = [], time.time() + SPAN

    def nonce(payer: m.Key) -> int:
        return int(call(0, f"/v1/accounts/{payer.address.hex()}?stale=true")[1]["nonce"])

    def offer(slack: int, batch: list[tuple[m.Key, list[m.Record]]]) -> bool:
        """Funded, well signed and a minute late. The liar takes them after a block of its own."""
        last = height(liars[0]) + slack, int(time.time()) - 60
        rows = [[(m.H(b"shop"), 5, b"")] * random.choice([1, 2, 16]) for _ in payers]
        batch[:] = [(a, m.bundle(CHAIN, a, b, c, *last)) for a, b, c in zip(payers, nonces, rows)]
        reply = call(liars[0], "/v1/bundles", b"".join(m.join(it) for _, it in batch))[1]
        return bool(reply.get("accepted"))

    # The liar's next turn is about four blocks later, so the heights race with it.
    for slack in itertools.cycle([4, -1, 3, 5, 2, 4, 6]):
        if time.time() > ends:
            break
        nonces, batch = list(map(nonce, payers)), []
        until(functools.partial(offer, slack, batch), "a backdated block")
        sent, now = sent + [it for _, it in batch], height()
        until(lambda now=now: height() >= now + 5, "a turn of each leader")
        # A rival uses each nonce that is left, so that the liar can make valid blocks again.
        for payer, unit in batch:
            rival = m.bundle(CHAIN, payer, unit[0].nonce, [(m.H(b"rival"), 1, b"")])
            call((honest or liars)[0], "/v1/bundles", m.join(rival))
        until(lambda batch=batch: all(nonce(a) > b[0].nonce for a, b in batch), "the rivals")
    chain, margins = Replay(), collections.Counter()
    chain.go()
    backdated = sum(it / 1000 < BEGAN - 100 for it in chain.stamps.values())
    for unit in sent:
        if paid := chain.units.get(m.name_of(unit)):
            margins[m.terms_of(unit[0]).last_height - paid[0]] += 1
    check(min(margins, default=1) == 0, "none was final at exactly its last height")
    # The liar logs each height at which it has proposed a bundle that was past its last one.
    logs = "".join(Path(f"node{n}.log").read_text() for n in liars)
    tried = set(re.findall(r"PAST_HEIGHT (\d+)", logs))
    check(len(tried) >= 3 and backdated >= 3, "too little was tried")
    refused = set().union(*(views[n, "its last height has passed"] for n in honest))
    check(not any(views[n, "notarize"] & refused for n in honest), "a vote for a refused block")
    say(chain.height, "blocks,", backdated, "backdated;", len(tried), "proposed past a height")
    say(len(sent), "late bundles; final, by blocks to spare:", sorted(margins.items()))
    say(sorted(counts.items(), key=str))


def peers() -> None:
    """Sixteen addresses call each node's state port, as peers do, with bundles that are junk."""
    rich, treasury, payers = KEYS[58], m.Policy(2, KEYS[:3], KEYS[:2]), KEYS[20:52]
    found({it.address: 10**9 for it in [rich, treasury, KEYS[57], KEYS[59], *payers]})
    for n in range(5):
        start(n)
    ready(*range(5))
    stranger, forger = m.Policy(2, KEYS[3:6], KEYS[3:5]), m.Key("forger")
    stranger.address, forger.address = treasury.address, rich.address
    short, poor = m.Policy(2, KEYS[:3], KEYS[:1] * 2), m.Policy(16, KEYS[:16], KEYS[:16])
    bin = m.H(b"junk")

    def unit(payer: m.Key, rows: int = 2, **terms: int) -> list[m.Record]:
        return m.bundle(CHAIN, payer, 0, [(bin, 1, b"")] * rows, salt=os.urandom(8), **terms)

    kinds = {
        "stray seals": lambda: unit(treasury)[2:],
        "stray trailer": lambda: m.trailer(height() + 2, 0, [0] * 600),
        "no seals": lambda: unit(rich)[:2],
        "a seal short": lambda: unit(treasury)[:-1],
        "another's seal": lambda: unit(rich)[:2] + unit(rich)[2:],
        "shuffled": lambda: unit(treasury)[::-1],
        "17 payments": lambda: unit(rich, 17),
        "wrong policy": lambda: unit(stranger),
        "one signer twice": lambda: unit(short),
        "forged": lambda: unit(forger),
        "past its height": lambda: unit(rich, last_height=1),
        "past its second": lambda: unit(rich, last_second=1),
        "unfunded, 16 of 16": lambda: unit(poor),
    }
    stock = {name: [make() for _ in range(120)] for name, make in kinds.items()}
    counts: collections.Counter[tuple[object, ...]] = collections.Counter()
    votes: collections.Counter[tuple[object, ...]] = collections.Counter()
    waits: list[float] = []
    delays: list[float] = []

    def hand(node: int, service: str, records: list[m.Record], name: str) -> None:
        turn = m.u64(m.NEVER) * 2 + bytes(4) if service == "mempool" else b""
        headers = {"version": "attack 1 1000 1", "network": CHAIN.hex(), "lane": "urgent"}
        headers["instance"] = str(random.getrandbits(63))
        reply = sp.run(
            ["curl", "-sf", "-m5", "--noproxy", "*", "--http2-prior-knowledge"]
            + ["--interface", f"127.0.1.{random.randrange(1, 17)}", "--data-binary", "@-"]
            + [f"-Hkestrel-{key}: {value}" for key, value in headers.items()]
            + [f"http://127.0.0.1:{20002 + 3 * node}/{service}"],
            input=turn + b"\0" + m.varint(len(records)) + m.join(records),
            capture_output=True,
            check=False,
        )
        taken = reply.stdout[1:3] if service == "mempool" else reply.stdout
        counts[
            service, "failed" if reply.returncode else "taken" if any(taken) else "answered"
        ] += 1
        counts[name,] += len(records)

    def junk() -> None:
        name, service = random.choice(list(kinds)), random.choice(["mempool", "adopt", "carry"])
        units = random.sample(stock[name], random.choice([1, 3, 6] + [120] * (service != "adopt")))
        if random.random() < 0.5:
            # Funded and well signed neighbours get it past the sample. They never come due.
            far = random.randrange(2**32, 2**33)
            units = units[:2] + [KEYS[57].pay(CHAIN, bin, 1, far + it) for it in range(12)]
            random.shuffle(units)
        hand(random.randrange(5), service, [it for unit in units for it in unit], name)

    nonces: collections.Counter[bytes] = collections.Counter()

    def pay(spoils: bool) -> None:
        """An honest bundle. Before it, every leader gets its payments with a spoilt seal."""
        payer = payers[len(delays) % len(payers)]
        good = m.bundle(CHAIN, payer, nonces[payer.address], [(m.H(b"shop"), 1, b"")] * 2)
        nonces[payer.address] += 2
        for n in range(4 * spoils):
            for bad in (good[:2], [*good[:2], good[2]._replace(tail=bytes(64))]):
                hand(n, "mempool", bad, "an honest one, spoilt")
        began, fate = time.time(), f"/v1/transfers/{m.name_of(good).hex()}?wait_ms=5000"
        check(call(4, "/v1/bundles", m.join(good))[1].get("accepted") == 1, "an honest one refused")
        until(lambda: call(4, fate)[1].get("status") == "final", "an honest bundle", 20)
        delays.append(round(time.time() - began, 1))

    # The calls are well made: a good bundle that comes only this way is paid.
    for payer, service in zip(payers, ["mempool", "adopt", "carry"]):
        good = m.bundle(CHAIN, payer, 0, [(m.H(b"shop"), 1, b"")] * 2)
        nonces[payer.address] += 2
        hand(0, service, good, "good")
        fate = f"/v1/transfers/{m.name_of(good).hex()}"
        until(lambda fate=fate: call(0, fate)[1].get("status") == "final", service, 12)
    for n in range(4):
        events(n, votes)
    threads = [probe(59, waits)]
    while len(delays) < 10:
        pay(False)
    say("before: the command", waits, "bundles", delays)
    calm, first, began = len(waits), height(), time.time()
    threads += [loop(junk, 0) for _ in range(4)]
    while time.time() < began + SPAN:
        pay(True)
    say(height() - first, "blocks in", round(time.time() - began, 1), "s", dict(votes))
    say("in the flood: the command", sorted(waits[calm:]), "bundles", sorted(delays[10:]))
    check({it[1] for it in votes} == {"proposal", "notarize", "finalize"}, "a turn was lost")
    stop.set()
    [it.join() for it in threads]
    say(dict(counts))
    (chain := Replay()).go()
    check(all(it[2].to != bin for it in chain.rows), "junk is final")


def payroll_worker(index: int, rate: float, ends: "multiprocessing.synchronize.Event") -> None:
    """Sends bundles of 16 payments, a tenth of them to one account, while the node keeps up."""
    payers = [m.Key(f"payer {index} {it}") for it in range(960)]
    rng, busy = random.Random(index), m.H(b"busy")
    others = [m.H(b"idle %d" % it) for it in range(600)] + [it.address for it in payers]
    rows = [(busy if rng.random() < 0.1 else rng.choice(others), 1, b"") for _ in range(1 << 16)]
    for turn in itertools.count():
        began, units = time.time(), []
        for payer in payers[turn % 4 :: 4]:
            at = rng.randrange(len(rows) - 16)
            units += m.bundle(CHAIN, payer, turn // 4 * 16, rows[at : at + 16])
        while status(index).get("pending_transfers", 0) > 3 * rate or (
            call(index, "/v1/bundles", m.join(units))[0] != 202
        ):
            if ends.wait(0.1):
                return
        if ends.wait(max(0, began + 240 * 16 / rate - time.time())):
            return


def wallet() -> None:
    """Times statements after SPAN blocks of about RATE payments, or once FOLDER/enough exists.

    The follower with the index keeps its home at the new path DISK, if that is set.
    """
    payers = [m.Key(f"payer {index} {it}") for index in range(3) for it in range(960)]
    balances = {it.address: 10**12 for it in [*payers, KEYS[0]]}
    found(balances, flags="--index --blank 1 --block-limit 65535 --history-blocks 60")
    config = Path("net/node4/config.toml")
    config.write_text(re.sub(r"(?m)^history_blocks.*$", "", config.read_text()))
    if disk := os.environ.get("DISK"):
        os.symlink(shutil.move("net/node4", disk), "net/node4")
    for n in (0, 1, 2, 4):
        start(n)
    ready(0, 1, 2, 4)
    ends, rate = multiprocessing.Event(), int(os.environ.get("RATE", 50_000)) / 3
    workers = [
        multiprocessing.Process(target=payroll_worker, args=(it, rate, ends), daemon=True)
        for it in range(3)
    ]
    for it in workers:
        it.start()

    def account(address: bytes) -> dict[str, str]:
        return call(0, f"/v1/accounts/{address.hex()}?stale=true")[1]

    # The wallet gets one payment for each block, whose amount is its number.
    purse, count, last = m.H(b"wallet"), 0, 0
    while last < SPAN and not Path("enough").exists():
        if (now := height()) > last:
            body = m.join(KEYS[0].pay(CHAIN, purse, count + 1, count))
            count += call(0, "/v1/transfers", body)[0] == 202
            if now // 60 > last // 60:
                say("height", now, "follower", height(4), "fees", call(0, "/v1/fees")[1])
            last = now
        time.sleep(0.05)

    def timed(node: int, address: bytes, rows: int, flags: str = "", cold: bool = False) -> None:
        took = []
        for _ in range(5):
            for path in Path("net/node4/data").rglob("*") if cold else ():
                with contextlib.suppress(OSError), open(path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            # A node polls twice a second at most, so a command waits for the last one's poll.
            time.sleep(0 if flags else random.random())
            began = time.time()
            line = f"statement {kes(address)} --last {rows} --csv --api {url(node)} {flags}"
            code, out, err = run(line, kill=20)
            took.append(round(1000 * (time.time() - began)))
            got = list(csv.DictReader(io.StringIO(out)))
            check(code == 0 and len(got) == rows, line, code, len(got), err)
            if address == purse and got:
                amounts = [int(it["credit"]) for it in got]
                check(amounts == list(range(amounts[0], amounts[0] + rows)), "amounts")
                check(int(got[-1]["balance"]) == sum(range(amounts[-1] + 1)), "balance")
        blocks = len({it["height"] for it in got})
        say(f"node {node} {flags} cold={cold}: {rows} rows in {blocks} blocks, ms", took)
        if not reports:
            reports.append(err), say(err)

    reports: list[str] = []
    most = min(1000, count - 10)
    say("under load")
    for rows in (min(50, most), most):
        timed(4, purse, rows, "--stale")
    ends.set()
    for it in workers:
        it.join()
    until(lambda: not any(status(n)["pending_transfers"] for n in range(3)), "the backlog")
    until(lambda: height(4) >= height(), "the follower")
    say(sum(int(account(it.address)["nonce"]) for it in payers), "payments in", height(), "blocks")
    say(
        sp.run(["du", "-md2", "net/node4/data"], capture_output=True, text=True, check=False).stdout
    )
    start(3, "--fill off")
    ready(3)
    for node, flags, cold in itertools.product((3, 4), ("--stale", ""), (True, False)):
        for rows in (min(50, most), most):
            timed(node, purse, rows, flags, cold)
        say("complete:", status(node)["complete"])
    for rows in (50, 1000):
        timed(3, m.H(b"busy"), rows, "--stale", True)


try:
    globals()[SCENARIO]()
finally:
    stop.set()
    for n in list(nodes):
        end(n)
    for it in others:
        if it.poll() is None:
            it.kill(), it.wait()
    for log in Path().glob("node*.log"):
        for line in [it for it in log.read_text().splitlines() if "panick" in it or "ERROR" in it][
            :4
        ]:
            say(log, line[:300])
    say(len(broken), "broken")
sys.exit(bool(broken))
