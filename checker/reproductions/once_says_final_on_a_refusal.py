"""After --abandon-above, send --once exits 0 for an abandoned payment if its node cannot show
that height. --control: it asks a validator that has the history.
"""

import sys

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    blocks,
    fresh,
    kestrel,
    key,
    main,
    network,
    url,
    wait,
)
from kit.rig import say


def test():
    net = network(followers=2)
    a, new, old = net.nodes[0], net.nodes[4], net.nodes[5]
    to = fresh()
    k = key(net, 0, "k")
    wrong = []
    top = back_up(a)
    once = ["send", "--key", k, "--to-hex", to, "--amount", 300, "--once", "invoice"]
    assert kestrel(*once).returncode == 0
    blocks(old, 3)
    old.stop()
    net.nodes.pop()
    abandon(net, top)
    blocks(a, 8)
    assert (
        kestrel("send", "--key", k, "--to-hex", fresh(), "--amount", 1).returncode == 0
    )  # The wallet goes on paying.
    blocks(a, 25)

    def case(name, api):
        say("--", name)
        done = kestrel(*once, "--api", url(a) if CONTROL else api)
        has = balance(a, to)
        say("the receiver has", has)
        wrong.extend([name] * (done.returncode == 0 and has != 300))

    new.start()
    wait(new.status, 20)
    case("a wiped follower that has just started", url(new))
    new.wipe()
    new.start("--fill", "off")
    assert wait(lambda: new.status().get("ready"), 30)
    blocks(a, 10)
    case("a ready follower with the fill off", url(new))
    if "--all" in sys.argv:
        old.deafen(net.nodes)
        old.start()
        wait(old.status, 20)
        blocks(a, 3)
        case("a good node, and a cut-off follower that was not wiped", url(a, old))
    return wrong and f"send --once succeeded, and the receiver has nothing, through: {wrong}"


main(test)
