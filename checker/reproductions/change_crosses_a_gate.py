"""Of seven validators one machine is dead, so the margin is 1. The governors remove another,
without --force, with all nodes in --api and the dead one first. Just after their survey an
operator begins `wait --for safe-to-stop`, and stops that node when it passes. --control: --api
names only live nodes.
"""

import re
import subprocess
import threading
import time

from kit.operators import BINARY, CONTROL, KEYS, height, main, mesh_key, need, on, run
from kit.rig import WORK, Net, say, wait


def test():
    net = Net(BINARY, 7, 0, accounts=2000, senders=100, arguments="--epoch-blocks 20")
    via, *_, removed, stopped, down = net.nodes
    [it.start() for it in net.nodes]
    need(lambda: height(via) > 5 and via.status()["quorum_margin"] == 2, 90, "chain")
    down.drop("ip saddr 10.78.0.0/16")
    down.pause()
    need(lambda: stopped.status().get("quorum_margin") == 1, 30, "margin")
    key = mesh_key(removed)
    gate = []

    def operator():
        # The survey shows as a connection from the governors' machine to the state port.
        wait(lambda: f":{down.port + 2}" in subprocess.getoutput("ss -tn"), 90)
        say("the survey has begun")
        time.sleep(0.3)
        gate.append(on(stopped, "wait --for safe-to-stop --timeout 15s"))
        say("gate:", gate)
        gate[0][0] or stopped.stop()

    thread = threading.Thread(target=operator)
    thread.start()
    api = ",".join(f"http://{it.host}:{it.port}" for it in [down] * (not CONTROL) + net.nodes[:4])
    say("remove")
    code, said = run(
        f"validator remove {key} {KEYS} --genesis {WORK}/net/genesis.json --api {api}", seconds=200
    )
    say(code, said)
    thread.join()
    if code or gate[0][0]:
        return
    goal = int(re.search(r"at height (\d+)", said)[1]) + 1
    if not wait(lambda: height(via) >= goal, 50):
        return f"both guards passed, and the chain has halted at {height(via)}"


main(test)
