"""A node that is cut off calls a long final transfer pending or parked, and kestrel transfer
prints "not final yet". --control: no cut.
"""

import hashlib
import struct
import time

from kit.payers import CONTROL, blocks, kestrel, main, network, url, wait
from kit.rig import say


def test():
    net = network()
    a, b = net.nodes[0], net.nodes[3]
    blocks(a, 2)

    def tx(i, k):
        body = net.senders[i] + net.senders[9] + struct.pack(">QQ", 5, k)
        return body + net.keys[i].sign(net.prefix + body)

    one, first, second = tx(0, 0), tx(1, 0), tx(1, 1)
    ids = [hashlib.sha256(t[:80]).hexdigest() for t in (one, second)]
    assert b.call("/v1/transfers", second)[0] == 202
    wait(lambda: b.call("/v1/transfers/" + ids[1])[1].get("status") == "parked", 20)
    net.isolate([] if CONTROL else [b])
    a.call("/v1/transfers", one + first + second)
    assert wait(
        lambda: all(a.call("/v1/transfers/" + i)[1].get("status") == "final" for i in ids), 30
    )
    time.sleep(20)
    say(
        "20 s after both were final, one is sent again to node 3:",
        b.call("/v1/transfers", one, 5),
        "; an account there:",
        b.call("/v1/accounts/" + net.senders[0].hex())[0],
    )
    said = [b.call("/v1/transfers/" + i) for i in ids]
    say(said)
    [kestrel("transfer", i, "--api", url(b)) for i in ids]
    return [it for it in said if it[0] == 200 and it[1]["status"] != "final"]


main(test)
