"""A node's data on ext4, on a device of which single sectors cannot be read. No write to the
device ever fails.
"""

import fcntl
import json
import os
import struct
import subprocess
import sys
from pathlib import Path

from kit.rig import WORK, sh
from kit.state import give_disk


def give_bad_disk(node):
    give_disk(node, 500), sh(f"umount {node.point}")
    at, node.rule_file = WORK / f"fuse{node}", WORK / f"rule{node}"
    at.touch(), set_bad(node, [])
    subprocess.Popen(
        [sys.executable, Path(__file__).with_name("bad_disk.py"), node.image, at, node.rule_file],
        stdout=subprocess.PIPE,
    ).stdout.readline()
    sh(f"mount -o loop {at} {node.point}")


def set_bad(node, sectors):
    draft = node.rule_file.with_suffix(".new")
    (
        draft.write_text(json.dumps([[4096 * it, 4096 * it + 4096] for it in sectors])),
        draft.rename(node.rule_file),
    )


def spoil(node, path, offset):
    """The sector of this byte cannot be read, and the file is not in the page cache."""
    with open(path) as file:
        os.fsync(file)
        sector = struct.unpack(
            "i", fcntl.ioctl(file, 1, struct.pack("i", offset % path.stat().st_size // 4096))
        )[0]
        (
            set_bad(node, [sector] * bool(sector)),
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED),
        )
    return sector
