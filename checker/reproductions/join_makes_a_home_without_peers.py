"""A digest is made, and within its trusting period the four validators move to new machines by
the runbook. `kestrel join` from a live node then succeeds, and the home never finds the chain.
With --control the digest is made after the move.
"""

import re
import shutil

from kit.operators import (
    BINARY,
    CONTROL,
    Setup,
    candidate,
    govern,
    height,
    is_durable,
    main,
    mesh_key,
    need,
    on,
    show,
)
from kit.rig import Net, say, wait


def test():
    net = Net(
        BINARY,
        4,
        5,
        accounts=2000,
        senders=100,
        arguments="--epoch-blocks 10 --trusting-period 14d",
    )
    old, new, joiner = net.nodes[:4], net.nodes[4:8], net.nodes[8]
    [node.start() for node in old + new]
    need(lambda: all(is_durable(node) and height(node) > 2 for node in old + new), 60, "the chain")
    digest = on(new[0], "validator checkpoint --digest")[1]
    for leaver, newcomer in zip(old, new):
        code, out = govern(new[0], f"replace {mesh_key(leaver)} {candidate(newcomer)}")
        if code:
            raise Setup(out)
    first = int(re.search(r"at height (\d+)", out)[1])
    need(lambda: height(new[0]) > first + 1, 60, "the new set")
    [node.stop() for node in old]
    digest = on(new[0], "validator checkpoint --digest")[1] if CONTROL else digest
    shutil.rmtree(joiner.home)
    code, out = on(
        joiner,
        f"join --from http://{new[0].host}:{new[0].port} --trust {digest} --host "
        f"{joiner.host} --base-port {joiner.port} --listen-api 0.0.0.0",
    )
    say(code, out)
    if code == 0:
        joiner.start()
        if not wait(lambda: joiner.status().get("ready"), 40):
            return (
                "`join` succeeded, and 40 s after its start the node has "
                f"{show(joiner, 'peers', 'height', 'ready')}"
            )


main(test)
