"""Every state is lost, and one bit of the only backup has flipped. control: none has.

The new chain must have every account as it was, but for the ranges that the commands print.
Needs checker/reproductions on PYTHONPATH.
"""

import hashlib
import json
import re
import subprocess
from pathlib import Path

from kit.backups import Net, Node, flip, height_of, main, need, say

LOST = re.compile(r"at least (\w{64})(?:, and below (\w{64}))?")


def accounts(node: Node, addresses: list[str], height: int) -> list[tuple[str, str]]:
    found = []
    for start in range(0, len(addresses), 500):
        query = json.dumps({"addresses": addresses[start : start + 500], "height": height})
        _, reply = node.call("/v1/accounts", query, kind="application/json")
        found += [(it["balance"], it["nonce"]) for it in reply["accounts"]]
    return found


def continue_backup(binary: str, *flags: str) -> subprocess.CompletedProcess:
    line = [binary, "genesis", "--continue", "B", *flags]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    say(*line[1:], "->", done.returncode, done.stderr)
    return done


def test(binary: str, is_control: bool) -> str | None:
    net = Net(binary, arguments="--transfer-fee 1")
    net.start(), net.load(400), net.reach(15)
    node, everyone = net.nodes[0], [net.address(it).hex() for it in range(net.accounts)]
    node.ok("db backup B")
    before, net.rate = accounts(node, everyone, height_of("B")), 0
    [it.wipe() for it in net.nodes]
    run = max(Path("B").rglob("*.run"), key=lambda it: it.stat().st_size)
    is_control or flip(run, run.stat().st_size // 3)

    flags = [] if is_control else ["--declare-lost"]
    if flags and continue_backup(binary).returncode == 0:
        return "accounts are left out unasked"
    made = continue_backup(binary, *flags)
    Path("new.json").write_text(made.stdout)
    refound = f"db refound --genesis new.json B {' '.join(flags)}"
    if made.returncode or any(it.cli(refound)[0] for it in net.nodes):
        return f"none of {net.accounts} accounts comes back"
    net.start()
    need(lambda: node.status()["ready"], 60, "the new chain answers nothing")

    ranges, lost = LOST.findall(made.stderr), 0
    for address, old, new in zip(everyone, before, accounts(node, everyone, node.height())):
        key = hashlib.sha256(bytes.fromhex(address)).hexdigest()
        is_lost = any(first <= key < (below or "g") for first, below in ranges)
        lost += is_lost
        if new != (("0", "0") if is_lost else old):
            return f"{address} had {old}, and has {new}"
    say(f"{lost} of {net.accounts} accounts are lost, and all others are as they were")
    return f"{lost} accounts are lost" if lost > (0 if is_control else 200) else None


main(test)
