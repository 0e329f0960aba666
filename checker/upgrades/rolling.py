"""`rolling.py FOLDER NEW OLD OLD_SOURCE`: upgrades a loaded network of 728ee5cb by the runbook.

The nodes go one at a time, and get archives and a bound on their history. Two are rolled back, and
the chain then switches to protocol 3. The command, the TypeScript client and the exchange's program
of 728ee5cb pay and watch all along. The TypeScript clients of this checkout and of OLD_SOURCE must
be built. Needs `faketime`, which ages the chain until it has a whole file of blocks to delete.
"""

import glob
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import network
from network import SHOP, Network, Node, check, ok, run, say, spawn, until

FOLDER, NEW, OLD, OLD_SOURCE = map(os.path.abspath, sys.argv[1:5])
HERE = Path(__file__).resolve().parent
ARCHIVES = ["/run/archive-a", "/run/archive-b"]
NEW_SETTINGS = f"archive = {json.dumps(ARCHIVES)}\nhistory_mb = 1\n"
RATE = 300

owed: list[int] = []
outcomes: Counter[tuple[str, int]] = Counter()


def age(nodes: list[Node]) -> None:
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    for node in nodes:
        node.start(OLD, LD_PRELOAD=library, FAKETIME="-6h x15")
    until(lambda: nodes[0].height() > 1040, "an aged chain", 400)
    for node in nodes:
        node.stop()


def edit_config(node: Node, old: str, new: str) -> None:
    path = node.home / "config.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def stop_by_the_gate(node: Node) -> None:
    node.ok("wait --for safe-to-stop --timeout 2m")
    node.stop()


def upgrade(node: Node) -> None:
    stop_by_the_gate(node)
    edit_config(node, "[chain]\n", "[chain]\n" + NEW_SETTINGS)
    node.start(NEW)
    node.ok("wait --for complete --timeout 2m")


def roll_back(node: Node, flags: str = "") -> None:
    stop_by_the_gate(node)
    edit_config(node, NEW_SETTINGS, "")
    if flags:
        node.ok(flags)
    node.start(OLD)
    node.ok("wait --for history --timeout 2m")


def has_deleted(node: Node) -> bool:
    return not (node.home / "data/chain/0000000000.blocks-v1").exists()


def pay_by_command(kind: str, line: str, amounts: list[int]) -> None:
    """A third of the first tries are killed within 1.5 s, unless they have ended."""
    owed.extend(amounts)
    for seconds in [random.choice([random.uniform(0, 1.5), 60, 60]), *[60] * 5]:
        code, printed = run(OLD, line, seconds)
        outcomes[kind, code] += 1
        if code == 0:
            return
        if code > 0:
            say(kind, "failed:", printed[-200:])
    check(False, "never paid:", line)


def pay_by_library(app: str, key: int, amounts: list[int], sends: bool) -> bool:
    words = ["node", f"{app}/payer.mjs", f"{key}.key", f"saved-{amounts[0]}", *map(str, amounts)]
    env = os.environ | {"SHOP": SHOP.hex(), "SEND": "1" * sends}
    code = spawn(words, "library.log", env=env).wait()
    outcomes["library", code] += 1
    return code == 0


def pay_anew_by_library() -> None:
    amounts = list(itertools.islice(network.amounts, random.choice([1, 20])))
    owed.extend(amounts)
    check(any(pay_by_library("old", 12, amounts, True) for _ in range(5)), "never paid:", amounts)


def install_clients(first_height: int) -> None:
    for app, source in ("old", Path(OLD_SOURCE)), ("new", HERE.parents[1]):
        Path(app, "node_modules").mkdir(parents=True)
        Path(app, "node_modules/kestrel-client").symlink_to(source / "clients/typescript")
        shutil.copy(HERE / "payer.mjs", app)
    guide = Path(OLD_SOURCE, "docs/exchange.md").read_text()
    Path("old/deposits.mjs").write_text(guide.split("```js\n")[1].split("```")[0])
    Path("shop.key").write_text(network.model3.H(b"shop").hex())
    Path("shop.key").chmod(0o600)
    Path("customers.txt").write_text(f"shop {ok(OLD, 'address shop.key')}\n")
    Path("start.json").write_text(json.dumps({"height": first_height}))
    with open("checkpoint.json", "w") as file:
        subprocess.run([OLD, "validator", "checkpoint"], stdout=file, check=True)


def test() -> None:
    net = Network(OLD, followers=2, flags="--memory-mb 32 --retain-blocks 20")
    nodes, straggler = net.nodes, net.nodes[5]
    for node in nodes:
        edit_config(node, "[chain]\n", "[chain]\nindexed_blocks = 30\n")
    for path in ARCHIVES:
        network.mount(Path(path))
    age(nodes[:4])
    for node in nodes:
        node.start(OLD)
    for node in nodes:
        node.ok("wait --for history --timeout 2m")
    first = net.height()
    os.environ["KESTREL_API"] = ",".join(it.url for it in [straggler, *nodes[:5]])

    install_clients(first)
    network.serve_deafly(nodes[2])
    with_checkpoint = os.environ | {"KESTREL_CHECKPOINT": "checkpoint.json"}
    address = Path("customers.txt").read_text().split()[1]
    readers = [
        spawn([OLD, "watch", address, "--from-height", "1"], "watch.jsonl"),
        spawn(["node", "old/deposits.mjs"], "deposits.log", env=with_checkpoint),
    ]
    follow = ["db", "backup", "--home", str(nodes[3].home), "backup", "--follow"]
    backup = spawn([OLD, *follow], "backup.log")
    steps: list[tuple[Callable[[], object], float]] = [
        (lambda: net.send(RATE // 2), 0.5),
        (lambda: [net.query(it) for it in nodes], 0.2),
        (lambda: pay_by_command("payment", *network.payment(10, "--once NAME")), 0.1),
        (lambda: pay_by_command("payroll", *network.payroll(11, 100)), 1),
        (pay_anew_by_library, 3),
    ]
    end = threading.Event()
    clients = [network.repeat(step, pause, end) for step, pause in steps]
    left = {binary: network.leave_payments(OLD, key, True) for binary, key in [(OLD, 0), (NEW, 5)]}
    saved = [(app, key, [next(network.amounts)]) for app, key in [("old", 13), ("new", 14)]]
    for _, key, amounts in saved:
        check(pay_by_library("old", key, amounts, sends=False), "no payment was saved")

    upgrade(nodes[0])
    upgrade(nodes[1])
    # A joiner beside nodes of both builds. It keeps the paths that it verifies in its log.
    nodes[1].ok("wait --for safe-to-wipe --timeout 2m")
    nodes[1].stop()
    nodes[1].wipe()
    nodes[1].start(NEW, "--fill off")
    nodes[1].ok("wait --for voting --timeout 2m")
    roll_back(nodes[1], "db fold")
    until(lambda: has_deleted(nodes[0]), "a deletion beside old nodes", 200)
    roll_back(nodes[0])
    # The nodes share /run/kestrel, and only those two have had marks.
    for marks in glob.glob("/run/kestrel/kestrel-marks-*") + glob.glob("/dev/shm/kestrel-marks-*"):
        shutil.rmtree(marks)
    for node in nodes[:5]:
        upgrade(node)

    until(lambda: all(map(has_deleted, nodes[:5])), "deletions on all upgraded nodes", 200)
    straggler.stop()
    straggler.wipe()
    straggler.start(OLD)
    straggler.ok("wait --for history --timeout 2m")

    ok(NEW, "validator list --ask")
    switch = net.switch(NEW, 3)
    for flags in "--reference invoice --name NAME", "--within 60s --name NAME":
        line, amounts = network.payment(15, flags)
        owed.extend(amounts)
        ok(NEW, line)
    for binary, payments in left.items():
        owed.extend(it for _, amounts in payments for it in amounts)
        for line, _ in payments * 2:
            ok(binary, line)
    for app, key, amounts in saved:
        owed.extend(amounts)
        check(all(pay_by_library(app, key, amounts, True) for _ in "12"), app, "leaves it open")
    check(straggler.height() < switch, "the old follower has passed the switch")
    say("the old follower:", straggler.process and straggler.process.poll())
    if straggler.process and straggler.process.poll() is None:
        straggler.stop()
    straggler.start(NEW)
    straggler.ok("wait --for history --timeout 2m")
    say("the old backup:", backup.poll(), Path("backup.log").read_text()[-400:])
    backup.terminate()
    backup.wait()
    nodes[3].ok("db backup backup")

    end.set()
    for client in clients:
        client.join()
    net.drain()
    last = net.height()
    blocks = nodes[0].blocks(last)
    paid = net.judge(blocks)
    check(
        sorted(paid) == sorted(owed), "paid wrongly:", Counter(paid).items() ^ Counter(owed).items()
    )
    for node in nodes[1:]:
        served = node.blocks(last)
        for name in "header", "transfers":
            check([it[name] for it in served] == [it[name] for it in blocks], node.name, name)
    time.sleep(3)
    check([it.poll() for it in readers] == [None, None], "a reader has ended")
    watched = re.findall(r'"amount": *"?(\d+)', Path("watch.jsonl").read_text())
    check(list(map(int, watched)) == paid, "`watch` printed", len(watched), "of", len(paid))
    books = json.loads(Path("books.json").read_text())
    check(int(books["credit"]["shop"]) == sum(paid), "the exchange credited", books["credit"])
    times = [it["timestamp"] for it in blocks[first:]]
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    say(f"{len(paid)} payments, exit codes {dict(outcomes)}, largest gap {gap} ms")
    straggler.stop()
    straggler.wipe()
    straggler.ok("db restore backup")


network.main(test, FOLDER)
