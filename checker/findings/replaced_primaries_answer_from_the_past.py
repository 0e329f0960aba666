"""Three of four primaries are cut off, one after the other, and each standby is promoted. The
primaries keep running. Then they reach each other again, at first only on their state ports.
--control: they stay apart.

None of them may pass for current, and once the mesh is back too, they must make no block.
Needs checker/reproductions on PYTHONPATH.
"""

from kit.operators import BINARY, CONTROL, Setup, height, is_ready, main, need, on, twin
from kit.rig import Net, say, wait


def test() -> str | None:
    net = Net(BINARY, 4, 3, accounts=2000, senders=100, rate=4, names=True)
    first, last, second = net.nodes[:3], net.nodes[3], net.nodes[4:]
    [twin(standby, primary) for primary, standby in zip(first, second)]
    [it.start() for it in net.nodes[:4]], [it.start("--standby") for it in second]
    need(lambda: all(height(it) > 5 and it.status()["complete"] for it in net.nodes), 90, "blocks")
    for primary, standby in zip(first, second):
        primary.deafen(net.nodes), net.point(primary, standby)
        if (done := on(standby, "validator promote"))[0]:
            raise Setup(done[1])
        goal = height(last) + 8
        need(lambda it=standby, goal=goal: height(it) > goal, 90, "blocks after a failover")
    top, others = height(last), ", ".join(it.host for it in [last, *second])
    mesh = ", ".join(str(it.port + 1) for it in first)
    [net.point(it, it) for it in first]
    for it in first * (not CONTROL):
        it.drop(f"ip saddr {{ {others} }} drop; th dport {{ {mesh} }}")
    if wait(lambda: any(is_ready(it) for it in first), 30):
        return f"a primary is current at {[height(it) for it in first]}, below {top}"
    [it.deafen([last, *second]) for it in first]
    moved = wait(lambda: any(height(it) >= top or is_ready(it) for it in first), 20)
    say("standbys by now:", [it.status().get("standby") for it in first])
    return "the primaries go on" if moved else None


main(test)
