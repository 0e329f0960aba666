"""Validators are upgraded one at a time from the build in $OTHER, which has no terms, and one key
fails over and back at each step: between the two builds, and beside peers of either. Each failover
must work, and no block may change. It prints how long each took. --control: no node runs $OTHER.

Needs checker/reproductions on PYTHONPATH.
"""

import os

from kit.operators import BINARY, CONTROL, height, main, need, on, twin
from kit.rig import Net, Node, now, say, wait


def votes(node: Node) -> None:
    then = height(node)
    need(lambda: node.status().get("voting") and height(node) > then + 7, 90, f"votes of {node}")


def test() -> str | None:
    earlier = BINARY if CONTROL else os.environ["OTHER"]
    net = Net(earlier, 4, 1, accounts=2000, senders=100, rate=4, names=True)
    peers, primary, standby = net.nodes[:3], net.nodes[3], net.nodes[4]
    twin(standby, primary)
    config = standby.home / "config.toml"
    config.write_text(config.read_text().replace("[index]\n", ""))  # The earlier build refuses it.
    [it.start() for it in net.nodes[:4]], standby.start("--standby")
    need(lambda: all(height(it) > 3 and it.status()["complete"] for it in net.nodes), 90, "blocks")
    for upgraded in [standby, peers[0], peers[1], primary, peers[2]]:
        upgraded.stop()
        upgraded.binary = BINARY
        upgraded.start(*["--standby"] * (upgraded is standby))
        need(lambda it=upgraded: it.status().get("ready"), 90, "an upgrade")
        [votes(it) for it in [*peers, primary]]
        primary.kill(), net.point(net.nodes[3], standby)
        began = now()
        if (done := on(standby, "validator promote"))[0]:
            return f"no failover after the upgrade of node {upgraded}: {done[1]}"
        say(f"node {upgraded} is upgraded, and promoting {standby} took {now() - began:.1f} s")
        primary, standby = standby, primary
        standby.start("--standby")
        votes(primary)
    peers[0].kill(), peers[0].wipe(), peers[0].start()
    votes(peers[0])
    standby.stop(), primary.stop()
    primary.binary = earlier
    primary.start()
    if not wait(lambda: primary.status().get("voting"), 60):
        return "a home with a term does not vote after a rollback"
    top = min(height(it) for it in peers)
    chains = {
        tuple(it.call(f"/v1/blocks/{h}")[1]["hash"] for h in range(top - 20, top))
        for it in peers[1:] + [primary]
    }
    return "the nodes have different blocks" if len(chains) > 1 else None


main(test)
