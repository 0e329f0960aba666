"""One node gets a transfer that lacks funds, and a second later one with the same nonce. The
funds come 20 s on. The later one is paid. In the control there is no later one, and the earlier
goes on by itself.
"""

import hashlib
import struct
import time

from kit.payers import CONTROL, fresh, main, network
from kit.rig import say, wait


def test():
    net = network()
    node = net.nodes[0]

    def send(i, to, amount):
        body = net.senders[i] + bytes.fromhex(to) + struct.pack(">QQ", amount, 0)
        assert node.call("/v1/transfers", body + net.keys[i].sign(net.prefix + body)) == (
            202,
            {"accepted": 1, "rejected": []},
        )
        return lambda: node.call("/v1/transfers/" + hashlib.sha256(body).hexdigest())[1]

    earlier = send(1, fresh(), 10**9 + 5)
    time.sleep(1)
    say("earlier:", earlier())
    later = dict if CONTROL else send(1, fresh(), 5)
    time.sleep(20)
    send(2, net.senders[1].hex(), 100)
    wait(lambda: earlier()["status"] == "final", 15)
    say("earlier:", earlier(), "later:", later())
    return earlier()["status"] != "final" and "at one node, the later transfer replaced the earlier"


main(test)
