"""checker/reproductions/home_under_another_key_forks.py, on homes that only 441817a2 has used.
Three validators were replaced, and run on as followers. Later they get their successors' keys,
and start BINARY. Their logs of votes are gone by then. --control: the logs stay. --new: BINARY
runs from the start.
"""

import os
import sys
import time

from kit.operators import (
    BINARY,
    CONTROL,
    Setup,
    candidate,
    govern,
    height,
    main,
    mesh_key,
    need,
    sh,
    wait,
)
from kit.rig import Net, say


def test():
    net = Net(
        BINARY if "--new" in sys.argv else os.environ["KESTREL_EARLIER"],
        4,
        3,
        accounts=2000,
        senders=100,
        rate=4,
        names=True,
        arguments="--epoch-blocks 8",
    )
    fourth, live, spare = net.nodes[3], net.nodes[:3], net.nodes[4:]
    [n.start() for n in net.nodes]
    need(
        lambda: all(height(it) > 3 and it.status()["complete"] for it in net.nodes), 60, "the chain"
    )
    if True:
        for old, new in zip(live, spare):
            if (done := govern(fourth, f"replace {mesh_key(old)} {candidate(new)}"))[0]:
                raise Setup(done[1])
            need(
                lambda old=old, new=new, done=done: (
                    height(old) > int(done[1].split()[-1]) + 2 and new.status()["voting"]
                ),
                60,
                "the new set",
            )
        live, spare = spare, live
    if "--restart" in sys.argv:
        [n.stop() for n in spare]
        [n.start() for n in spare]
        h = height(fourth)
        need(lambda: all(height(n) > h + 2 for n in spare), 40, "restart")
    net.isolate(spare), time.sleep(3)
    transfer = net.sign()[0]
    account = f"/v1/accounts/{transfer[:32].hex()}"
    fourth.call("/v1/transfers", transfer)
    need(lambda: (fourth.call(account)[1] or {}).get("nonce") == "1", 30, "the payment")
    paid = fourth.call(account)[1]
    block = f"/v1/blocks/{paid['height']}"
    true = fourth.call(block)[1]["hash"]
    say("live site: ", paid, true)
    for dead, node in zip(live, spare):
        (
            dead.kill(),
            node.stop(),
            sh(f"cp -f {dead.home}/node.key {dead.home}/config.toml {node.home}/"),
        )
        node.port, node.binary = dead.port, BINARY
        net.point(dead, node)
    if not CONTROL:
        [sh(f"rm {n.home}/data/consensus/votes.*") for n in spare]
    [n.start() for n in spare]
    time.sleep(3)
    say("noticed:", ["another key" in n.log.read_text() for n in spare])
    if (
        wait(lambda: height(spare[0]) > paid["height"] + 1, 30)
        and (other := spare[0].call(block)[1]["hash"]) != true
    ):
        say("spare site:", spare[0].call(account), other)
        return f"two final blocks at height {paid['height']}, and a final payment is undone"
    say("spare site:", spare[0].call(account), spare[0].log.read_text()[-300:])


main(test)
