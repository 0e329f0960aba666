"""A payment that was open when every validator lost its data is paid after `--abandon-above`,
but its command never succeeds, and the key can pay no more. --control: its command had finished
before the loss.
"""

import subprocess
from pathlib import Path

from kit.payers import CONTROL, KESTREL, balance, fresh, height, kestrel, key, main, network
from kit.rig import say, wait


def test():
    net = network()
    n = net.nodes[0]
    k = key(net, 0, "k/my.key")
    to, other = fresh(), fresh()
    assert wait(lambda: height(n) >= 4, 60)
    assert kestrel("db", "backup", "--home", n.home, "backup").returncode == 0
    top = int(next(Path("backup").glob("height-*")).name[7:])
    assert wait(lambda: height(n) >= top + 20, 90)
    pay = ["send", "--key", k, "--to-hex", to, "--amount", "300", "--once", "invoice.json"]
    p = subprocess.Popen([KESTREL, *pay], stdout=subprocess.PIPE, text=True)
    p.stdout.readline()
    if CONTROL:
        assert p.wait() == 0
    [it.pause() for it in net.nodes], [it.wipe() for it in net.nodes]
    say("the first run ended with", p.wait(150))
    for it in net.nodes:
        assert (
            kestrel(
                "db", "restore", "--home", it.home, "backup", "--abandon-above", top, quiet=True
            ).returncode
            == 0
        )
    [it.start() for it in net.nodes]
    assert wait(lambda: height(n) > top + 1 and n.call(f"/v1/accounts/{to}")[0] == 200, 90)
    kestrel(*pay)
    assert wait(lambda: height(n) >= top + 25, 90)
    again, nxt = (
        kestrel(*pay),
        [kestrel("send", "--key", k, "--to-hex", other, "--amount", 5) for _ in range(2 - CONTROL)],
    )
    say("balances", balance(n, to), balance(n, other))
    if again.returncode or nxt[-1].returncode or balance(n, to) != 300:
        return (
            f"receiver has {balance(n, to)}; --once exits {again.returncode}; the key's next "
            f"payments exit {[it.returncode for it in nxt]}"
        )


main(test)
