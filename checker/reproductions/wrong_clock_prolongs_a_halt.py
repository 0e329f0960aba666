"""A promoted standby signs, one validator is down, and another boots with its clock two hours
slow. NTP corrects it 5 s later. The chain should then go on at once. In the control it is 50
minutes slow. Needs checker/reproductions on PYTHONPATH.
"""

import time

from kit import twins
from kit.hosts import main, need, set_clock
from kit.rig import say, wait


def test(binary, control):
    net, primary, standby, rest = twins.setup(binary, standby=True)
    primary.stop(), standby.stop(), standby.start()
    need(wait(lambda: len(standby.votes) > 5, 60), "no failover")
    rest[2].stop(), time.sleep(5)
    rest[0].kill(), rest[0].start(env=set_clock(rest[0], -3000 if control else -7200))
    time.sleep(5), set_clock(rest[0], 0)
    head = net.head
    took = wait(lambda: net.head > head + 1, 120)
    say("the chain went on so long after the clock was right:", took)
    net.judge()
    if not took or took > 30:
        return f"halted for {took} s after the clock was right"


main(test)
