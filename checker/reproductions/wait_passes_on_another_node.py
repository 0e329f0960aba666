"""`kestrel wait --home H` passes on whichever node has H's API port, even one of another chain.
In "Restore a backup", a practice chain has taken the port while the node was stopped, so its
start fails. The wait for `durable` passes, and the recipe's last step deletes blocks that the
restore lacks. With --control nothing has the port and the node is down.
"""

from kit.backups import Net, main, need, say, sh, slots


def run(binary, is_control):
    net = Net(binary, accounts=2000)
    node = net.nodes[0]
    net.start(), node.ok("db backup b"), net.reach(10), node.stop()
    node.ok("db set-aside old"), node.ok("db restore b")
    if not is_control:
        other = Net(binary, accounts=3000, name="practice", port=29000)
        other.nodes[0].set("api", f'"127.0.0.1:{node.port}"')
        other.nodes[0].port = node.port
        other.start(), node.start()
        need(lambda: not node.is_up(), 20, "the start should fail")
    if node.cli("wait --for durable --timeout 15s")[0] == 0:
        had = max(slots(node.home / "data/chain/aside-old"))
        sh(f"rm -r {node.home}/data/*/aside-old")
        say("its blocks ended at", had, "and now end at", max(slots(node.home / "data/chain")))
        return (
            "`wait --for durable` passed for a node that is not running, on the word "
            "of another chain's node"
        )


main(run)
