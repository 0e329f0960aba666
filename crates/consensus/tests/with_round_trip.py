#!/usr/bin/env python3
"""Runs a command whose test validators are a round trip apart. Linux only, as root.

    unshare -n with_round_trip.py MILLISECONDS COMMAND...

Packets for 10.9.0.2 leave through a TUN device and come back, half a round trip later, with their
source and destination swapped. So this machine sees itself at that address, TCP handshakes and all.
The MTU is 60,000, as in the lab.
"""

import fcntl
import os
import queue
import struct
import subprocess
import sys
import threading
import time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
one_way, in_flight = int(sys.argv[1]) / 2000, queue.SimpleQueue()
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"mirror", IFF_TUN | IFF_NO_PI))
for step in [
    "link set lo up",
    "addr add 10.9.0.1/24 dev mirror",
    "link set mirror mtu 60000 txqueuelen 10000 up",
]:
    subprocess.run(["ip", *step.split()], check=True)


def collect():
    while packet := os.read(device, 65536):
        if packet[0] >> 4 == 4:
            in_flight.put(
                (
                    time.monotonic() + one_way,
                    packet[:12] + packet[16:20] + packet[12:16] + packet[20:],
                )
            )


def deliver():
    for due, packet in iter(in_flight.get, None):
        if (wait := due - time.monotonic()) > 0:
            time.sleep(wait)
        os.write(device, packet)


for job in collect, deliver:
    threading.Thread(target=job, daemon=True).start()
os._exit(subprocess.run(sys.argv[2:], env=os.environ | {"TEST_PEER_HOST": "10.9.0.2"}).returncode)
