"""A validator's fill on a disk with too little room still ends the node. With --control the
disk has room. Sizes are in MiB.
"""

import os
import shutil

from kit.backups import Net, main, say, sh, wait

DISK, FREE, ACCOUNTS = (
    int(os.environ.get(*it)) for it in [("DISK", 200), ("FREE", 30), ("ACCOUNTS", 1_000_000)]
)


def run(binary, is_control):
    net = Net(binary, accounts=ACCOUNTS)
    node, state = net.nodes[3], net.nodes[3].home / "data/state"
    net.start(), net.load(40), net.reach(8), node.wipe()
    sh(f"mkdir -p {state} && mount -t tmpfs -o size={DISK}m s {state} && mkdir {state}/other")
    is_control or sh(f"fallocate -l {DISK - FREE}M {state}/other/file")
    node.start()
    free = []
    wait(lambda: free.append(shutil.disk_usage(state).free >> 20) or not node.is_up(), 45)
    say(
        "free MiB:",
        free[::10],
        "least",
        min(free),
        node.brief(),
        "\n" + "\n".join(node.log.read_text().splitlines()[-6:]),
    )
    if not node.is_up():
        return f"the node ended on a full disk after {len(free) / 10} s"


main(run)
