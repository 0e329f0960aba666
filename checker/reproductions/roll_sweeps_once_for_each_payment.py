"""With an account fee, a roll takes one sweep of the whole state for each link of a line of
payments.

Money is passed along two lines of accounts, a link in each block or two. Every other account is
new. The rest hold a little (10, under the account fee) and have never sent. With --control
those hold 51, and all else is the same. The bug shows if a restore from after those payments
takes over four times the CPU of one from before them.
"""

import hashlib
import os
import resource
import shutil
import subprocess
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from kit.rig import WORK, now, say, sh, wait
from kit.state import Ledger, main, need

FEE, ACCOUNTS = 50, int(os.environ.get("ACCOUNTS", 1_000_000))
LINKS = max(40, ACCOUNTS // 50_000)


def test(binary, is_control):
    net = Ledger(
        binary, fees=(0, FEE), accounts=ACCOUNTS, senders=1000, rate=0, arguments="--memory-mb 500"
    )
    nodes, public = net.nodes, lambda key: key.public_key().public_bytes_raw()

    def first_byte(address):
        return hashlib.sha256(address).digest()[0]

    def pieces():
        names = sorted(it.name.split("-") for it in (nodes[0].home / "data/state").glob("*.seal"))
        return [height for _, height in sorted({it[2]: int(it[0], 16) for it in names}.items())]

    def new_key():
        key = next(
            it for it in iter(Ed25519PrivateKey.generate, None) if first_byte(public(it)) < 4
        )
        return net.fresh(public(key)) and key

    def back_up(name, above):
        """As soon as the store begins to renew its pieces."""
        need(lambda: pieces()[0] > above, 900, "the first piece is not renewed")
        [node.pause() for node in nodes], say("pieces", pieces())
        assert pieces()[-1] <= above, "setup: paused too late"
        (
            sh(f"{net.binary} db backup {WORK}/{name} --home {nodes[0].home}"),
            [node.pause(False) for node in nodes],
        )

    def restore(name):
        sh(
            f"mkdir {WORK}/other && cd {nodes[0].home} && cp -a $(ls | grep -v '^data$') "
            f"{WORK}/other"
        )

        def cpu():
            return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

        began, before = now(), cpu()
        code, words = subprocess.getstatusoutput(
            f"timeout 900 {net.binary} db restore {WORK}/{name} --home {WORK}/other"
        )
        took = cpu() - before
        say(
            f"restore of `{name}`: exit {code} after {now() - began:.1f} s, CPU {took:.1f} "
            f"s: {words.splitlines()[-2:]}"
        )
        assert code in (0, 124), words
        return shutil.rmtree(WORK / "other") or took

    lines = [[new_key() for _ in range(LINKS)] for _ in range(2)]
    payers = [i for i, it in enumerate(net.senders) if first_byte(it) >= 252]
    [node.start() for node in nodes]
    net.start_clients(), need(lambda: net.head > 2, 90, "no blocks")
    for phase, line in enumerate(lines):
        for key in line[phase::2]:
            net.pay(payers[2], public(key), FEE + 1 if is_control else 10)
    need(lambda: not net.unpaid, 40, "the small payments are not final")
    back_up("before", 0), need(lambda: min(pieces()) > 0, 200, "the pieces are not renewed")
    lap = max(pieces())
    time.sleep(2)
    for payer, line in zip(payers, lines):
        net.pay(payer, public(line[0]), amount := 100 * LINKS)
        for key, to in zip(line, line[1:]):
            net.transfer(key, public(to), amount := amount - FEE, 0)
    back_up("after", lap), say("transfers between the backups:", sum(net.sizes[lap:]))
    [node.kill() for node in nodes]
    times = 1 / restore("before") * restore("after")
    if seconds := int(
        os.environ.get("LIVE", 0)
    ):  # Also time the nodes' own recovery. It gives no verdict.
        nodes[0].set("backups", f'["{WORK}/after"]')
        for node in nodes:
            shutil.rmtree(node.home / "data/state"), node.start()
        took = wait(
            lambda: time.sleep(1) or any(node.status().get("complete") for node in nodes), seconds
        )
        say(
            "a node is complete after",
            took,
            {name: nodes[0].status().get(name) for name in ("height", "fill", "to_restore")},
        )
    return ", ".join(
        [f"the restore took {times:.0f} times as much CPU"] * (times > 4) + net.complaints
    )


main(test)
