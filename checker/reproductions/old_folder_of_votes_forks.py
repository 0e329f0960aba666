"""Three validators have data/consensus moved to a disk of its own, one at a time (copy, and
mount over the old folder). After a crash those disks are not mounted, so the old folders show
again. No node notices, and they finalize another block. With --control the disks stay mounted.
With --empty the folders beneath are empty.
"""

import collections
import http.client
import json
import sys
import threading
import time

from kit.operators import BINARY, CONTROL, Setup, height, is_ready, main, need, put_far_away, show
from kit.rig import WORK, Net, say, sh, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=4)
    *three, w = net.nodes
    [put_far_away(n) for n in net.nodes]
    [n.start() for n in net.nodes]
    net.forever(net.send, 0.5)
    need(lambda: height(w) > 3, 90, "chain")
    for n in three:
        n.stop()
        v = n.home / "data/consensus"
        sh(
            f"cp -a {v} {WORK}/disk{n}"
            + f" && rm -r {v}/*" * ("--empty" in sys.argv)
            + f" && mount --bind {WORK}/disk{n} {v}"
        )
        n.start()
        need(lambda n=n: is_ready(n), 40, "ready")
        h = height(w)
        need(lambda h=h: height(w) > h + 2, 30, "blocks")
    for n in net.nodes:
        n.delay = 0.06
    time.sleep(3)
    goal = height(w) + 3
    voted = collections.defaultdict(set)
    done = threading.Event()

    def watch(n):
        link = http.client.HTTPConnection(n.host, n.port)
        link.request("GET", "/v1/events")
        try:
            for line in link.getresponse():
                e = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if e.get("type") == "vote" and e["step"] == "finalize" and e["height"] >= goal:
                    voted[e["height"]].add(n)
                    if len(voted[e["height"]]) == 3:
                        done.set()
        except Exception:
            pass

    [threading.Thread(target=watch, args=[n], daemon=True).start() for n in three]
    if not done.wait(30):
        raise Setup("no votes")
    time.sleep(0.03)
    [n.pause() for n in three]
    time.sleep(1)
    [n.kill() for n in three]
    h = max(voted)

    def hash_at(n):
        return (lambda r: r[1]["hash"] if r[0] == 200 else None)(n.call(f"/v1/blocks/{h}"))

    need(lambda: hash_at(w), 3, "final at the witness")
    first = hash_at(w)
    w.kill()

    def warned():
        return [n.log.read_text().count("copied or restored") for n in three]

    before = warned()
    for n in three:
        n.delay = 0
        CONTROL or sh(f"umount {n.home}/data/consensus")
    sh(f"cd {three[0].home}/data; echo chain/origin* consensus/origin*")
    [n.start() for n in three]
    wait(lambda: hash_at(three[0]), 30)
    second = hash_at(three[0])
    say(h, first, second, "warnings", before, warned(), [show(n) for n in three])
    if second and second != first:
        return f"height {h} was final as {first[:16]}, and is now final as {second[:16]}"


main(test)
