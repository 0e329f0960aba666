"""Three of four validators keep a standby at a second site. Each has once been failed over and
back by the runbook. The second site loses its link, the first goes on for a while and is then
stopped, and the standbys get the names and are promoted. They make other blocks at heights that
were final. With --control there was no earlier drill, and they make none.
"""

import threading
import time

from kit.operators import BINARY, CONTROL, Setup, height, main, need, on, twin
from kit.rig import Net, say, wait


def fail_over(old, new):
    old.stop()
    if (done := on(new, "validator promote"))[0]:
        raise Setup(done[1])
    old.start("--standby")
    then = height(new)
    need(lambda: min(height(old), height(new)) > then + 4, 60, "blocks after a failover")


def test():
    net = Net(BINARY, 4, 3, accounts=2000, senders=100, rate=4, names=True)
    first, second = net.nodes[:4], net.nodes[4:]
    [twin(standby, primary) for primary, standby in zip(first, second)]
    [node.start() for node in first], [node.start("--standby") for node in second]
    need(
        lambda: all(height(node) > 3 and node.status()["complete"] for node in net.nodes),
        60,
        "the chain",
    )
    for primary, standby in [] if CONTROL else zip(first, second):
        fail_over(primary, standby), fail_over(standby, primary)
    need(lambda: all(node.status().get("ready") for node in net.nodes), 30, "all answer")
    net.isolate(second), time.sleep(3)
    transfer = net.sign()[0]
    account = f"/v1/accounts/{transfer[:32].hex()}"
    first[0].call("/v1/transfers", transfer)
    need(lambda: (first[0].call(account)[1] or {}).get("nonce") == "1", 30, "the payment")
    paid = first[0].call(account)[1]
    block = f"/v1/blocks/{paid['height']}"
    true = first[0].call(block)[1]["hash"]
    say("first site: ", paid, true)
    [node.stop() for node in first[:3]]
    [net.point(primary, standby) for primary, standby in zip(first, second)]
    threads = [
        threading.Thread(target=lambda it=node: say(it, on(it, "validator promote")))
        for node in second
    ]
    [it.start() for it in threads], [it.join() for it in threads]
    if (
        wait(lambda: height(second[0]) > paid["height"] + 1, 25)
        and (other := second[0].call(block)[1]["hash"]) != true
    ):
        say("second site:", second[0].call(account), other)
        net.isolate([]), time.sleep(12)
        say(
            "exit codes after the link is back:",
            {node: node.process.poll() for node in net.nodes if node.process},
        )
        return f"two final blocks at height {paid['height']}, and a final payment is undone"


main(test)
