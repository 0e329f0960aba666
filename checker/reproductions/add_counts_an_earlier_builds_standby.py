"""`validator add` counts a standby during an upgrade: one of four validators is down, and the
newcomer runs 441817a2 with --standby. The command and all others are new. With --control the
newcomer is upgraded too.
"""

import os
import re
import time

from kit.operators import BINARY, CONTROL, candidate, govern, height, main, need
from kit.rig import Net, say, wait


def test():
    old = os.environ["KESTREL_PREVIOUS"]
    net = Net(old, 4, 1, accounts=2000, senders=100, rate=4, arguments="--epoch-blocks 10")
    a, b, c, d, s = net.nodes
    for n in net.nodes[: 5 if CONTROL else 4]:
        n.binary = BINARY
    [n.start() for n in (a, b, c, d)]
    s.start("--standby")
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
