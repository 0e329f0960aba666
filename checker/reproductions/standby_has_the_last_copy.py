"""A standby, made as the runbook says, has the last copy of the state. No validator ever gets it.
--control: that machine is a follower. --backup: its state is lost too, and it names a backup in
`backups`. --wipe: the validators lose their blocks too. --peers: one names the standby's true
address. --promote: its primary stays down.
"""

import sys
import time

from kit.operators import BINARY, CONTROL, WORK, height, is_durable, main, need, on, twin, wait
from kit.rig import Net, say


def test():
    net = Net(BINARY, 4, 1, accounts=20000, senders=100, names=True)
    *V, s = net.nodes
    flag = ["--standby"] * (not CONTROL)
    CONTROL or twin(s, V[0])
    [x.start() for x in V]
    s.start(*flag)
    need(lambda: height(s) > 5 and is_durable(s), 90, "chain")
    if "--backup" in sys.argv:
        on(V[1], f"db backup {WORK}/b")
        s.stop()
        on(s, "db reset --force")
        s.set("backups", f'["{WORK}/b"]')
    [x.stop() for x in V]
    [x.wipe() if "--wipe" in sys.argv else on(x, "db reset --force") for x in V]
    if "--peers" in sys.argv:
        V[1].set("peers", f'["{s.host}:{s.port + 2}"]')
    if "--promote" in sys.argv:
        V = V[1:]
    [x.start() for x in V]
    s.start(*flag)
    if "--promote" in sys.argv:
        time.sleep(8)
        say(on(s, "validator promote"))
    t = wait(lambda: all(x.status().get("complete") for x in V), 90)
    say(t, "holder", s.brief(), "validator", V[1].brief())
    if not t:
        say(on(V[1], "status")[1])
        return "after 90 s the validators hold none of the state that the standby has"


main(test)
