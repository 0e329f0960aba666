"""Three validators are rolled back to 441817a2, one at a time. Their data volumes are
snapshotted, and later put back undeclared under the new release. The homes, with trust/, stay
current. --control: no roll-back. Needs root, for loop devices.
"""

import os
import sys

from kit.operators import BINARY, CONTROL, height, is_ready, main, need, show
from kit.rig import WORK, Net, say, sh, wait

RB = True


def test():
    net = Net(
        BINARY,
        4,
        0,
        accounts=2000,
        senders=100,
        rate=4,
        arguments="--epoch-blocks " + ("60" if "--long" in sys.argv else "10"),
    )
    *three, w = net.nodes
    for n in three:
        if not (CONTROL or RB):
            sh(f"mkdir {WORK}/votes{n} && ln -s {WORK}/votes{n} {n.home}/data/consensus")
        sh(
            f"cd {WORK} && truncate -s 400M v{n} && mkfs.ext4 -q -I 256 -b 4096 -d "
            f"{n.home}/data v{n} && rm -r {n.home}/data/* && mount -o loop v{n} "
            f"{n.home}/data"
        )
    [n.start() for n in net.nodes]
    net.forever(net.send, 0.5)
    need(lambda: height(w) > 4, 60, "chain")
    if RB and not CONTROL:
        for n in three:
            n.stop()
            n.binary = os.environ["KESTREL_EARLIER"]
            n.start()
            need(lambda n=n: is_ready(n), 40, "ready")
    [n.pause() for n in three]
    [sh(f"sync -f {n.home}/data && cp --sparse=always {WORK}/v{n} {WORK}/snap{n}") for n in three]
    [n.pause(False) for n in three]
    at = height(w)
    need(lambda: height(w) > at + 18, 120, "blocks")
    top = height(w)

    def hashes(n):
        return {
            h: r[1]["hash"] for h in range(1, at + 12) if (r := n.call(f"/v1/blocks/{h}"))[0] == 200
        }

    before = hashes(w)

    def acct(n, a):
        return n.call(f"/v1/accounts/{a.hex()}")

    true = {a: acct(w, a)[1] for a in net.senders[:30]}
    [n.kill() for n in net.nodes]
    for n in three:
        sh(f"umount {n.home}/data && mount -o loop {WORK}/snap{n} {n.home}/data")
        n.binary = BINARY
    sh(
        f"cd {three[0].home}; echo trust/origin* data/chain/origin* "
        "data/consensus/origin* data/consensus/vote*"
    )
    [n.start() for n in three]
    wait(lambda: height(three[0]) > at + 5, 30)
    after = hashes(three[0])
    say(
        "snapshot at",
        at,
        "final",
        top,
        "noticed",
        [n.log.read_text().count("copied or restored") for n in three],
        [show(n) for n in three],
    )
    if forked := [h for h in after if before.get(h, after[h]) != after[h]]:
        return f"heights {forked} are final with other blocks than before"
    for a, t in true.items():
        code, r = acct(three[0], a)
        if code != 200:
            break
        if int(r["nonce"]) < int(t["nonce"]):
            return (
                f"answered nonce {r['nonce']} at height {r['height']} as current; "
                f"{t['nonce']} at {t['height']} was answered 30 s before"
            )


main(test)
