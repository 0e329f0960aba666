"""docs/disasters.md makes a lost home from a backup's `genesis.json` and `checkpoint.json`. On a
chain with no trusting period and its first set, the folder has no such checkpoint. In the control
the chain has a trusting period.
"""

from kit.payers import CONTROL, back_up, kestrel, main, network


def test():
    net = network(arguments="--trusting-period " + ("1d" if CONTROL else "off"))
    back_up(net.nodes[0])
    files = ["--genesis", "backup/genesis.json", "--checkpoint", "backup/checkpoint.json"]
    done = kestrel("init", "--home", "home", "--key", net.nodes[0].home / "node.key", *files)
    return done.returncode and done.stderr.strip()


main(test)
