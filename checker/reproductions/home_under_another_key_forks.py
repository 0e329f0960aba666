"""Three of four validators were moved to a new site with new keys (`validator replace`), and the
old machines run on as followers. The old site loses its link, the new one goes on for a while and
then dies. The operators put the backed-up keys on the old machines, and point the names there.
Those have never voted with these keys, yet pass for good disks, and fork. With --control the
spare machines are followers that were never validators, and they make no block.
"""

import time

from kit.operators import BINARY, CONTROL, Setup, candidate, govern, height, main, mesh_key, need
from kit.rig import Net, say, sh, wait


def test():
    net = Net(
        BINARY, 4, 3, accounts=2000, senders=100, rate=4, names=True, arguments="--epoch-blocks 8"
    )
    fourth, live, spare = net.nodes[3], net.nodes[:3], net.nodes[4:]
    [node.start() for node in net.nodes]
    need(
        lambda: all(height(it) > 3 and it.status()["complete"] for it in net.nodes), 60, "the chain"
    )
    if not CONTROL:
        for old, new in zip(live, spare):
            if (done := govern(fourth, f"replace {mesh_key(old)} {candidate(new)}"))[0]:
                raise Setup(done[1])
            need(
                lambda old=old, new=new: (
                    height(old) > int(done[1].split()[-1]) + 2 and new.status()["voting"]
                ),
                60,
                "the new set",
            )
        live, spare = spare, live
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
        node.port = dead.port
        net.point(dead, node)
    [node.start() for node in spare]
    if (
        wait(lambda: height(spare[0]) > paid["height"] + 1, 30)
        and (other := spare[0].call(block)[1]["hash"]) != true
    ):
        say("spare site:", spare[0].call(account), other)
        net.isolate([]), time.sleep(12)
        say(
            "exit codes after the link is back:",
            {it: it.process.poll() for it in net.nodes if it.process},
        )
        return f"two final blocks at height {paid['height']}, and a final payment is undone"
    say("spare site:", spare[0].call(account), spare[0].log.read_text()[-300:])


main(test)
