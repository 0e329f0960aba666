"""Three of four primaries stop, and their standbys, which are current and have never voted, are
promoted. The chain stays halted, which is safe, but no node logs that validators count as
having empty disks, on which the runbook's way out depends. With --control only two fail over,
and the chain goes on.
"""

import threading

from kit.operators import BINARY, CONTROL, height, main, need, on, twin
from kit.rig import Net, say, wait


def test():
    net = Net(BINARY, 4, 2 if CONTROL else 3, accounts=2000, senders=100, names=True)
    pairs = list(zip(net.nodes, net.nodes[4:]))
    [twin(standby, primary) for primary, standby in pairs]
    [node.start(*["--standby"] * (node.index > 3)) for node in net.nodes]
    need(
        lambda: all(height(node) > 5 and node.status()["complete"] for node in net.nodes),
        60,
        "the chain",
    )
    [(primary.stop(), net.point(primary, standby)) for primary, standby in pairs]
    then, logged = height(net.nodes[3]), {node: len(node.log.read_text()) for node in net.nodes}
    threads = [
        threading.Thread(target=lambda it=standby: say(it, on(it, "validator promote")))
        for _, standby in pairs
    ]
    [it.start() for it in threads], [it.join() for it in threads]

    def is_explained():
        return any("empty disks" in node.log.read_text()[logged[node] :] for node in net.nodes)

    if not wait(lambda: height(net.nodes[3]) > then + 3 or is_explained(), 60):
        return (
            "the chain has stood for 90 s with all four validators connected, and no log says why"
        )


main(test)
