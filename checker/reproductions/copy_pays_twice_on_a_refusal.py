"""record_skips_an_abandoned_nonce.py, but the copy's command asks a wiped follower that has just
started. --control: that follower has been up for 10 s.
"""

import shutil
import subprocess
import time
from pathlib import Path

from kit.payers import (
    CONTROL,
    KESTREL,
    abandon,
    back_up,
    balance,
    blocks,
    fresh,
    kestrel,
    key,
    main,
    network,
    proxy,
    url,
)
from kit.rig import wait


def test():
    net = network(followers=1)
    n = net.nodes[0]
    to = fresh()
    a, b = (key(net, 0, f"{it}/my.key") for it in "ab")

    def pay(k, file):
        return ["send", "--key", k, "--to-hex", to, "--amount", "300", "--once", file]

    def other():
        assert (
            kestrel("send", "--key", b, "--to-hex", fresh(), "--amount", 5, quiet=True).returncode
            == 0
        )

    class Dead:
        host, port = "127.0.0.1", 8099  # Nothing listens there in this namespace.

    it = subprocess.Popen(
        [
            KESTREL,
            *pay(a, "invoice"),
            "--api",
            proxy(8080, lambda _, path: Dead if path == "/v1/transfers" else n),
        ]
    )
    assert wait(Path("invoice").exists, 20)
    time.sleep(0.5), it.kill(), it.wait(), shutil.copy("invoice", "copy")
    other()
    top = back_up(n)
    other()
    abandon(net, top)
    kestrel(*pay(a, "invoice")), blocks(n, 30)
    new = net.nodes[4]
    new.start(), wait(new.status, 20), time.sleep(10 * CONTROL)
    kestrel(*pay(b, "copy"), "--api", url(new)), blocks(n, 2)
    return (got := balance(n, to)) != 300 and f"for one payment of 300 the receiver has {got}"


main(test)
