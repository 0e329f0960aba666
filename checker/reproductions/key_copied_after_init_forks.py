"""Three of four founders lose their homes. Each runs `kestrel init` as in "Start a node", and
then puts its backed-up node.key in place. The fourth is out of reach. With --control the key is
given to `init --key`.
"""

import time

from kit.operators import BINARY, CONTROL, Setup, height, main, need, run
from kit.rig import WORK, Net, say, sh, wait


def test():
    net = Net(BINARY, 4, 0, accounts=2000, senders=100, rate=4)
    fourth, lost = net.nodes[3], net.nodes[:3]
    [node.start() for node in net.nodes]
    need(lambda: all(height(it) > 3 for it in net.nodes), 60, "the chain")
    transfer = net.sign()[0]
    account = f"/v1/accounts/{transfer[:32].hex()}"
    fourth.call("/v1/transfers", transfer)
    need(lambda: (fourth.call(account)[1] or {}).get("nonce") == "1", 30, "the payment")
    true = fourth.call("/v1/blocks/1")[1]["hash"]
    say("before:", fourth.call(account), true)
    net.isolate(lost)
    for node in lost:
        node.kill(), sh(f"mv {node.home}/node.key {WORK}/key && rm -r {node.home}")
        done = run(
            f"init --home {node.home} --genesis {WORK}/net/genesis.json --peer "
            f"{fourth.host}:{fourth.port + 2} --host {node.host}"
            f" --listen-api 0.0.0.0 --base-port {node.port}" + f" --key {WORK}/key" * CONTROL
        )
        if done[0]:
            raise Setup(done[1])
        sh(f"mv -f {WORK}/key {node.home}/node.key")
    [node.start() for node in lost]
    grew = wait(lambda: lost[0].call("/v1/blocks/1")[0] == 200, 30)
    say("after:", lost[0].call(account), lost[0].brief(), lost[0].log.read_text()[-600:])
    if grew and (other := lost[0].call("/v1/blocks/1")[1]["hash"]) != true:
        time.sleep(3), net.isolate([]), time.sleep(12)
        say(
            "block 1:",
            other,
            "exit codes after the link is back:",
            {it: it.process.poll() for it in net.nodes},
        )
        return "wiped founders began the chain again"


main(test)
