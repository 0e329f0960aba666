"""Of four validators, A passes `wait --for safe-to-stop`, crashes, and is restarted at once. B then
passes within A's turn of 30 s, and the two stops halt the chain. --control: A does not crash.
"""

import time

from kit.operators import BINARY, CONTROL, Setup, height, main, need, on
from kit.rig import Net, now, say, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100)
    a, b, c, _ = net.nodes
    [it.start() for it in net.nodes]
    need(lambda: height(a) > 5 and a.status()["quorum_margin"] == 1, 90, "chain")
    if on(a, "wait --for safe-to-stop --timeout 60s")[0]:
        raise Setup("the gate did not pass")
    passed = now()
    if not CONTROL:
        a.kill(), a.start()
    code, said = on(b, "wait --for safe-to-stop --timeout 25s")
    took = now() - passed
    say(f"{took:.1f} s after the gate:", code, said)
    if not code and took < 30:
        a.stop(), b.stop(), time.sleep(3)
        last = height(c)
        if not wait(lambda: height(c) > last, 10):
            return f"B passed {took:.0f} s into A's turn, and both stops halt the chain"


main(test)
