"""Two long-running processes have one key. A partition leaves the signer with peers y and z,
and the former signer with x. Then y changes sides, and is restarted at that moment. --control:
y changes sides and is not restarted.
"""

import random
import subprocess
import time

from kit.hosts import main, need
from kit.rig import now, say, wait
from kit.twins import A, cut, last, opt, setup


def test(binary, _):
    net, a, b, rest = setup(binary, standby=True)

    def apart(p, others):
        return [pair for it in others for pair in ((p, it), (it, p))]

    cut(net, apart(a, rest)), time.sleep(6)
    need(
        wait(
            lambda: (
                subprocess.run(
                    b.inside + [binary, "validator", "promote", "--home", b.home]
                ).returncode
                == 0
            ),
            30,
        ),
        "the promotion",
    )
    p, q, end = b, a, now() + int(opt.get("secs", 240))
    x, y, z = rest
    while now() < end and not net.complaints:
        cut(net, apart(p, [x]) + apart(q, [y, z])), time.sleep(7 + 2 * random.random())
        cut(net, apart(p, [x, y]) + apart(q, [y, z]))
        began = now()
        if "--control" not in A:
            y.kill(), y.start()
        cut(net, apart(p, [x, y]) + apart(q, [z]))
        need(wait(lambda q=q, began=began: last.get(q, 0) > began, 40), "the other did not sign")
        first = last[q] - began
        (
            time.sleep(2.5),
            say(f"{q} first signed at {first:.2f} s, and {p} last at {last[p] - began:.2f} s"),
        )
        p, q, x, z = q, p, z, x
    net.judge()
    return [it for it in net.complaints if "CONFLICT" in it]


main(test)
