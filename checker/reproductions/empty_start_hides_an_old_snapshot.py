"""Three validators have data/ on a volume of its own, which is snapshotted. Later all crash,
and the three come up once with empty volumes, as a supervisor would start them. The operator
then stops them and mounts the snapshots. The homes, with trust/, stay current. With --control
there is no start on the empty volumes. With --twice that start is on a first clone of the
snapshots, which is noticed. Needs root, for loop devices.
"""

import sys
import time

from kit.operators import BINARY, CONTROL, height, main, need, show
from kit.rig import WORK, Net, say, sh, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=4)
    *three, w = net.nodes
    for n in three:
        sh(
            f"cd {WORK} && truncate -s 400M v{n} && mkfs.ext4 -q -I 256 -b 4096 -d "
            f"{n.home}/data v{n} && rm -r {n.home}/data/* && mount -o loop v{n} "
            f"{n.home}/data"
        )
    [n.start() for n in net.nodes]
    net.forever(net.send, 0.5)
    need(lambda: height(w) > 4, 60, "chain")
    [n.pause() for n in three]
    [sh(f"sync -f {n.home}/data && cp --sparse=always {WORK}/v{n} {WORK}/snap{n}") for n in three]
    [n.pause(False) for n in three]
    at = height(w)
    need(lambda: height(w) > at + 14, 120, "blocks")

    def hashes(n):
        return {
            h: r[1]["hash"] for h in range(1, at + 12) if (r := n.call(f"/v1/blocks/{h}"))[0] == 200
        }

    before = hashes(w)
    [n.kill() for n in net.nodes]
    [sh(f"umount {n.home}/data") for n in three]
    sh(f"cd {three[0].home} && echo trust/origin*")
    if not CONTROL:
        twice = three * ("--twice" in sys.argv)
        [
            sh(f"cp {WORK}/snap{n} {WORK}/clone{n} && mount -o loop {WORK}/clone{n} {n.home}/data")
            for n in twice
        ]
        [n.start() for n in three], time.sleep(4), [n.stop() for n in three]
        [sh(f"umount {n.home}/data") for n in twice]
    sh(f"cd {three[0].home} && echo trust/origin*")
    [sh(f"mount -o loop {WORK}/snap{n} {n.home}/data") for n in three]
    [n.start() for n in three]
    wait(lambda: height(three[0]) > at + 5, 30)
    after = hashes(three[0])
    say([n.log.read_text().count("copied or restored") for n in three], [show(n) for n in three])
    if forked := [h for h in after if before.get(h, after[h]) != after[h]]:
        return f"heights {forked} are final with other blocks than before"


main(test)
