"""usage: SCRIPT KESTREL KESTREL-441817a2 [--control]. Three of four validators are not upgraded
yet. A key's rotation is final and waits for the epoch's end. This build's `wait --for
safe-to-stop` passes on an old validator, and the chain halts. --control: that validator runs this
build.
"""

import os
import re
import sys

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
    run,
)
from kit.rig import WORK, Net, say, sh, wait


def test():
    net = Net(
        os.path.abspath(sys.argv[2]),
        4,
        0,
        accounts=2000,
        senders=100,
        arguments="--epoch-blocks 40",
    )
    a, b, c, d = net.nodes
    d.binary = BINARY
    if CONTROL:
        a.binary = BINARY
    [it.start() for it in net.nodes]
    need(lambda: height(a) > 5 and a.status()["quorum_margin"] == 1, 90, "chain")
    sh(f"{BINARY} keygen {WORK}/new.key >/dev/null")
    key = mesh_key(c)
    addresses = f"--mesh-address {c.host}:{c.port + 1} --state-address {c.host}:{c.port + 2}"
    new = candidate(c, f"--key {WORK}/new.key {addresses}")
    code, said = govern(d, f"replace {key} {new}")
    if code:
        raise Setup(said)
    first = int(re.search(r"at height (\d+)", said)[1])
    code, said = run(f"wait --for safe-to-stop --timeout 12s --api http://{a.host}:{a.port}")
    say(code, said, height(b), first)
    if code:
        return
    a.stop()
    if not wait(lambda: height(b) > first, 50):
        return f"the gate passed, and the chain stands at {height(b)}"


main(test)
