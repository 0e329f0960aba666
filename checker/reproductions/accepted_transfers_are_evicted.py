"""A batch with the sender's next nonce gets 202 "accepted" for transfers that the node evicts
before it answers. --control: 1,000 fewer are waiting, so all fit.
"""

import os
import struct

from kit.payers import CONTROL, balance, main, network
from kit.rig import say, wait


def test():
    net = network()
    n = net.nodes[0]
    to = os.urandom(32)
    top = 15383 if CONTROL else 16384

    def tx(k):
        body = net.senders[0] + to + struct.pack(">QQ", 1, k)
        return body + net.keys[0].sign(net.prefix + body)

    order = [*range(1, top + 1)]
    batches = [order[at : at + 4096] for at in range(0, top, 4096)] + [
        [0, *range(top + 1, top + 1001)]
    ]
    accepted = 0
    for body in [b"".join(map(tx, it)) for it in batches]:
        code, reply = n.call("/v1/transfers", body, 20)
        say(code, reply)
        if code == 429:
            return None  # An honest refusal.
        accepted += reply["accepted"]
    if not wait(lambda: balance(n, to.hex()) == accepted, 25):
        return (
            f"{accepted} funded transfers with no gap were accepted, and {balance(n, to.hex())} "
            "are paid"
        )


main(test)
