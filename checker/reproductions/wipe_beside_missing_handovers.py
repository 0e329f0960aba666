"""Three running validators lose both files of handovers. safe-to-wipe passes on the fourth,
which has the last copy on a disk. It is wiped, and the three are restarted cleanly. With
--control the files are cut to 0 bytes instead of being removed.
"""

import os

from kit.operators import BINARY, CONTROL, govern, height, is_ready, main, need, on
from kit.rig import Net, say, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=4, arguments="--epoch-blocks 8")
    a, *rest = net.nodes
    [n.start() for n in net.nodes]
    need(lambda: height(a) > 3, 60, "chain")
    govern(a, "block-limit 6000")

    def files(n):
        return list(n.home.glob("data/chain/handovers*"))

    need(lambda: height(a) > 22 and all(len(files(n)) == 2 for n in net.nodes), 60, "handovers")
    [os.truncate(p, 0) if CONTROL else p.unlink() for n in rest for p in files(n)]
    code, out = on(a, "wait --for safe-to-wipe --timeout 40s")
    say("safe-to-wipe:", code, out, [[p.stat().st_size for p in files(n)] for n in rest])
    if code:
        return None
    a.stop(), a.wipe()
    [n.stop() for n in rest], [n.start() for n in net.nodes]

    def has(n):
        return n.call("/v1/handovers")[0] == 200

    if not wait(lambda: all(has(n) and is_ready(n) for n in net.nodes), 60):
        say(
            [
                (
                    n.call("/v1/handovers")[0],
                    n.call("/v1/blocks/3/raw")[0],
                    n.call("/health/ready")[1],
                )
                for n in net.nodes
            ]
        )
        return "safe-to-wipe passed, and no node has the handovers"


main(test)
