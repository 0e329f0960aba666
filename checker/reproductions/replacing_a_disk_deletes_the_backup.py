"""`db set-aside` also takes folders that are not the node's, so the recipe "Replace a disk"
deletes a backup.

data/chain is a link to a large second disk, which also has the backup. With --control the link
leads to a subfolder of that disk.
"""

from pathlib import Path

from kit.backups import WORK, Net, main, sh


def run(binary, is_control):
    net = Net(binary)
    node, chain = net.nodes[0], net.nodes[0].home / "data/chain"
    net.start(), net.load(40), net.reach(5), node.stop()
    to = WORK / ("big/chain" if is_control else "big")
    sh(f"mkdir -p {to.parent} && mv {chain} {to} && ln -s {to} {chain}"), node.start()
    node.ok("db backup big/backup")
    (
        node.ok("wait --for safe-to-wipe --timeout 90s"),
        node.stop(),
        node.ok("db set-aside old"),
        node.start(),
    )
    node.ok("wait --for durable --timeout 90s"), sh(f"rm -r {node.home}/data/*/aside-old")
    if not list(Path("big").rglob("backup-v1")):
        return "the recipe deleted the backup"


main(run)
