"""Bulk reads of one address hold up its batches of transfers. --control: the reads come from
another address.
"""

import collections
import http.client
import json
import os
import struct
import time

from kit.payers import CONTROL, fresh, http, kestrel, key, main, network, now, payroll
from kit.rig import say, sh


def test():
    net = network()
    n = net.nodes[0]
    sh("ip address add 10.78.0.253/16 dev hub")
    query = json.dumps({"addresses": [net.address(i).hex() for i in range(10000)], "proof": True})
    got = collections.Counter()

    def post():
        link = http.client.HTTPConnection(
            n.host,
            n.port,
            timeout=120,
            source_address=("10.78.0.253" if CONTROL else "10.78.0.254", 0),
        )
        try:
            link.request("POST", "/v1/accounts", query, {"Content-Type": "application/json"})
            r = link.getresponse()
            r.read()
            got[r.status] += 1
            time.sleep(r.status != 200)
        except OSError as e:
            got[type(e).__name__] += 1
            time.sleep(1)

    for _ in range(int(os.environ.get("READERS", 100))):
        net.forever(post, 0)
    time.sleep(5)
    times = {}
    for who, count in enumerate([100, 120]):
        bs = [net.senders[who] + net.senders[9] + struct.pack(">QQ", 1, k) for k in range(count)]
        t = now()
        r = n.call(
            "/v1/transfers", b"".join(b + net.keys[who].sign(net.prefix + b) for b in bs), 100
        )
        times[count] = now() - t
        say(count, "transfers:", r, f"{now() - t:.1f} s")
    rows = [(fresh(), 1) for _ in range(1000)]
    done = kestrel(
        "send", "--key", key(net, 5, "k"), "--csv", payroll("p.csv", rows), "--once", "run"
    )
    say(dict(got))
    paid = n.call(f"/v1/accounts/{net.senders[5].hex()}", timeout=20)
    say(paid)
    return (done.returncode or times[120] > 10) and (
        f"120 transfers took {times[120]:.0f} s and 100 took {times[100]:.1f} s; "
        f"payroll exit {done.returncode}"
    )


main(test)
