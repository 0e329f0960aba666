"""One node of four behind haproxy (default checks) is killed or paused, and commands end at their
first request. --control: the same fault, with the four URLs in --api.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit.payers import CONTROL, blocks, fresh, kestrel, key, main, network, url
from kit.rig import say


def test():
    net = network()
    blocks(net.nodes[0], 3)
    Path("ha").write_text(
        (
            "global\n  maxconn 100\nlisten a\n  mode http\n  timeout connect 3s\n  "
            "timeout client 50s\n  timeout server 50s\n  bind 127.0.0.1:8001\n  "
            "balance roundrobin\n  option httpchk GET /health/live\n"
        )
        + "".join(f"  server n{n} {n.host}:{n.port} check\n" for n in net.nodes)
    )
    subprocess.Popen(["/usr/sbin/haproxy", "-f", "ha"], stderr=subprocess.DEVNULL)
    api = url(*net.nodes) if CONTROL else "http://127.0.0.1:8001"
    failed = 0

    def run(i):
        words = [
            ["balance", fresh()],
            ["watch", fresh(), "--from-height", 1, "--to-height", 2],
            ["send", "--key", key(net, i, f"k{i}"), "--to-hex", fresh(), "--amount", 1],
        ][i % 3]
        t = time.time()
        done = kestrel(*words, "--api", api, quiet=True)
        if done.returncode:
            say(words[0], f"after {time.time() - t:.1f} s:", done.stderr.strip())
        return done.returncode != 0

    for fault in net.nodes[3].pause, net.nodes[3].kill:
        time.sleep(8)
        fault()
        failed += sum(ThreadPoolExecutor(12).map(run, range(12)))
        net.nodes[3].pause(False)
    return failed and (
        f"{failed} of 24 commands gave up after one request, with three good nodes behind the URL"
    )


main(test)
