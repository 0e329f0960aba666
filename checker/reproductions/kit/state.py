"""Adds to rig.py: fees, new accounts, an audit of all accounts, and disks whose power can be
cut.
"""

import bisect
import fcntl
import hashlib
import http.client
import json
import os
import random
import struct
import subprocess
import sys
import traceback

from kit.rig import NOTE, WORK, Net, enter, sh, wait


def main(test):
    """Runs test(binary, is_control), which returns the complaint or None."""
    enter()
    try:
        complaint = test(sys.argv[1], any("control" in it for it in sys.argv[2:]))
    except BaseException:
        traceback.print_exc(), print("SETUP FAILED", flush=True), os._exit(2)
    (
        print(f"BUG: {complaint}" if complaint else "OK: the system behaved rightly", flush=True),
        os._exit(int(bool(complaint))),
    )


def need(condition, seconds, what):
    if wait(condition, seconds) is None:
        raise RuntimeError(f"setup: {what}")


def give_disk(node, mb=600, options="", folder="data"):
    node.image, node.options, node.point = WORK / f"disk{node}.img", options, node.home / folder
    node.point.mkdir(exist_ok=True, parents=True)
    sh(
        f"truncate -s {mb}M {node.image} && mkfs.ext4 -q -b 4096 -m 0 {node.image} && mv "
        f"{node.point} {node.point}.0 && mkdir {node.point}"
        f" && mount -o loop,discard{options} {node.image} {node.point} && cp -a "
        f"{node.point}.0/. {node.point} && rm -r {node.point}.0 && sync -f {node.point}"
    )


def cut_power(nodes):
    """Shuts the file systems down without flushing their logs."""
    for node in nodes:
        node.pause()
    for node in nodes:
        folder = os.open(node.point, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2)), os.close(folder)
    for node in nodes:
        node.kill()
        need(
            lambda node=node: (
                subprocess.run(["umount", node.point], stderr=subprocess.DEVNULL).returncode == 0
            ),
            20,
            "umount",
        )
        sh(f"mount -o loop,discard{node.options} {node.image} {node.point}")


class Ledger(Net):
    """Replays the blocks with fees. A share of the load goes to new accounts or to the sender
    itself."""

    def __init__(self, binary, fees=(0, 0), new=0.0, arguments="", **more):
        super().__init__(
            binary,
            arguments=f"{arguments} --transfer-fee {fees[0]} --account-fee {fees[1]}",
            **more,
        )
        self.fees, self.new, self.made = fees, new, []

    def fresh(self, address=None):
        address = address or os.urandom(32)
        self.history[address] = [(0, 0, 0)]
        self.made.append(address)
        return address

    def transfer(self, key, to, amount, nonce):
        body = key.public_key().public_bytes_raw() + to + struct.pack(">QQ", amount, nonce)
        self.unpaid[body] = [body + key.sign(self.prefix + body), 0]
        return body

    def pay(self, sender, to, amount):
        self.nonces[sender] += 1
        return self.transfer(self.keys[sender], to, amount, self.nonces[sender] - 1)

    def sign(self):
        if len(self.unpaid) < 20 * self.rate:
            sender, kind = random.randrange(len(self.senders)), random.random()
            to = (
                self.fresh()
                if kind < self.new
                else self.senders[sender]
                if kind > 0.97
                else random.choice(self.made)
                if kind > 0.9 and self.made
                else self.address(random.randrange(self.accounts))
            )
            self.pay(sender, to, random.randint(1, 99))

    def fetch(self):
        while (height := len(self.blocks)) <= self.head:
            for node in random.sample(self.nodes, len(self.nodes)):
                code, block = node.call(f"/v1/blocks/{height}/raw") if node.is_up() else (0, None)
                if code == 200:
                    break
            else:
                return
            count = (len(block) - 304) // 144
            for at in range(len(block) - 144 * count, len(block), 144):
                sender, to, amount, nonce = struct.unpack(">32s32sQQ", block[at : at + 80])
                if sender == NOTE:
                    count -= 1
                    continue
                if (
                    self.unpaid.pop(block[at : at + 80], None) is None
                    or nonce != self.history[sender][-1][2]
                ):
                    self.broken(f"block {height} has a transfer that was not due")
                cost = amount + self.fees[0] + self.fees[1] * (self.history[to][-1][1:] == (0, 0))
                for address, gain, step in (sender, -cost, 1), (to, amount, 0):
                    _, balance, used = self.history[address][-1]
                    self.history[address].append((height, balance + gain, used + step))
            self.sizes.append(count), self.blocks.append(hashlib.sha256(block).digest())

    def audit(self, node, addresses):
        """How many of these accounts the node refuses. A wrong one is a complaint."""
        refused = 0
        for at in range(0, len(addresses), 4000):
            some, link = (
                addresses[at : at + 4000],
                http.client.HTTPConnection(node.host, node.port, timeout=10),
            )
            try:
                link.request(
                    "POST",
                    "/v1/accounts",
                    json.dumps({"addresses": [it.hex() for it in some]}),
                    {"Content-Type": "application/json"},
                )
                reply = link.getresponse()
                code, reply = reply.status, json.loads(reply.read())
            except (OSError, http.client.HTTPException):
                code = 0
            if code != 200:
                assert code in (0, 503), reply
                refused += len(some)
            elif wait(lambda reply=reply: reply["height"] < len(self.blocks), 5):
                for address, account in zip(some, reply["accounts"]):
                    versions = self.history.get(address, [(0, 10**9, 0)])
                    right = versions[
                        bisect.bisect_right(versions, reply["height"], key=lambda it: it[0]) - 1
                    ][1:]
                    if (int(account["balance"]), int(account["nonce"])) != right:
                        self.broken(f"node {node} gave {account} for {right} at {reply['height']}")
                        return refused
            else:
                return refused
        return refused
