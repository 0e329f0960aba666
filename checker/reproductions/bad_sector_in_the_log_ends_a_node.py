"""One unreadable sector at the end of the state's log ends a running node. With --control it is
the log's first sector.
"""

import time

from kit.rig import now, wait
from kit.sectors import give_bad_disk, spoil
from kit.state import Ledger, main, need


def test(binary, is_control):
    net = Ledger(binary, accounts=20_000, senders=200, rate=100, arguments="--memory-mb 100")
    node = net.nodes[0]
    give_bad_disk(node), [it.start() for it in net.nodes]
    net.start_clients(), need(lambda: net.head > 15 and node.votes, 90, "no blocks")
    node.pause(), time.sleep(0.3)
    log = max((node.home / "data/state").glob("*.log"))
    assert log.stat().st_size % 4096 and spoil(node, log, 0 if is_control else -1), (
        "setup: no sector to spoil"
    )
    node.pause(False), time.sleep(15)
    if node.process.poll() is not None:
        return (
            f"the node ended with {node.process.returncode}: "
            f"{node.log.read_text().splitlines()[-1]}"
        )
    if not wait(lambda: node.is_whole() and node.votes[-1][0] > now() - 3, 40):
        return f"the node is not back on duty: {node.brief()}"
    return net.judge() and ", ".join(net.complaints)


main(test)
