"""After `--abandon-above`, a wiped follower whose trust/ has an abandoned set never joins.
--control: the set does not change.
"""

from kit.payers import CONTROL, abandon, back_up, blocks, change_set, kestrel, main, network, url
from kit.rig import say, wait


def test():
    net = network(followers=1, arguments="--epoch-blocks 5")
    n, f = net.nodes[0], net.nodes[4]
    top = back_up(n)
    blocks(n, 14) if CONTROL else change_set(n)
    abandon(net, top)
    f.start()
    if wait(lambda: f.status().get("ready"), 35):
        return
    say(f.log.read_text()[-700:])
    f.kill()
    digest = kestrel("validator", "checkpoint", "--digest").stdout.strip()
    kestrel("join", "--home", f.home, "--from", url(n), "--trust", digest)
    f.start()
    if not wait(lambda: f.status().get("ready"), 25):
        return "the wiped follower never joins, also after `join` with a fresh digest"


main(test)
