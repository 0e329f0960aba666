"""Four validators with the settings of a real chain lose their memory together, under load.

By default it is a power cut: the chain must wait, name its command, go on after it, and lose
nothing. With `images`, three come back from images of their disks (needs loop devices), and with
`new` from copies made before their first start. Nobody vouches for those, and they must not go on.
With `warm` besides, they keep their memory, and their disks are trusted as on a test network.
With `upgrade` there is no reboot: homes of the build in $OTHER get this one in turn, and no
operator may be needed. control: only the processes are killed, and no operator may be needed.

Needs checker/reproductions on PYTHONPATH.
"""

import os
import re
import sys

from kit.operators import BINARY, height, main, need, on, run
from kit.rig import WORK, Net, Node, say, sh, wait

IMAGES, NEW, WARM, UPGRADE = (it in sys.argv[2:] for it in ("images", "new", "warm", "upgrade"))
CONTROL = "control" in sys.argv[2:] or "--control" in sys.argv[2:]
MEMORY = WORK / "memory"


def hashes(node: Node, top: int) -> dict[int, str]:
    replies = {it: node.call(f"/v1/blocks/{it}") for it in range(1, top + 1)}
    return {it: block["hash"] for it, (code, block) in replies.items() if code == 200}


def advice(node: Node) -> str | None:
    found = re.search("`kestrel (validator [a-z]+ --home [^`]*)`", on(node, "status")[1])
    return found[1] if found and found[1] in node.log.read_text() else None


def await_blocks(node: Node, count: int) -> float | None:
    goal = height(node) + count
    took: float | None = wait(lambda: height(node) >= goal, 60)
    return took


def upgrade(net: Net) -> str | None:
    for binary in (BINARY, os.environ["OTHER"], BINARY):
        for node in net.nodes:
            node.stop()
            node.binary = binary
            node.start()
            took = wait(lambda it=node: it.status().get("voting"), 30)
            if not took or not await_blocks(node, 2):
                return f"node {node} does not vote with {binary}"
            say(f"node {node} votes after {took:.1f} s with {binary}")
    lost = [it for it in net.nodes if "copied or restored" in it.log.read_text()]
    return f"the disks of {lost} counted as copies" if lost else None


def take_images(nodes: list[Node]) -> None:
    for node in nodes:
        node.pause()
    for node in nodes:
        sh(f"sync -f {node.home} && cp --sparse=always {WORK}/disk{node} {WORK}/copy{node}")
    for node in nodes:
        node.pause(False)


def prepare() -> Net:
    sh(f"mkdir {MEMORY}")
    os.environ["KESTREL_RUNTIME_DIR"] = str(MEMORY)
    net = Net(os.environ["OTHER"] if UPGRADE else BINARY, rate=20 if IMAGES else 1000)
    for node in net.nodes:
        node.set("trust_disk", "true" if WARM else "false")
    for node in net.nodes[:3]:
        if NEW:
            sh(f"cp -a {node.home} {WORK}/copy{node}")
        if IMAGES:
            disk = f"{WORK}/disk{node}"
            sh(f"truncate -s 300M {disk} && mkfs.ext4 -q -I 256 -b 4096 -d {node.home} {disk}")
            sh(f"mount -o loop {disk} {node.home}")
    for node in net.nodes:
        node.start()
    net.forever(net.send, 0.5)
    need(lambda: height(net.nodes[3]) > 4, 90, "a chain")
    return net


def test() -> str | None:
    net = prepare()
    if UPGRADE:
        return upgrade(net)
    *three, last = net.nodes
    if IMAGES:
        take_images(three)
    need(lambda: await_blocks(last, 12), 1, "blocks")
    top = height(last)
    before = hashes(last, top)
    for node in net.nodes:
        node.unplug(), node.plug()
    if not (CONTROL or WARM):
        sh(f"rm -rf {MEMORY}/*")
    is_restored = (IMAGES or NEW) and not CONTROL
    for node in three if is_restored else []:
        copy = f"{WORK}/copy{node}"
        image = f"umount {node.home} && mount -o loop {copy} {node.home}"
        sh(image if IMAGES else f"rm -r {node.home} && cp -a {copy} {node.home}")
    running = three if IMAGES or NEW else net.nodes
    for node in running:
        node.start()
    if not CONTROL:
        if wait(lambda: any(it.status().get("voting") for it in running), 40):
            return "they vote unasked"
        if WARM:
            return None
        commands = [advice(it) for it in running]
        say("they wait, and name", commands)
        if not all(commands):
            return "a status or a log names no command"
        if is_restored:
            return None
        say([run(it) for it in commands[:2]])
    if not (took := wait(lambda: height(three[0]) > top + 2, 60)):
        return "the chain stays halted"
    say(f"three more blocks after {took:.1f} s")
    if not wait(lambda: all(hashes(it, top) == before for it in running), 30):
        return "final blocks are lost or replaced"
    paid = sum(len(three[0].call(f"/v1/blocks/{it}")[1]["transfers"]) for it in before)
    say(f"all {len(before)} blocks with {paid} transfers are on every node")
    return None


main(test)
