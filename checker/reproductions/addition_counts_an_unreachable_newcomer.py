"""Of four validators one is down. A fifth is added without --force, so the new set needs its vote.
The command must refuse, or the chain go on. The second argument names the newcomer's fault: mesh
(its mesh port is closed), link (it is cut off from one validator), inbound (it lets in only the
governors) or clock (two hours ahead). --control leaves the fault out.
"""

import glob
import os
import re
import sys
import time

from kit.operators import BINARY, CONTROL, candidate, govern, height, light_load, main, need, show
from kit.rig import Net, say, wait

HOW = None if CONTROL else (sys.argv[2:] or ["link"])[0]


def test():
    net = Net(BINARY, 4, 1, accounts=5000, senders=100, arguments="--epoch-blocks 12")
    a, b, c, down, new = net.nodes
    env = dict(os.environ)
    if HOW == "clock":
        env |= {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "+2h",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    [it.start() for it in (a, b, c, down)], new.start(env=env), light_load(net, a)
    if HOW == "mesh":
        [it.drop(f"ip saddr {new.host} th dport {it.port + 1}") for it in (a, b, c, down)]
        new.drop(f"ip saddr != 10.78.0.254 th dport {new.port + 1}")
    if HOW == "link":
        new.deafen([c]), c.deafen([new])
    if HOW == "inbound":
        new.drop(f"ip saddr != 10.78.0.254 th dport {{ {new.port + 1}, {new.port + 2} }}")
    need(lambda: height(a) > 3 and new.status().get("ready"), 60, "chain")
    down.kill(), time.sleep(8)
    code, said = govern(a, f"add {candidate(new)}")
    say(code, said)
    if code:
        return
    goal = int(re.search(r"at height (\d+)", said)[1])
    need(lambda: height(a) >= goal - 2, 40, "the epoch's end")
    if not wait(lambda: height(a) >= goal + 5, 35):
        return f"the command passed, and the chain has halted at {height(a)}: {show(a)}"
    time.sleep(6)
    if 200 not in [it.call("/v1/accounts/" + "11" * 32)[0] for it in (a, b, c) * 3]:
        return f"it passed, and the old validators refuse all queries: {show(a)}"


main(test)
