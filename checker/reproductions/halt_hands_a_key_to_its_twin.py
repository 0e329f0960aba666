"""A second process with validator 0's key stands aside. Validator 3 is down, and validator 2
hangs for 14 s. The healthy primary hands its key to the twin for good, and the set's nodes then
refuse all queries. --control: the hang lasts 4 s. --two: two validators have a twin, and nobody
stays down; the fault is a split into two halves for 16 s. --promote: the twin is a standby, and
`validator promote` is run on it during the halt.
"""

import shutil
import subprocess
import sys
import time

from kit.hosts import begin, main, measure, need
from kit.rig import Net, say, wait

A = sys.argv[2:]


def test(binary, _):
    count = 2 if "--two" in A else 1
    net = Net(binary, 4, count, accounts=2000, senders=100, rate=10)
    members, twins = net.nodes[:4], net.nodes[4:]
    for a, b in zip(members, twins):
        (
            shutil.rmtree(b.home),
            shutil.copytree(a.home, b.home, ignore=shutil.ignore_patterns("data")),
        )
        b.port = a.port
    begin(net, members), [b.start(*["--standby"] * ("--promote" in A)) for b in twins]
    (
        need(wait(lambda: all(b.status().get("complete") for b in twins), 40), "the twins"),
        time.sleep(4),
    )

    def voters():
        return [it for it in net.nodes if it.status().get("voting")]

    need(voters() == members, "the primaries sign")
    if count == 1:
        members.pop().kill()
    for _ in range(4):
        if count > 1:
            (
                net.isolate(members[:1] + twins[:1] + members[2:3]),
                time.sleep(4 if "--control" in A else 16),
                net.isolate([]),
            )
        else:
            members[2].pause(), time.sleep(2 if "--control" in A else 12)
            if "--promote" in A:
                subprocess.Popen(
                    twins[0].inside + [binary, "validator", "promote", "--home", twins[0].home]
                )
            time.sleep(2), members[2].pause(False)
        seen = measure(net, 12, "after the fault")
        if min(seen["answered"][it.index] for it in members) < 0.5:
            time.sleep(25)
            seen = measure(net, 15, "later")
            say("voting:", voters()), net.judge()
            if min(seen["answered"][it.index] for it in members) < 0.5:
                return "37 to 52 s after the fault, healthy validators refuse queries"
        # Whether they swap depends on the processes' random names.
        if "--promote" not in A:
            [(b.kill(), b.start()) for b in twins], time.sleep(7)


main(test)
