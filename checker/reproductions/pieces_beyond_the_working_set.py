"""A roll needs all pieces in one working set at once, and keeps nothing otherwise.

The state is gone on all nodes. COPIES followers each have a backup in which most of the run has
rotted, in other places in each. Together they have every cell. With --control the same folders
are on 6 of the 12 followers, which fit a working set.
"""

import collections
import json
import os
import shutil
import time
from pathlib import Path

from kit.rig import WORK, say, sh, wait
from kit.state import Ledger, main, need

FOLLOWERS, COPIES = int(os.environ.get("FOLLOWERS", 12)), int(os.environ.get("COPIES", 12))


def test(binary, is_control):
    net = Ledger(
        binary, followers=FOLLOWERS, accounts=5000, senders=100, rate=0, arguments="--memory-mb 100"
    )
    nodes = net.nodes
    (
        [node.start() for node in nodes],
        net.forever(net.watch, 0.1, nodes[0]),
        need(lambda: net.head > 5, 90, "no blocks"),
    )
    sh(f"{net.binary} db backup {WORK}/backup --home {nodes[0].home}")
    for node in nodes:
        node.kill(), shutil.rmtree(node.home / "data/state")
    folders = [str(WORK / f"backup{i}") for i in range(COPIES)]
    for i, folder in enumerate(folders):
        sh(f"cp -a {WORK}/backup {folder}")
        (run,) = Path(folder).rglob("*.run")
        data = run.read_bytes()
        start, end = len(data) * i // COPIES, min(len(data), len(data) * (i + 1) // COPIES + 2048)
        run.write_bytes(bytes(start) + data[start:end] + bytes(len(data) - end))
        holders = COPIES // 2 if is_control else COPIES
        nodes[-1 - i % holders].set("backups", json.dumps(folders[i % holders :: holders]))
    [node.start() for node in nodes]
    took = wait(lambda: time.sleep(3) or any(node.status().get("complete") for node in nodes), 240)
    say(
        "a node is complete after",
        took,
        collections.Counter(
            str([node.status().get(it) for it in ("fill", "to_restore")]) for node in nodes
        ),
    )
    return ", ".join(
        ["the nodes do not rebuild the state, although every cell has a sound copy"]
        * (took is None)
        + net.complaints
    )


main(test)
