"""With `data/state` as a link to another disk, `init --accounts-file` fails, and so does the
recipe "Bring back a lost state", after `db reset --force` has set the state aside. The copy is
taken from $KESTREL_SRC/docs/disasters.md if that is set. With --control there is no link.
"""

import os
import re
import subprocess
from pathlib import Path

from kit.operators import BINARY, CONTROL, Setup, candidate, height, main, need, on, run
from kit.rig import WORK, Net, sh


def test():
    net, wrong = Net(BINARY, 4, 0, accounts=2000, senders=100), []
    node, home = net.nodes[0], WORK / "founder"
    (WORK / "accounts.csv").write_text(f"address,balance\n{net.senders[0].hex()},1000\n")
    files, governor = (
        " ".join(str(candidate(it)) for it in net.nodes),
        run(f"address {WORK}/net/governance/0.key")[1],
    )
    sh(
        f"{BINARY} genesis {files} --accounts-file {WORK}/accounts.csv --governor "
        f"{governor} --threshold 1 > {WORK}/genesis.json 2> /dev/null"
    )
    CONTROL or sh(f"mkdir -p {home}/data {WORK}/disk1 && ln -s {WORK}/disk1 {home}/data/state")
    code, out = run(
        f"init --home {home} --genesis {WORK}/genesis.json --key {node.home}/node.key "
        f"--accounts-file {WORK}/accounts.csv"
    )
    wrong += [f"init: {out.splitlines()[-1]}"] * bool(code)

    [it.start() for it in net.nodes]
    need(lambda: height(node) > 3, 60, "the chain")
    node.stop()
    CONTROL or sh(
        f"mv {node.home}/data/state {WORK}/disk2 && ln -s {WORK}/disk2 {node.home}/data/state"
    )
    if on(node, f"db snapshot {WORK}/SNAPSHOT")[0] or on(node, "db reset --force")[0]:
        raise Setup("the snapshot or the reset")
    line = 'cp -rHT SNAPSHOT "$KESTREL_HOME/data/state"'
    if source := os.environ.get("KESTREL_SRC"):
        line = re.search(
            r"(?m)^    (.*SNAPSHOT.*)$", Path(source, "docs/disasters.md").read_text()
        )[1]
    code, out = subprocess.getstatusoutput(f"cd {WORK}; KESTREL_HOME={node.home}; {line}")
    return "; ".join(wrong + [out] * bool(code))


main(test)
