"""Of seven validators one is down, so the margin is 1. One operator passes `wait --for
safe-to-stop`, and stops that node within its turn. Meanwhile the governors remove another, without
--force. --control: the node is stopped 8 s before the removal, which is then refused.
"""

import re
import threading
import time

from kit.operators import BINARY, CONTROL, Setup, govern, height, main, mesh_key, need, on
from kit.rig import Net, now, say, wait


def test():
    net = Net(BINARY, 7, 0, accounts=2000, senders=100, arguments="--epoch-blocks 20")
    via, *_, removed, stopped, down = net.nodes
    [it.start() for it in net.nodes]
    need(lambda: height(via) > 5 and via.status()["quorum_margin"] == 2, 90, "chain")
    down.stop()
    need(lambda: stopped.status().get("quorum_margin") == 1, 30, "margin")
    key = mesh_key(removed)
    if on(stopped, "wait --for safe-to-stop --timeout 60s")[0]:
        raise Setup("the gate did not pass")
    passed = now()
    if CONTROL:
        stopped.stop(), time.sleep(8)
    late_in_its_turn = threading.Timer(0 if CONTROL else 20, stopped.stop)
    late_in_its_turn.start()
    code, said = govern(via, f"remove {key}")
    late_in_its_turn.join()
    say(f"{now() - passed:.1f} s after the gate:", code, said)
    handover = 0 if code else int(re.search(r"at height (\d+)", said)[1])
    goal = max(height(via) + 10, handover + 1)
    if not wait(lambda: height(via) >= goal, 70):
        return f"both guards passed, and the chain has halted at {height(via)}"


main(test)
