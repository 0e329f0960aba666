"""After --abandon-above, a --once payment starts over at its first nonce, and its successor is
paid as well. Case `record`: the key's next, unrelated send sends the successor from the record.
Case `resent`: the payee sends the once-final transfer again. --control: the same steps, with a
restart in place of the abandonment.
"""

import json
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
)
from kit.rig import say, wait


def test():
    net = network()
    n = net.nodes[0]
    to = [fresh(), fresh()]
    a, b = ([key(net, i, f"{m}/{i}.key") for i in (0, 1)] for m in "ab")

    def pay(k, i, file, *more):
        return [
            "send",
            "--key",
            k[i],
            "--to-hex",
            to[i],
            "--amount",
            "300",
            "--once",
            file,
            *more,
        ]

    class Dead:
        host, port = "127.0.0.1", 8099  # Nothing listens there in this namespace.

    deaf = proxy(8080, lambda method, path: Dead if path == "/v1/transfers" else n)

    def killed(words, when):
        it = subprocess.Popen(
            [KESTREL, *words, "--api", deaf], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        assert wait(when, 25)
        time.sleep(1)
        it.kill()
        it.wait()

    def has(file, nonce):
        return Path(file).exists() and json.loads(Path(file).read_text())["transfer"][
            "nonce"
        ] == str(nonce)

    top = back_up(n)
    for i in 0, 1:
        killed(pay(a, i, f"inv{i}"), lambda i=i: has(f"inv{i}", 0))
        assert (
            kestrel(
                "send", "--key", b[i], "--to-hex", fresh(), "--amount", 5, quiet=True
            ).returncode
            == 0
        )  # Takes nonce 0.
    shutil.copy("inv0", "copy0")
    deaf = proxy(
        8081, lambda method, path: Dead if path == "/v1/transfers" and has("inv0", 1) else n
    )
    killed(pay(a, 0, "inv0"), lambda: has("inv0", 1))
    assert kestrel(*pay(a, 1, "inv1")).returncode == 0
    block = n.call(f"/v1/blocks/{json.loads(Path('inv1').read_text())['paid_at']}/raw")[1]
    if CONTROL:
        (
            [it.kill() for it in net.nodes],
            [it.start() for it in net.nodes],
            wait(lambda: n.status().get("ready"), 60),
        )
    else:
        abandon(net, top)
    kestrel(*pay(b, 0, "copy0"))
    kestrel("send", "--key", a[0], "--to-hex", fresh(), "--amount", 1)
    kestrel(*pay(a, 0, "inv0"))
    kestrel(*pay(a, 1, "inv1"))
    say("the payee sends it again:", n.call("/v1/transfers", block[-144:])), blocks(n, 5)
    got = dict(zip(("record", "resent"), (balance(n, it) for it in to)))
    say(got)
    return max(got.values()) > 300 and f"for one payment of 300 the receivers have {got}"


main(test)
