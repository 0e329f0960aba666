"""A key's record says that nonce 1 went to a plain payment, whose block is then abandoned. An
open --once file pays its successor at nonce 1. Its copy, with that record, skips nonce 1 and
pays again at 2. --control: that block is in the backup.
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
    fresh,
    kestrel,
    key,
    main,
    network,
    proxy,
)
from kit.rig import wait


def test():
    net = network()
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
    other(), CONTROL and other()
    top = back_up(n)
    CONTROL or other()
    abandon(net, top)
    kestrel(*pay(a, "invoice")), kestrel(*pay(b, "copy"))
    return (got := balance(n, to)) != 300 and f"for one payment of 300 the receiver has {got}"


main(test)
