"""A follower with a round trip of 1.4 s, on a chain that makes no blocks, is paused for 4 s. It
must then be ready again. --control: it is not paused.
"""

import subprocess
import time

from kit.operators import BINARY, CONTROL, height, main, need, put_far_away
from kit.rig import Net


def is_ready_nearby(node):
    url = f"http://{node.host}:{node.port}/health/ready"
    curl = ["curl", "-sf", "--noproxy", "*", "-m", "1", "-o", "/dev/null", url]
    return subprocess.run([*node.inside, *curl]).returncode == 0


def test():
    net = Net(BINARY, 4, 1, accounts=2000, senders=100)
    *validators, follower = net.nodes
    put_far_away(follower)
    [it.start() for it in net.nodes]
    need(lambda: follower.status().get("complete") and height(follower) > 2, 60, "chain")
    mesh = ",".join(str(it.port + 1) for it in validators)
    [it.drop(f"th dport {{ {mesh} }}") for it in validators]
    time.sleep(2)
    for follower.delay in 0.3, 0.5, 0.7:
        time.sleep(6)
    CONTROL or (follower.pause(), time.sleep(4), follower.pause(False))
    time.sleep(10)
    checks = [(is_ready_nearby(follower), time.sleep(0.3))[0] for _ in range(60)]
    if not all(checks):
        return f"not ready in {checks.count(False)} of 60 checks"


main(test)
