"""Additions to rig.py: host names, firewall rules, wall clocks, distance, and a measure of how
well the network serves.
"""

import collections
import contextlib
import fcntl
import glob
import os
import random
import select
import struct
import subprocess
import sys
import time
import traceback

from kit.rig import BEGAN, WORK, Net, enter, now, say, sh, wait


def nft(node, text):
    subprocess.run(
        node.inside + ["nft", "-f", "-"],
        input="flush ruleset\n" + text + "\n",
        text=True,
        check=True,
    )


def filter_in(node, *rules, hook="input"):
    nft(
        node,
        f"table inet t {{ chain c {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}; }}"
        * bool(rules),
    )


def run_in(node, line):
    return subprocess.run(
        node.inside + ["sh", "-c", line], text=True, check=True, capture_output=True
    ).stdout


def set_names(names):
    """The only name service of these namespaces is this /etc/hosts."""
    path, is_first = WORK / "etc-hosts", not (WORK / "etc-hosts").exists()
    text = "127.0.0.1 localhost\n" + "".join(
        f"{ip} {name}\n" for name, ips in names.items() for ip in ips.split()
    )
    with open(path, "w" if is_first else "r+") as file:
        file.write(text.ljust(2000, "\n"))
    if is_first:
        (WORK / "nsswitch").write_text("hosts: files\n")
        sh(f"mount --bind {path} /etc/hosts && mount --bind {WORK}/nsswitch /etc/nsswitch.conf")


def named_net(binary, validators=4, followers=0, **more):
    """A network whose genesis names node I as vI.test."""
    names = {f"v{i}.test": f"10.78.0.{i + 1}" for i in range(validators + followers)}
    set_names(names)
    return Net(binary, validators, followers, hosts=list(names), **more), names


def set_clock(node, seconds):
    """Sets one node's wall clock so far from the true time. Returns the environment to start it
    with."""
    path = WORK / f"clock{node}"
    path.with_suffix(".new").write_text(f"{seconds:+d}\n"), path.with_suffix(".new").rename(path)
    library = glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1") + glob.glob(
        "/usr/lib*/faketime/libfaketimeMT.so.1"
    )
    return os.environ | {
        "LD_PRELOAD": library[0],
        "FAKETIME_TIMESTAMP_FILE": str(path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }


def set_distance(net, seconds):
    """Delays each packet between two nodes, without netem. Call it before any thread or node
    starts."""

    def tap(name):
        file = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(file, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1002))
        return file

    other_end, at_hub, queue = {}, set(), collections.deque()
    for node in net.nodes:
        sh(f"ip link delete {node.name}")
        outer, inner = tap(node.name), tap("eth0")
        other_end |= {outer: inner, inner: outer}
        at_hub.add(outer)
        sh(f"ip link set dev {node.name} up master hub && ip link set dev eth0 netns {node.name}")
        run_in(node, f"ip address add {node.host}/16 dev eth0 && ip link set dev eth0 up")
    if os.fork():
        return
    while now() < BEGAN + 900:
        for file in select.select(
            list(other_end), [], [], max(0, queue[0][0] - now()) if queue else 1
        )[0]:
            frame = os.read(file, 2000)
            if file in at_hub and frame[12:14] == b"\x08\x00" and frame[29] != 254:
                queue.append((now() + seconds, other_end[file], frame))
            else:
                queue.appendleft((0, other_end[file], frame))
        while queue and queue[0][0] <= now():
            with contextlib.suppress(OSError):
                os.write(*queue.popleft()[1:])
    os._exit(0)


def measure(net, seconds, label):
    """Over so many seconds: the blocks made, each node's share of answered queries, and its
    votes."""
    began, head, paid, asked, good = (
        now(),
        net.head,
        sum(net.sizes),
        collections.Counter(),
        collections.Counter(),
    )
    while now() - began < seconds:
        for node in net.nodes:
            if node.is_up():
                asked[node] += 1
                good[node] += (
                    node.call(f"/v1/accounts/{net.address(random.randrange(net.accounts)).hex()}")[
                        0
                    ]
                    == 200
                )
        time.sleep(0.5)
    times = [began] + sorted(at for at in list(net.final_at.values()) if at > began) + [now()]
    statuses = {node.index: node.status() for node in asked}
    seen = {
        "blocks": net.head - head,
        "gap": round(max(b - a for a, b in zip(times, times[1:])), 1),
        "paid": sum(net.sizes) - paid,
        "unpaid": len(net.unpaid),
        "answered": {node.index: round(good[node] / asked[node], 2) for node in asked},
        "votes": {node.index: sum(at > began for at, _ in node.votes) for node in asked},
        "margin": {index: it.get("quorum_margin") for index, it in statuses.items()},
    }
    ended = {
        node.index: node.process.returncode
        for node in asked
        if node.process and node.process.poll() is not None
    }
    filling = {index: it.get("fill") for index, it in statuses.items() if it and not it["complete"]}
    say(
        f"{label}, {now() - began:.0f} s:",
        seen,
        *[f"ENDED {ended}"] * bool(ended),
        *[f"incomplete {filling}"] * bool(filling),
    )
    return seen


def begin(net, nodes=None):
    for node in nodes or net.nodes:
        node.start()
    net.start_clients()
    need(
        wait(
            lambda: (
                net.head >= 5 and all(node.status().get("ready") for node in nodes or net.nodes)
            ),
            90,
        ),
        "the chain did not start",
    )


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def main(test):
    """`test(binary, is_control)` returns what is wrong, or nothing."""
    enter()
    try:
        wrong = test(os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:])
    except Exception as error:
        (
            traceback.print_exc(file=sys.stdout),
            print(f"SETUP FAILED: {error}", flush=True),
            os._exit(2),
        )
    (
        print(f"BUG: {wrong}" if wrong else "OK: the system behaved rightly", flush=True),
        os._exit(int(bool(wrong))),
    )
