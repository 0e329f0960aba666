"""The chain halts on the last block of a set. `transfer --home` finds no earlier payment, and
`balance --stale` fails. --control: it halts with no change of the set.
"""

import os
import time
from pathlib import Path

from kit.payers import CONTROL, GOVERNORS, fresh, kestrel, key, main, network, url


def test():
    net = network(followers=1, arguments="--epoch-blocks 6")
    N, to = net.nodes, fresh()
    del os.environ["KESTREL_GENESIS"]
    home = ["--api", url(N[0]), "--home", N[0].home]
    paid = kestrel(
        "send", "--key", key(net, 0, "k/k"), "--to-hex", to, "--amount", 3, *home
    ).stdout.split()[1]
    Path("c.json").write_text(
        kestrel("validator", "candidate", "--home", N[4].home, quiet=True).stdout
    )
    N[4].kill()
    if CONTROL:
        N[2].kill()
    else:
        assert kestrel("validator", "add", "c.json", *GOVERNORS, "--force", *home).returncode == 0
    N[3].kill()
    time.sleep(20)
    codes = [
        kestrel(*it, *home).returncode for it in (["transfer", paid], ["balance", to, "--stale"])
    ]
    if any(codes):
        return f"`transfer` and `balance --stale` exit {codes}"


main(test)
