"""Behind haproxy in TCP mode, kestrel transfer ID asks one node 32 times. --control: haproxy in
HTTP mode.
"""

import re
import subprocess
import time
from pathlib import Path

from kit.payers import CONTROL, fresh, kestrel, key, main, network, wait


def test():
    net = network(lambda net: net.nodes[1].set("history_blocks", 20))
    paid = kestrel("send", "--key", key(net, 0, "k"), "--to-hex", fresh(), "--amount", 5)
    id = re.search(r"transfer (\w+)", paid.stdout)[1]
    net.nodes[1].stop()
    net.nodes[1].start()  # An idle mempool remembers it for longer.
    assert wait(lambda: net.nodes[1].call(f"/v1/transfers/{id}")[0] == 404, 90)
    Path("ha").write_text(
        (
            "global\n  maxconn 100\n  nbthread 1\nlisten a\n  mode "
            f"{'http' if CONTROL else 'tcp'}\n  timeout connect 3s\n  timeout client "
            "50s\n  timeout server 50s\n  bind 127.0.0.1:8001\n  balance roundrobin\n"
        )
        + "".join(f"  server n{n} {n.host}:{n.port}\n" for n in net.nodes[:2])
    )
    subprocess.Popen(["/usr/sbin/haproxy", "-f", "ha"])
    time.sleep(1)
    failed = sum(
        kestrel("transfer", id, "--api", "http://127.0.0.1:8001", quiet=i > 0).returncode != 0
        for i in range(20)
    )
    assert net.nodes[0].call(f"/v1/transfers/{id}")[1]["status"] == "final"
    return (
        failed
        and f"{failed} of 20 lookups of a paid transfer failed, though one of the two nodes has it"
    )


main(test)
