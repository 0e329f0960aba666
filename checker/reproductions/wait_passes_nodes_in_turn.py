"""`wait --for safe-to-wipe --api A,B,C` names the only three keepers of the history. It ends with
0, all three are wiped at once, and the old blocks are gone. With --control only A is named and
wiped. With --stop: `safe-to-stop --api A,B` on two of four validators, and the chain halts. With
--stale: KESTREL_HOME is validator A and KESTREL_API a follower that is down. A passes, another
validator is killed, and the follower starts 20 s later. The wait ends with 0 at a margin of 0.
(--control: no KESTREL_API, and the wait begins after the kill.)
"""

import os
import subprocess
import sys
import time

from kit.operators import (
    BINARY,
    CONTROL,
    height,
    keep_all_blocks,
    light_load,
    main,
    need,
    run,
    serves,
)
from kit.rig import Net, say, wait

STOP = "--stop" in sys.argv


def test():
    net = Net(BINARY, 4, 0 if STOP else 3, accounts=2000, senders=100, rate=4)
    d, named = net.nodes[3], net.nodes[:2] if STOP else net.nodes[4:]
    if not STOP:
        [(n.set("history_blocks", 40), n.set("retain_blocks", 20)) for n in net.nodes[:4]]
        [keep_all_blocks(n) for n in named]
    named = named[:1] if CONTROL else named
    [n.start() for n in net.nodes]
    light_load(net, d)
    need(
        lambda: height(d) > 10 and (STOP or not any(serves(n, 5) for n in net.nodes[:4])),
        200,
        "chain",
    )
    urls = ",".join(f"http://{n.host}:{n.port}" for n in named)
    say("waiting on", named)
    code, out = run(
        f"wait --for safe-to-{'stop' if STOP else 'wipe'} --api {urls} --timeout 200s", seconds=260
    )
    say(code, out[-500:])
    if code:
        return None
    [n.stop() for n in named]
    if STOP:
        time.sleep(4)
        h = height(d)
        return (
            None
            if wait(lambda: height(d) > h, 20)
            else f"the wait passed, and the chain stands at {h}"
        )
    [n.wipe() for n in named], [n.start() for n in named]
    if not wait(lambda: any(serves(n, 5) for n in net.nodes), 40):
        return "the wait passed, and no node has block 5"


def stale():
    net = Net(BINARY, 4, 1, accounts=2000, senders=100)
    a, b, _, d, f = net.nodes
    [n.start() for n in net.nodes[:4]]
    need(lambda: height(d) > 10, 120, "chain")
    env = (
        os.environ
        | {"KESTREL_HOME": str(a.home)}
        | ({} if CONTROL else {"KESTREL_API": f"http://{f.host}:{f.port}"})
    )

    def begin():
        return subprocess.Popen(
            [*a.inside, BINARY, "wait", "--for", "safe-to-stop", "--timeout", "80s"],
            env=env,
            stderr=subprocess.DEVNULL,
        )

    gate = None if CONTROL else begin()
    time.sleep(20), b.kill()
    gate = gate or begin()
    time.sleep(20), f.start()
    code, margin = gate.wait(), a.status()["quorum_margin"]
    say("exit", code, "margin", margin)
    if code == 0:
        a.stop(), time.sleep(4)
        h = height(d)
        return (
            None
            if wait(lambda: height(d) > h, 20)
            else f"the wait passed at margin {margin}, and the chain stands at {h}"
        )


main(stale if "--stale" in sys.argv else test)
