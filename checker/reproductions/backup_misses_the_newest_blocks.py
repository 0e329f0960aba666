"""The sector with the newest blocks' slots is junk, and that of their headers' slots is zeros.
The stopped node is backed up. --control: the headers are left alone.
"""

import os

from kit.operators import BINARY, CONTROL, WORK, height, light_load, main, need, on, re
from kit.rig import Net, say


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=10)
    n = net.nodes[0]
    [x.start() for x in net.nodes]
    light_load(net, net.nodes[1])
    need(lambda: height(n) > 5, 90, "chain")
    say(on(n, f"db backup {WORK}/B"))
    need(lambda: height(n) > 42, 90, "chain")
    h = height(n)
    [x.kill() for x in net.nodes]
    for name, junk in [("blocks", os.urandom(512)), ("headers", bytes(512))][: 2 - CONTROL]:
        with open(n.home / f"data/chain/0000000000.{name}-v1", "r+b") as f:
            f.seek(512)
            f.write(junk)
    out = on(n, f"db backup {WORK}/B")
    say("the node had", h, out)
    say("a new folder:", on(n, f"db backup {WORK}/C"))
    if out[0] == 0 and int(re.search(r"height (\d+)", out[1])[1]) < h - 1:
        return f"the backup exits with 0 and lacks final blocks up to {h}"


main(test)
