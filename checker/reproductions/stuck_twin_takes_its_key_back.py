"""One validator of four is down, and of two processes with one key the signer loses the mesh.
Its twin must take over within 25 s. It depends on the processes' random names, so there are up
to six rounds. With --control the signer loses its state port too.
"""

import shutil
import sys
import time

from kit.hosts import begin, filter_in, main, need
from kit.rig import Net, now, say, wait


def test(binary, _):
    net = Net(binary, 4, 1, accounts=2000, senders=100, rate=10)
    a, x, y, z, b = net.nodes
    shutil.rmtree(b.home), shutil.copytree(a.home, b.home, ignore=shutil.ignore_patterns("data"))
    b.port = a.port
    begin(net, [a, x, y, z]), z.kill()
    ports = ", ".join(str(n.port + 1) for n in net.nodes[:4])
    for _ in range(6):
        (
            b.start(),
            need(
                wait(
                    lambda b=b: (
                        b.brief().get("complete") and b.status().get("key_in_use_elsewhere")
                    ),
                    20,
                ),
                "no twin",
            ),
            time.sleep(2),
        )
        need(a.brief()["voting"], "the signer does not vote")
        for n in a, x, y:
            who = "ip saddr != 10.78.0.254" if n is a else "ip saddr " + a.host
            filter_in(
                n,
                *[
                    who
                    + f" meta l4proto {{ tcp, udp }} th {p} {{ {ports} }}"
                    * ("--control" not in sys.argv)
                    + " drop"
                    for p in ("sport", "dport")
                ],
            )
        head, began, seen = net.head, now(), []
        while net.head <= head + 2 and now() - began < 75:
            if not seen and b.status().get("connected_validators") is not None:
                seen.append(round(now() - began, 1))
            time.sleep(0.2)
        say(
            f"halted for {(took := now() - began):.1f} s; the twin was first on the mesh after",
            seen,
        )
        if took > 25:
            return f"no progress for {took:.0f} s, though three keys have connected processes"
        a.kill(), [filter_in(n) for n in (a, x, y)]
        a, b = b, a


main(test)
