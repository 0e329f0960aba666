"""After `--abandon-above`, honest nodes answer from the abandoned history, or spread it.

By default a standby has missed the abandonment. Other cases:

    --two        two followers have, at different heights, and one catches up from the other
    --validator  a validator that was taken for lost comes back with its disk
    --equal      one follower has, and the new chain reaches its height
    --innocent   one follower has, and another, which has left the history, is asked
    --control    in any case: all nodes leave the abandoned history first
"""

import sys
import time

from kit.payers import (
    CONTROL,
    back_up,
    balance,
    blocks,
    fresh,
    height,
    kestrel,
    key,
    main,
    network,
    url,
)
from kit.rig import say, sh, wait

CASE = next((it[2:] for it in sys.argv[2:] if it != "--control"), "standby")


def test():
    net = network(followers={"two": 2, "innocent": 2, "validator": 0}.get(CASE, 1))
    count = 3 if CASE == "validator" else 4
    restored, others = net.nodes[:count], net.nodes[count:]
    n, asked, flags = restored[0], others[0], ["--standby"] * (CASE == "standby")
    if flags:
        asked.wipe(), sh(f"rm -rf {asked.home}/trust; cp {restored[3].home}/node.key {asked.home}")
        asked.start(*flags)
    top, to = back_up(n), fresh()
    blocks(n, 2)
    pay = [
        "send",
        "--key",
        key(net, 0, "k/0.key"),
        "--to-hex",
        to,
        "--amount",
        777,
        "--once",
        "pay",
    ]
    assert kestrel(*pay, quiet=True).returncode == 0
    blocks(n, 12)
    assert balance(asked, to) == 777
    for node in others:
        node.stop(), blocks(n, 2)
    for node in restored:
        node.wipe()
    for node in restored:
        words = ["db", "restore", "--home", node.home, "backup", "--abandon-above", top]
        assert kestrel(*words, quiet=True).returncode == 0
        node.start()
    assert wait(lambda: height(n) > top + 1 and n.status().get("ready"), 60)
    assert balance(n, to) == 0
    for node in reversed(others):
        if CONTROL or (CASE == "innocent" and node is asked):
            node.wipe(), sh(f"rm -rf {node.home}/trust/checkpoint*")
        node.start(*flags), time.sleep(0.5)

    def answer():
        code, reply = asked.call(f"/v1/accounts/{to}")
        return code == 200 and int(reply["balance"])

    end = time.monotonic() + 20
    while time.monotonic() < end:
        if answer() == 777:
            wrong = f"it answers 777 at height {height(asked)}; the chain is at {height(n)}, with 0"
            if CASE != "equal":
                kestrel("balance", to, "--api", url(asked)), kestrel(*pay, "--api", url(asked))
            time.sleep(3), say("exit codes:", [it.process.poll() for it in net.nodes])
            return wrong
        time.sleep(0.002)
    say("exit codes:", [it.process.poll() for it in net.nodes], asked.brief())
    if any(it.process.poll() == 3 for it in restored):
        return "restored validators have exited with 3"
    if CASE == "innocent" and not asked.status().get("ready"):
        return "the follower that left the history was drawn back into it"


main(test)
