"""A follower is down during --abandon-above, and comes back with its old disk and all its links.
While the new chain is lower, it says `ready` and answers from the abandoned history. `kestrel
balance` verifies that, `send --once` calls an abandoned payment final, and a payment of the new
chain is made twice. --control: the follower comes back wiped.
"""

import contextlib
import subprocess

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    blocks,
    fresh,
    kestrel,
    key,
    main,
    network,
    say,
    url,
    wait,
)


def test():
    net = network(followers=1, accounts=200)
    a, old, wrong = net.nodes[0], net.nodes[4], []

    def once(index, name):
        return [
            "send",
            "--key",
            key(net, index, f"k{index}"),
            "--to-hex",
            fresh(),
            "--amount",
            300,
            "--once",
            name,
        ]

    top = back_up(a)
    lost, other, new = once(0, "lost"), once(1, "other"), once(1, "new")
    assert not kestrel(*lost).returncode and not kestrel(*other).returncode
    blocks(old, 35), old.stop(), net.nodes.pop(), abandon(net, top)
    is_paid = kestrel(*new, "--accept-abandoned").returncode == 0
    CONTROL and old.wipe()
    old.start(), wait(lambda: old.status().get("ready"), 10)
    say("the follower:", old.brief(), "a validator:", a.brief())
    api = ["--api", url(old, a)]
    if "balance  300" in kestrel("balance", lost[4], *api).stdout and balance(a, lost[4]) == 0:
        wrong.append("a verified balance of 300 for an account that has 0")
    if kestrel(*lost, *api).returncode == 0 and (blocks(a, 1) or balance(a, lost[4])) == 0:
        wrong.append("an unpaid payment is called final")
    if is_paid:
        with contextlib.suppress(subprocess.TimeoutExpired):
            kestrel(*new, *api, timeout=10)
        if (has := balance(a, new[4])) != 300:
            wrong.append(f"a paid --once file was run again, and its receiver of 300 has {has}")
    return wrong


main(test)
