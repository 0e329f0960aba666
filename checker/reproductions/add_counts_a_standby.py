"""One of four validators is down. The governors add a fifth, whose node runs with --standby.
The command counts it as signing, and the chain halts at the end of the epoch. With --control
the fifth runs without that flag.
"""

import re
import time

from kit.operators import BINARY, CONTROL, candidate, govern, height, main, need
from kit.rig import Net, say, wait


def test():
    net = Net(BINARY, 4, 1, accounts=2000, senders=100, rate=4, arguments="--epoch-blocks 10")
    a, b, c, d, s = net.nodes
    [n.start() for n in (a, b, c, d)]
    s.start(*["--standby"] * (not CONTROL))
    need(lambda: all(height(n) > 3 and n.status()["complete"] for n in net.nodes), 60, "chain")
    d.kill()
    time.sleep(6)
    code, out = govern(b, f"add {candidate(s)}")
    say(code, out)
    if code == 0:
        first = int(re.search(r"at height (\d+)", out)[1])
        if not wait(lambda: height(b) > first + 2, 50):
            return f"`validator add` passed without --force, and the chain stands at {height(b)}"


main(test)
