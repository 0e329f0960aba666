"""Three validators of four start once, for 3 s, with a fresh key that is in no set. They get
their own keys back, and the chain stays halted, with all four up and no disk lost. --control: the
same restarts with the right keys. --recipe: then try disasters.md.
"""

import sys
import time

from kit.operators import BINARY, CONTROL, height, main, need
from kit.rig import Net, say, sh, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100)
    *g, w = net.nodes
    [x.start() for x in net.nodes]
    need(lambda: height(w) > 3, 60, "chain")
    for x in g:
        x.stop()
        CONTROL or sh(f"cd {x.home}; mv node.key good; {BINARY} keygen node.key >/dev/null")
        x.start()
    time.sleep(3)
    for x in g:
        x.stop()
        CONTROL or sh(f"cd {x.home}; mv good node.key")
        x.start()
    h = height(w)
    if wait(lambda: height(w) > h + 2, 45):
        return
    sh(f"cd {g[0].home}/data/consensus; find . -type f | cut -c1-12,67- | xargs")
    if "--recipe" in sys.argv:
        say("votes may be lost:", [x.log.read_text().count("votes may be lost") for x in g])
        for x in g[:2]:
            x.stop()
            sh(f"cd {x.home}; mkdir away; mv data/consensus/* away")
            x.start()
            time.sleep(3)
            x.stop()
            sh(f"cd {x.home}; rm -f data/consensus/marks/626c616e6b data/chain/blank")
            x.start()
        say("blocks after the recipe:", wait(lambda: height(w) > h + 2, 40))
    return f"all four run with their own keys and disks, and the chain stood at {h} for 45 s"


main(test)
