"""One start with a clock 400 days ahead and --accept-expired. --control: the clock is right.
Needs libfaketime.
"""

import glob
import os
import time

from kit.payers import CONTROL, kestrel, main, network, url


def at(s):
    return os.environ | {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"{s:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }


def test():
    net = network(followers=1, arguments="--trusting-period 20s")
    n, f = net.nodes[0], net.nodes[4]
    del os.environ["KESTREL_GENESIS"]
    f.stop()
    f.start("--accept-expired", env=at(0 if CONTROL else 400 * 86400))
    time.sleep(8)
    f.stop()
    f.start()
    time.sleep(12)
    assert f.status()["ready"]
    digest = kestrel(
        "validator", "checkpoint", "--digest", "--home", n.home, "--api", url(n)
    ).stdout.strip()
    assert kestrel("join", "--home", f.home, "--from", url(n), "--trust", digest).returncode == 0
    assert kestrel("db", "backup", "--home", f.home, "backup").returncode == 0
    init = kestrel(
        "init",
        "--home",
        "new",
        "--genesis",
        "backup/genesis.json",
        "--checkpoint",
        "backup/checkpoint.json",
    ).returncode
    f.stop()
    time.sleep(25)
    f.start()
    time.sleep(4)
    runs = f.process.poll() is None
    if init or runs:
        return f"init from its backup exits {init}; it starts after over a period away: {runs}"


main(test)
