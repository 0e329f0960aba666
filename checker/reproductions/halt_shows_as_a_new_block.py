"""A follower that was away for the last blocks before a halt is started 70 s into it, and calls
the last block new. In the control it is killed after the last block.
"""

import re
import time

from kit.payers import CONTROL, height, kestrel, main, network, url
from kit.rig import now, say, wait


def test():
    net = network(followers=1)
    a, follower = net.nodes[0], net.nodes[4]
    net.forever(net.watch, 0.1, a)
    time.sleep(5)
    if not CONTROL:
        follower.stop()
    time.sleep(5)
    net.nodes[2].kill(), net.nodes[3].kill(), time.sleep(5)
    follower.stop(), time.sleep(65), follower.start()
    assert wait(lambda: height(follower) == net.head, 30), "it did not catch up"
    time.sleep(2)
    true, age = now() - net.final_at[net.head], follower.status()["block_age_ms"]
    print(kestrel("status", "--api", url(follower), quiet=True).stdout)
    stamps = [
        float(
            re.search(rb"\nkestrel_last_block_timestamp_seconds (\S+)", it.call("/metrics")[1])[1]
        )
        for it in (a, follower)
    ]
    say(
        f"block {net.head} came {true:.1f} s ago; block_age_ms is {age}; KestrelChainHalted "
        f"sees {time.time() - max(stamps):.0f} s, and fires above 60"
    )
    return age < 1000 * (true - 10) and f"block_age_ms is {age} after a halt of {true:.0f} s"


main(test)
