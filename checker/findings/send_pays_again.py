"""Three ways in which one intended payment could be made twice, or two successes could make one.

A plain `send` is killed after `final at` and run again. The same `--once NAME` is run again from
another folder. Two copies of a key use `--no-wait`: neither may claim a payment, and their tickets
must say which is paid. control: `--once` with a full path, and no `--no-wait`.

Needs checker/reproductions on PYTHONPATH.
"""

import sys

sys.argv[2:] = ["--control" if it == "control" else it for it in sys.argv[2:]]

import os  # noqa: E402
import subprocess  # noqa: E402
import time  # noqa: E402

from kit.payers import CONTROL, KESTREL, balance, blocks, fresh, kestrel, key, main, network  # noqa: E402
from kit.rig import WORK, Net, say  # noqa: E402


def pay(key_file: str, to: str, *more: str) -> list[str]:
    return ["send", "--key", key_file, "--to-hex", to, "--amount", "300", *more]


def killed(net: Net) -> list[str]:
    node, own, kills, doubles = net.nodes[0], key(net, 0, f"{WORK}/0.key"), 0, 0
    for at in range(12):
        to = fresh()
        words = pay(own, to, *(["--once", f"{WORK}/p{at}"] * CONTROL))
        it = subprocess.Popen([KESTREL, *words], stdout=subprocess.PIPE, text=True)
        next(line for line in it.stdout if line.startswith("final at"))
        time.sleep(at % 4 * 0.0002), it.kill()
        # It has most often ended by then, which its caller cannot tell.
        kills += it.wait() == -9
        kestrel(*words, quiet=True), blocks(node, 1)
        doubles += balance(node, to) > 300
    say(f"{kills} of 12 commands were killed in time, and {doubles} payments were made twice")
    return ["a killed command pays again"] * bool(doubles)


def from_two_folders(net: Net) -> list[str]:
    own, to = key(net, 1, f"{WORK}/1.key"), fresh()
    for folder in "a", "b":
        os.mkdir(WORK / folder), os.chdir(WORK / folder)
        kestrel(*pay(own, to, "--once", f"{WORK}/" * CONTROL + "invoice-17.json"))
    return ["one name pays once in each folder"] * (balance(net.nodes[0], to) > 300)


def without_waiting(net: Net) -> list[str]:
    node, to, flags = net.nodes[0], fresh(), [] if CONTROL else ["--no-wait"]
    copies = [key(net, 2, f"{WORK}/{it}/2.key") for it in "ab"]
    blocks(node, 1)
    piped = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    runs = [subprocess.Popen([KESTREL, *pay(it, to, *flags)], **piped) for it in copies]
    said = [it.communicate()[0] for it in runs]
    if flags and not all("not paid yet" in it and "final at" not in it for it in said):
        return [f"a command that did not wait claims a payment: {said}"]
    tickets = [it.split("ticket")[1].split()[0] for it in said]
    resumed = [kestrel("send", "--key", k, "--resume", it) for k, it in zip(copies, tickets)]
    receipts = [it.returncode for it in resumed].count(0)
    blocks(node, 4)
    paid = balance(node, to)
    return [f"{receipts} receipts were given, and {paid} was paid"] * (300 * receipts != paid)


def test() -> list[str]:
    net = network(accounts=200)
    return killed(net) + from_two_folders(net) + without_waiting(net)


main(test)
