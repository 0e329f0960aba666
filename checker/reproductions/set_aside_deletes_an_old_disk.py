"""After a restore that was cut short, `db set-aside` deletes the state and the blocks of a disk
that the restore never wrote to.

data/state and data/chain are links to a disk. The operator points them at a new disk and
restores a backup there. That disk dies meanwhile. He points the links at the old disk again,
and does what the node's error says. With --control the restore had ended.
"""

import os
import subprocess
import time
from pathlib import Path

from kit.backups import WORK, Net, Setup, height_of, main, say, sh, slots


def run(binary, is_control):
    net = Net(binary, accounts=500_000)
    node, data = net.nodes[0], net.nodes[0].home / "data"
    (
        net.start(),
        net.load(40),
        net.reach(6),
        node.ok("db backup kept"),
        net.reach(height_of("kept") + 6),
    )
    for it in net.nodes:
        it.stop()

    def link(disk):
        for name in "state", "chain":
            sh(f"mkdir -p {disk}/{name} && ln -sfT {WORK}/{disk}/{name} {data}/{name}")

    def size():
        return sum(it.stat().st_size for it in Path("old").rglob("*") if it.is_file())

    sh(
        "mkdir old new && mount -t tmpfs old old && mount -t tmpfs new new && mv "
        f"{data}/state {data}/chain old/"
    )
    before, blocks = size(), len(slots("old/chain"))
    link("new"), node.ok("db set-aside old")
    restore = subprocess.Popen([binary, "db", "restore", "kept", "--home", node.home])
    while not list(Path("new/chain").glob("*.blocks-v1")) and restore.poll() is None:
        time.sleep(0.001)
    is_control and restore.wait()
    sh("umount -l new")
    say("the restore ended with", restore.wait(), sorted(os.listdir(data)))
    if (restore.returncode == 0) != is_control:
        raise Setup("the fault came at the wrong time")
    node.cli(
        "db set-aside new"
    )  # Refused while the links lead nowhere, so the old disk has to come first.
    link("old"), (data / "restored").touch()
    is_control or node.cli("run", timeout=10)
    node.cli("db set-aside half")
    say(
        f"the old disk had {before} bytes and {blocks} blocks (the backup has "
        f"{height_of('kept')}), and now has {size()} bytes"
    )
    if size() < before:
        return "`db set-aside` deleted the old disk's state and blocks"


main(run)
