"""`old_data.py FOLDER NEW OLD`: NEW restores OLD's backup, and opens its homes and payers' files.

OLD is the command of 385e602, 441817a2 or 728ee5cb. The first has no `db backup`, so its backup is
a copy of `data/`. All nodes stop for the upgrade, as the changelog says, and the chain then
switches to protocol 3.
"""

import os
import re
import signal
import subprocess
import sys
import threading
from pathlib import Path

import network
from network import EPOCH, GOVERNORS, Network, Node, check, ok, run, until

FOLDER, NEW, OLD = map(os.path.abspath, sys.argv[1:4])


def check_blocks(node: Node, blocks: list[dict], net: Network) -> None:
    served = node.blocks(len(blocks))
    for name in "header", "transfers":
        check([it[name] for it in served] == [it[name] for it in blocks], node.name, name)
    net.judge(served)


def read_alone(node: Node, blocks: list[dict], net: Network) -> None:
    """No other node runs, so all that it gives is from its own disk."""
    node.ok("db verify", NEW)
    node.start(NEW)
    until(lambda: net.query(node, "?stale=true"), f"an answer of {node.name}")
    check(all(net.query(node, "?stale=true") for _ in range(300)), node.name, "lacks accounts")
    check(node.height() >= len(blocks), node.name, "is at", node.height(), "of", len(blocks))
    check_blocks(node, blocks, net)
    node.stop()


def test() -> None:
    net = Network(OLD, followers=3)
    members, (restored, from_snapshot) = net.nodes[:5], net.nodes[5:]
    is_oldest = run(OLD, "db backup --help")[0] != 0
    os.environ["KESTREL_API"] = members[0].url
    for node in members:
        node.start(OLD)
    net.reach(3)
    network.serve_deafly(members[0])
    load = network.repeat(lambda: net.send(100), 0.5, end := threading.Event())
    with open("candidate.json", "w") as file:
        words = [OLD, "validator", "candidate", "--home", str(members[4].home)]
        subprocess.run(words, stdout=file, check=True)
    until(lambda: members[4].get("/v1/status").get("complete"), "the candidate's state")
    ok(OLD, f"validator add candidate.json {GOVERNORS}")
    payments = network.leave_payments(OLD, 0, has_payrolls=not is_oldest)
    net.reach(net.height() + EPOCH)

    backed_up = members[1].blocks(members[1].height())
    if not is_oldest:
        members[1].ok("db backup backup")
    members[1].stop()
    if is_oldest:
        subprocess.run(["cp", "-a", members[1].home / "data", "backup"], check=True)
    members[1].ok("db snapshot snapshot")
    members[1].start(OLD)
    net.reach(net.height() + 5)
    blocks = members[0].blocks(min(it.height() for it in members))
    end.set()
    load.join()
    for node, how in zip(members, [signal.SIGKILL, signal.SIGTERM] * 3):
        node.stop(how)

    restored.wipe()
    if is_oldest:
        subprocess.run(["cp", "-r", "backup", restored.home / "data"], check=True)
        (restored.home / "data/restored").touch()
    else:
        restored.ok("db restore backup", NEW)
        ok(NEW, "genesis --continue backup")
    read_alone(restored, backed_up, net)
    (from_snapshot.home / "data").mkdir(exist_ok=True)
    subprocess.run(["cp", "-rT", "snapshot", from_snapshot.home / "data/state"], check=True)
    from_snapshot.ok("db verify", NEW)
    for node in members[:2]:
        read_alone(node, blocks, net)

    for node in net.nodes:
        node.start(NEW)
    for node in members:
        node.ok("validator vouch")
    net.reach(len(blocks) + 10)
    load = network.repeat(lambda: net.send(100), 0.5, end := threading.Event())
    probes = network.repeat(lambda: [net.query(it) for it in net.nodes], 0.2, end)
    for line, _ in payments[::2]:
        ok(NEW, line)
    for protocol in range(net.genesis.get("protocol", 1) + 1, 4):
        net.switch(NEW, protocol)
    payments.append(network.payment(0, "--reference new --name NAME"))
    for line, _ in payments * 2:
        ok(NEW, line)
    end.set()
    load.join()
    probes.join()
    net.drain()

    for node in net.nodes:
        node.ok("wait --for history --timeout 90s")
    every = members[0].blocks(net.height())
    check([it["hash"] for it in every[: len(blocks)]] == [it["hash"] for it in blocks], "a fork")
    paid = net.judge(every)
    check(sorted(paid) == sorted(it for _, own in payments for it in own), "paid", paid)
    for node in members[4], restored, from_snapshot:
        check_blocks(node, every, net)
    if not is_oldest:
        members[2].ok("db backup backup")
        heights = [re.findall(r"\d+", it.name) for it in Path("backup").glob("height-*")]
        check(int(heights[0][0]) >= len(every), "the old folder stays at", heights)
        restored.stop()
        restored.wipe()
        restored.ok("db restore backup")


network.main(test, FOLDER)
