"""A machine whose newest piece has lost its run gives none of its sound pieces to peers.

Nodes 0 and 1 each have a backup of four pieces. Each has lost one `.run` file, a different one,
so together they have every cell, and all blocks. The state is gone on all nodes. The lost files
are those of each backup's newest piece. With --control the two losses are swapped between the
backups, and all else is the same.
"""

import os
import shutil
import time
from pathlib import Path

from kit.rig import WORK, say, sh, wait
from kit.state import Ledger, main, need


def test(binary, is_control):
    net = Ledger(binary, accounts=1_000_000, senders=200, rate=0, arguments="--memory-mb 500")
    nodes = net.nodes

    def seals(folder):
        return sorted(
            (int(it[0], 16), it[3], it[2])
            for it in (path.name.split("-") for path in folder.rglob("*.seal"))
        )

    (
        [node.start() for node in nodes],
        net.start_clients(),
        need(lambda: net.head > 2, 90, "no blocks"),
    )
    sh(f"{net.binary} db backup {WORK}/backup0 --home {nodes[0].home}")
    [net.pay(sender, net.address(1000 + sender), 5) for sender in range(50)]
    need(lambda: seals(nodes[1].home / "data/state")[-1][0] > 0, 200, "no piece is renewed")
    [node.kill() for node in (nodes[1], nodes[0], *nodes[2:])]
    sh(f"{net.binary} db backup {WORK}/backup1 --home {nodes[1].home}")

    newest = [int(seals(WORK / f"backup{node}")[-1][2], 16) // 64 for node in nodes[:2]]
    assert newest[0] != newest[1], "setup: stopped too late"
    for node, quarter in zip(nodes, reversed(newest) if is_control else newest):
        runs = sorted((WORK / f"backup{node}").rglob("*.run"))  # Those of genesis, in key order.
        assert len(runs) == 4, runs
        say(f"backup {node} has", seals(WORK / f"backup{node}"), "and loses", runs[quarter].name)
        runs[quarter].unlink(), node.set("backups", f'["{WORK}/backup{node}"]')
    for node in nodes:
        shutil.rmtree(node.home / "data/state"), node.start()
    took = wait(
        lambda: time.sleep(1) or any(node.status().get("complete") for node in nodes),
        int(os.environ.get("WAIT", 150)),
    )
    say("a node is complete after", took)
    for node in nodes:
        cpu = sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15])) / 100
        say(
            node,
            f"CPU {cpu} s",
            {name: node.status().get(name) for name in ("height", "fill", "to_restore")},
        )
    return ", ".join(
        ["the nodes do not rebuild the state, although every cell has a sound copy"]
        * (took is None)
        + net.complaints
    )


main(test)
