"""One of four validators is down, and a primary dies, so the chain halts. One of the two that
are left restarts, with its disk. The standby is promoted, and the chain stays halted. The set
names addresses, and a halted chain cannot move the validator. With --control nobody restarts.
With --names the set has names, and the name is pointed at the standby although `promote`
failed.
"""

import sys
import time

from kit.operators import BINARY, CONTROL, govern, height, main, mesh_key, need, on, show, twin
from kit.rig import Net, say, wait


def test():
    net = Net(
        BINARY,
        4,
        1,
        accounts=2000,
        senders=100,
        arguments="--epoch-blocks 10",
        names="--names" in sys.argv,
    )
    primary, steady, restarted, down, standby = net.nodes
    twin(standby, primary)
    [node.start(*["--standby"] * (node is standby)) for node in net.nodes]
    need(
        lambda: all(height(node) > 5 and node.status()["complete"] for node in net.nodes),
        60,
        "the chain",
    )
    down.kill(), time.sleep(3), primary.kill(), time.sleep(3)
    CONTROL or (restarted.stop(), restarted.start())
    time.sleep(3)
    then = height(steady)
    say(on(standby, "validator promote"))
    if net.names:
        net.point(primary, standby)
    if not wait(lambda: height(steady) > then + 3, 30):
        say([show(node, "voting", "connected_validators") for node in (steady, restarted, standby)])
        say(
            govern(
                standby,
                f"move {mesh_key(primary)} --force --mesh-address "
                f"{standby.host}:{standby.port + 1} --state-address "
                f"{standby.host}:{standby.port + 2}",
            )
        )
        if height(steady) <= then + 3:
            return (
                "three of four validators run and are connected, and the chain still stands at "
                f"{height(steady)}"
            )


main(test)
