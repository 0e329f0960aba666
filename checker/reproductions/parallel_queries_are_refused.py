"""48 parallel POST /v1/accounts of 10,000 addresses from one address: 441817a2 answers all.
--control: 16.
"""

import collections
import http.client
import json
from concurrent.futures import ThreadPoolExecutor

from kit.payers import CONTROL, main, network
from kit.rig import say


def test():
    net = network()
    n = net.nodes[0]
    query = json.dumps({"addresses": [net.address(i).hex() for i in range(10000)], "proof": True})

    def post(_):
        link = http.client.HTTPConnection(n.host, n.port, timeout=60)
        try:
            link.request("POST", "/v1/accounts", query, {"Content-Type": "application/json"})
            reply = link.getresponse()
            reply.read()
            return reply.status
        except OSError as error:
            return type(error).__name__

    got = collections.Counter(ThreadPoolExecutor(16 if CONTROL else 48).map(post, range(96)))
    say(got)
    return got[200] < 96 and got


main(test)
