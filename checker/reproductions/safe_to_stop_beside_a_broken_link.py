"""The link between two of four validators is down. safe-to-stop passes on a third, and the
chain halts when it stops. With --control no link is down.
"""

import time

from kit.operators import BINARY, CONTROL, height, main, need, on, show
from kit.rig import Net, say, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=4)
    a, b, c, d = net.nodes
    [n.start() for n in net.nodes]
    need(lambda: height(a) > 5, 90, "chain")
    if not CONTROL:
        b.deafen([c]), c.deafen([b])
    time.sleep(20)
    say([show(n, "height", "quorum_margin", "voting") for n in net.nodes])
    code, out = on(a, "wait --for safe-to-stop --timeout 30s")
    say(code, out)
    if code == 0:
        a.stop()
        time.sleep(8)
        h = height(d)
        if not wait(lambda: height(d) > h + 1, 40):
            return (
                f"safe-to-stop passed, and the chain stands at {h}: {[show(n) for n in (b, c, d)]}"
            )


main(test)
