"""A paid `send --once` fails over a slow link once its block is a while old. This is a short form
(102 blocks, 32 kbit/s) of the first case (1,020 blocks, 1 Mbit/s, four nodes), which --full runs.
--control: the link is fast.
"""

import sys

from kit.payers import CONTROL, blocks, fresh, kestrel, key, main, network, url
from kit.rig import sh


def test():
    scale = 10 if "--full" in sys.argv else 1
    net = network()
    once = [
        "send",
        "--api",
        url(*net.nodes),
        "--key",
        key(net, 0, "k/k"),
        "--to-hex",
        fresh(),
        "--amount",
        300,
        "--once",
        "invoice",
    ]
    sh(
        "ip netns add pay && ip link add name pay up master hub type veth peer "
        "name eth0 netns pay && ip -n pay address add 10.78.0.200/16 dev eth0 && "
        "ip -n pay link set eth0 up"
    )
    CONTROL or sh(
        f"tc qdisc replace dev pay root tbf rate {1000 if scale > 1 else 32}kbit "
        "burst 4kb latency 200ms"
    )
    inside = ["nsenter", "--net=/run/netns/pay"]
    assert kestrel(*once, prefix=inside).returncode == 0
    blocks(net.nodes[0], 102 * scale)
    codes = [kestrel(*once, prefix=inside).returncode for _ in range(2)]
    return any(codes) and f"the paid command exits {codes}"


main(test)
