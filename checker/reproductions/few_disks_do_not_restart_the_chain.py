"""docs/disasters.md, "Fewer than f + 1 disks are left": all validators lose data/, and the best
disk is a follower's that ends before a change of the block limit. --control: that disk has all
blocks.
"""

import time

from kit.payers import CONTROL, blocks, change_set, height, main, network
from kit.rig import say, sh, wait


def test():
    net = network(followers=1, arguments="--epoch-blocks 5")
    V, f = net.nodes[:4], net.nodes[4]
    blocks(f, 4)
    if not CONTROL:
        top = height(f)
        f.stop()
    change_set(V[0])
    [it.wipe() for it in V]
    if CONTROL:
        top = height(f)
    [it.start() for it in net.nodes]
    time.sleep(20)
    say(top, [it.brief() for it in net.nodes])
    for it in V[:2]:
        it.stop()
        sh(f"rm -f {it.home}/data/consensus/marks/626c616e6b {it.home}/data/chain/blank")
        it.start()
    if not wait(lambda: height(f) > top + 4, 60):
        say(V[0].log.read_text()[-900:])
        return "the recipe does not restart the chain"


main(test)
