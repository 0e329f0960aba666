"""After --abandon-above, send --once calls an abandoned payment final through a plain nginx that
has one good node and one honest follower that is cut off, and so still has the abandoned history.
--control: the same two nodes as two URLs. Needs checker/reproductions on PYTHONPATH.
"""

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    balancer,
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
    net = network(followers=1, accounts=200)
    a, old, to, k = net.nodes[0], net.nodes[4], fresh(), key(net, 0, "k")
    top = back_up(a)
    once = ["send", "--key", k, "--to-hex", to, "--amount", 300, "--once", "invoice"]
    assert kestrel(*once).returncode == 0
    blocks(old, 3), old.stop(), net.nodes.pop()
    abandon(net, top), blocks(a, 8)
    assert (
        kestrel("send", "--key", k, "--to-hex", fresh(), "--amount", 1).returncode == 0
    )  # The wallet goes on.
    old.deafen(net.nodes)
    old.start(), wait(old.status, 20), blocks(a, 60)
    say("the follower:", old.brief(), old.process.poll(), "the good node:", a.brief())
    api = url(a, old) if CONTROL else balancer(8001, [a, old])
    wrong = 0
    for _ in range(3):
        done = kestrel(*once, "--api", api)
        say("the receiver has", has := balance(a, to))
        wrong += done.returncode == 0 and has != 300
    return wrong and f"send --once succeeded {wrong} times of 3, and the receiver has nothing"


main(test)
