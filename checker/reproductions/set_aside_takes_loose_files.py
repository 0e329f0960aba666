"""`db set-aside` still takes the operator's loose files, so the recipe "Replace a disk" deletes
a packed backup.

data/chain is a link to a large second disk, which also has backup.tar. With --control that file
is in a subfolder.
"""

from kit.backups import WORK, Net, main, sh


def run(binary, is_control):
    net = Net(binary)
    node, chain, big = net.nodes[0], net.nodes[0].home / "data/chain", WORK / "big"
    net.start(), net.load(40), net.reach(5), node.stop()
    sh(f"mv {chain} {big} && ln -s {big} {chain} && mkdir big/mine"), node.start()
    node.ok("db backup kept"), sh(f"tar cf big/{'mine/' * is_control}backup.tar kept")
    (
        node.ok("wait --for safe-to-wipe --timeout 90s"),
        node.stop(),
        node.ok("db set-aside old"),
        node.start(),
    )
    node.ok("wait --for durable --timeout 90s"), sh(f"rm -r {node.home}/data/*/aside-old")
    if not list(big.rglob("backup.tar")):
        return "the recipe deleted the backup"


main(run)
