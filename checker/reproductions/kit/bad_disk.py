"""A FUSE file that stands for a disk image. Reads of the byte ranges in the rule file fail with
EIO.
"""

import contextlib
import ctypes
import errno
import json
import os
import struct
import sys
from pathlib import Path

image, at, rule = sys.argv[1:]
device, file = os.open("/dev/fuse", os.O_RDWR), os.open(image, os.O_RDWR)
assert (
    ctypes.CDLL(None).mount(
        b"bad",
        at.encode(),
        b"fuse",
        ctypes.c_ulong(0),
        f"fd={device},rootmode=100000,user_id=0,group_id=0".encode(),
    )
    == 0
)
print("mounted", flush=True)
size, seen, bad = os.fstat(file).st_size, None, []
while True:
    request = os.read(device, 1 << 21)
    _, code, unique, _ = struct.unpack_from("<IIQQ", request)
    error, reply = 0, b""
    if code in (2, 36, 42):
        continue
    elif code == 26:
        reply = struct.pack("<4I2H2I", 7, 26, 0, 32, 16, 12, 131072, 1).ljust(64, b"\0")
    elif code in (3, 4):
        reply = struct.pack("<QII", 9999, 0, 0) + struct.pack(
            "<6Q10I", 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
        )
    elif code == 14:
        reply = struct.pack("<Q2I", 1, 1, 0)
    elif code == 15:
        _, offset, count = struct.unpack_from("<QQI", request, 40)
        if (stamp := os.stat(rule).st_mtime_ns) != seen:
            seen, bad = stamp, json.loads(Path(rule).read_text())
        if any(offset < b and a < offset + count for a, b in bad):
            error = -errno.EIO
        else:
            reply = os.pread(file, count, offset)
    elif code == 16:
        _, offset, count = struct.unpack_from("<QQI", request, 40)
        os.pwrite(file, request[80:], offset)
        reply = struct.pack("<II", count, 0)
        bad = [
            (a, b) for a, b in bad if not offset <= a < b <= offset + count
        ]  # A sector that is written anew is sound.
    elif code == 17:
        reply = bytes(80)
    elif code not in (18, 20, 25):
        error = -errno.ENOSYS
    with contextlib.suppress(FileNotFoundError):
        os.write(device, struct.pack("<IiQ", 16 + len(reply), error, unique) + reply)
