"""The payer's clock is a minute fast, and the last of its four nodes is down. In the control
the clock is right.
"""

import os
import sys

from kit.payers import CONTROL, fresh, kestrel, key, main, network, url
from kit.rig import now


def test():
    net = network(followers=1)
    net.nodes[4].kill()
    os.environ.update(
        KESTREL_API=url(*net.nodes[1:]),
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        DONT_FAKE_MONOTONIC="1",
        FAKETIME_DISABLE_SHM="1",
    )
    if "--all-up" in sys.argv:
        os.environ["KESTREL_API"] = url(*net.nodes[:4])
    clock, took = ["faketime", "-m", "-f", "+0" if CONTROL else "+60"], []
    for n in range(2):
        began = now()
        done = kestrel(
            "send",
            "--key",
            key(net, 1, "a.key"),
            "--to-hex",
            fresh(),
            "--amount",
            5,
            "--once",
            f"{n}.json",
            prefix=clock,
            timeout=300,
        )
        took.append((done.returncode, round(now() - began)))
    return (
        any(code or seconds > 25 for code, seconds in took)
        and f"beside three healthy nodes, (exit code, seconds) were {took}"
    )


main(test)
