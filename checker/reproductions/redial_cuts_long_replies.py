"""A node on a slow link fetches from a standby that answers at its validator's address. In the
control it is no standby.
"""

import os
import time

from kit.hosts import begin, main, need, run_in
from kit.rig import Net, say, sh, wait


def test(binary, ctl):
    net = Net(binary, followers=1, rate=0, accounts=3000)
    keeper, joiner = net.nodes[0], net.nodes[4]
    begin(net, net.nodes[:4])
    for _ in range(int(os.environ.get("BURSTS", 3))):
        body = b"".join(net.sign()[0] for _ in range(4000))
        keeper.call("/v1/transfers", body, 10)
        need(wait(lambda: not net.unpaid, 40), "unpaid")
    say("blocks:", {h: s for h, s in enumerate(net.sizes) if s})
    keeper.stop(), keeper.start(*["--standby"] * (not ctl))
    need(wait(lambda: keeper.brief().get("ready"), 30), "keeper")
    joiner.deafen(net.nodes[1:4])
    sh(
        f"tc qdisc add dev {joiner.name} root tbf rate {os.environ.get('KBIT', 1000)}kbit "
        "burst 16k latency 200ms"
    )
    joiner.start()
    big = [h for h, s in enumerate(net.sizes) if s]
    for _ in range(int(os.environ.get("TENS", 12))):
        time.sleep(10)
        s = joiner.status()
        rx = int(run_in(joiner, "grep eth0 /proc/net/dev").split()[1])
        say(
            {k: s.get(k) for k in ("height", "complete", "history_blocks_left")},
            net.head,
            "received",
            rx,
        )
        if s.get("complete") and s.get("history_blocks_left") == 0 and s["height"] > max(big):
            return
    return "the joiner lacks the blocks after two minutes"


main(test)
