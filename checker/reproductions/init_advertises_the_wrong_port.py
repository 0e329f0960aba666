"""A founder whose ports are not 9001 and 9002 gets a home from `init --key --host`, as for a
standby. It listens on the ports of genesis and advertises 9002. A key rotation by the runbook
then moves its state address in the set to that dead port. With --control, --host is left out.
"""

import re
import time

from kit.operators import (
    BINARY,
    CONTROL,
    Setup,
    candidate,
    govern,
    height,
    main,
    mesh_key,
    need,
    on,
    run,
)
from kit.rig import WORK, Net, say, sh, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, arguments="--epoch-blocks 10")
    node, other = net.nodes[:2]
    sh(f"mv {node.home}/node.key {WORK}/node.key && rm -r {node.home}")
    run(
        f"init --home {node.home} --genesis {WORK}/net/genesis.json --key {WORK}/node.key "
        "--listen-api 0.0.0.0" + f" --host {node.host}" * (not CONTROL)
    )
    node.port = 9000
    say(re.findall("(?m)^(?:state|advertise) = .*", (node.home / "config.toml").read_text()))
    [it.start() for it in net.nodes]
    need(
        lambda: (
            node.status().get("complete")
            and height(node) > 3
            and other.status().get("quorum_margin") == 1
        ),
        60,
        "the chain",
    )
    run(f"keygen {WORK}/new.key")
    code, out = govern(
        other, f"replace {mesh_key(node)} {candidate(node, f'--key {WORK}/new.key')}"
    )
    say(out)
    if code or on(node, "wait --for follower --timeout 60s")[0]:
        raise Setup("the rotation")
    sh(f"mv {WORK}/new.key {node.home}/node.key"), node.stop(), node.start(), time.sleep(20)
    if not wait(lambda: other.status().get("quorum_margin") == 1, 15):
        return "after the rotation nobody can call its state port, and the margin stays at 0"


main(test)
