"""An open successor skipped a nonce whose block is abandoned, while the loss stands. A copy and
the file both pay. --control: the block of the skipped nonce is kept.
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
    height,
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
    a, b = key(net, 0, "a/my.key"), key(net, 0, "b/my.key")
    to = fresh()

    def pay(k, file):
        return ["send", "--key", k, "--to-hex", to, "--amount", "300", "--once", file]

    slow = proxy(
        18000,
        lambda method, path: (method == "POST" and "transfers" in path and time.sleep(10**4), n)[1],
    )
    p = subprocess.Popen([KESTREL, *pay(a, "a/invoice"), "--api", slow], stdout=subprocess.PIPE)
    p.stdout.readline(), p.kill(), p.wait()
    shutil.copy("a/invoice", "b/invoice")
    assert kestrel("send", "--key", b, "--to-hex", fresh(), "--amount", 5).returncode == 0
    if not CONTROL:
        blocks(n, 3)
        top = back_up(n)
    assert kestrel("send", "--key", a, "--to-hex", fresh(), "--amount", 6).returncode == 0
    if CONTROL:
        blocks(n, 3)
        top = back_up(n)
    p = subprocess.Popen([KESTREL, *pay(a, "a/invoice"), "--api", slow], stdout=subprocess.PIPE)
    assert wait(lambda: '"nonce":"2"' in Path("a/invoice").read_text(), 30)
    p.kill(), p.wait()
    old = height(n)
    abandon(net, top)
    assert wait(lambda: height(n) > old + 3, 90) and balance(n, to) == 0
    codes = [kestrel(*pay(b, "b/invoice")).returncode, kestrel(*pay(a, "a/invoice")).returncode]
    blocks(n, 2)
    if balance(n, to) > 300:
        return f"the receiver of one payment of 300 has {balance(n, to)}; exits {codes}"


main(test)
