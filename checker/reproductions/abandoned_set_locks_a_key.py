"""The block limit changed after the backup, and a payer paid after that. After
`--abandon-above` its `--once` never makes the payment again, and the key can pay no more.
--control: no change.
"""

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    blocks,
    change_set,
    fresh,
    height,
    kestrel,
    key,
    main,
    network,
)
from kit.rig import wait


def test():
    net = network(arguments="--epoch-blocks 5")
    n = net.nodes[0]
    k = key(net, 0, "k/my.key")
    to = fresh()
    top = back_up(n)
    blocks(n, 14) if CONTROL else change_set(n)
    pay = ["send", "--key", k, "--to-hex", to, "--amount", "300", "--once", "invoice.json"]
    assert kestrel(*pay).returncode == 0
    old = height(n)
    abandon(net, top)
    assert wait(lambda: height(n) > old + 3, 90)
    runs = [
        kestrel(*pay, "--accept-abandoned"),
        kestrel(*pay, "--record", "another"),
        kestrel("send", "--key", k, "--to-hex", fresh(), "--amount", 5),
    ]
    if any(it.returncode for it in runs) or balance(n, to) != 300:
        return (
            f"receiver has {balance(n, to)}; --once, --once with a new record, and a new "
            f"payment exit {[it.returncode for it in runs]}"
        )


main(test)
