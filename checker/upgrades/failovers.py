"""`failovers.py FOLDER NEW OLD`: upgrades a loaded network one node at a time, and rolls it back.

Before, between and after, a validator fails over, one restarts, and one misses a change of the set.
It prints how long each took to vote.
"""

import os
import sys
import threading
import time
from pathlib import Path

import network
from network import EPOCH, GOVERNORS, Network, Node, check, ok, say, until

FOLDER, NEW, OLD = map(os.path.abspath, sys.argv[1:4])


def test() -> None:
    net = Network(OLD, followers=1)
    first, second, third, primary, newcomer = net.nodes
    standby = Node(5)
    key = f"--key {primary.home}/node.key --base-port {standby.port}"
    ok(OLD, f"init --home {standby.home} --genesis net/genesis.json {key}")
    for node in net.nodes:
        node.start(OLD)
    net.nodes.append(standby)
    standby.start(OLD, "--standby")
    pair, limits = [primary, standby], iter(range(6000, 7000))

    def await_duty(node: Node) -> float:
        began = time.monotonic()
        field = "standby" if node is pair[1] else "voting"
        until(lambda: node.get("/v1/status").get(field), f"{node.name} {field}")
        took = time.monotonic() - began
        until(lambda: node.get("/v1/status").get("complete"), f"the state of {node.name}")
        net.reach(net.height() + 7)
        return took

    def restart(node: Node, binary: str) -> float:
        node.stop()
        node.start(binary)
        return await_duty(node)

    def have_faults(phase: str) -> None:
        pair[0].stop()
        began = time.monotonic()
        pair[1].ok("validator promote")
        promotion = time.monotonic() - began
        pair.reverse()
        pair[1].start(pair[1].binary)
        await_duty(pair[1])
        plain = restart(second, second.binary)
        second.stop()
        first.ok(f"validator block-limit {next(limits)} {GOVERNORS}")
        net.reach(net.height() + EPOCH + 2)
        second.start(second.binary)
        away = await_duty(second)
        say(f"{phase}: promotion {promotion:.1f} s, restart {plain:.1f} s, return {away:.1f} s")

    await_duty(first)
    end = threading.Event()
    steps = [(lambda: net.send(100), 0.5), (lambda: net.query(first), 0.1)]
    clients = [network.repeat(step, pause, end) for step, pause in steps]
    have_faults("old")
    for node in second, primary:
        restart(node, NEW)
    newcomer.stop()
    newcomer.start(NEW)
    newcomer.ok("wait --for complete --timeout 2m")
    Path("new.json").write_text(network.run(NEW, f"validator candidate --home {newcomer.home}")[1])
    first.ok(f"validator add new.json {GOVERNORS}")
    await_duty(newcomer)
    have_faults("mixed")
    for node in first, third, standby:
        restart(node, NEW)
    have_faults("new")
    for node in net.nodes:
        restart(node, OLD)
    have_faults("rolled back")

    end.set()
    for client in clients:
        client.join()
    net.drain()
    last = net.height()
    blocks = first.blocks(last)
    net.judge(blocks)
    for node in net.nodes[1:]:
        check([it["hash"] for it in node.blocks(last)] == [it["hash"] for it in blocks], node.name)


network.main(test, FOLDER)
