"""What the scripts share, on top of rig.py: the operator's commands, and the exit codes."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
import traceback

from kit.rig import WORK, enter, now, sh, wait

BINARY = (
    os.path.abspath(sys.argv[1])
    if len(sys.argv) > 1
    else sys.exit("usage: SCRIPT PATH/TO/kestrel [--control]")
)
CONTROL = "--control" in sys.argv[2:]
KEYS = f"--key {WORK}/net/governance/0.key --key {WORK}/net/governance/1.key"


class Setup(Exception):
    pass


def need(condition, seconds, what):
    if not (took := wait(condition, seconds)):
        raise Setup(f"{what}: not within {seconds} s")
    return took


def run(line, inside=(), binary=None, seconds=120):
    """The exit code and the output of `kestrel LINE`."""
    done = subprocess.run(
        [*inside, binary or BINARY, *shlex.split(line)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=seconds,
    )
    return done.returncode, done.stdout.strip()


def on(node, line, seconds=120):
    """The same on a node's machine, with its home."""
    return run(f"{line} --home {node.home}", node.inside, node.binary, seconds)


def govern(via, line, keys=KEYS):
    """`kestrel validator LINE` on the governors' machine."""
    return run(
        f"validator {line} {keys} --genesis {WORK}/net/genesis.json --api "
        f"http://{via.host}:{via.port}",
        binary=via.binary,
    )


def candidate(node, more=""):
    path = WORK / f"candidate{node}.json"
    sh(f"{node.binary} validator candidate --home {node.home} {more} > {path}")
    return path


def mesh_key(node):
    return re.search(r'"mesh_key": *"(\w+)"', candidate(node).read_text())[1]


def height(node):
    return node.status().get("height") or 0


def is_ready(node):
    return node.call("/health/ready")[0] == 200


def is_durable(node):
    return node.call("/health/durable")[0] == 200


def serves(node, block):
    return node.is_up() and node.call(f"/v1/blocks/{block}/raw", timeout=5)[0] == 200


def main(test):
    """`test` returns what is wrong, or nothing."""
    enter()
    try:
        wrong = test()
        code, line = (1, f"BUG: {wrong}") if wrong else (0, "OK: the system behaved rightly")
    except Exception as error:
        isinstance(error, Setup) or traceback.print_exc()
        code, line = 2, f"SETUP FAILED: {error}"
    print(line, flush=True)
    os._exit(code)


def keep_all_blocks(node):
    path = node.home / "config.toml"
    path.write_text(re.sub("(?m)^history_blocks.*", "", path.read_text()))


def light_load(net, via):
    net.forever(net.watch, 0.1, via), net.forever(net.send, 0.5), net.forever(net.fetch, 0.5)


def put_far_away(node):
    """Passes the node's frames through this process, which holds each for `node.delay` seconds.
    It needs no netem."""
    import queue
    import socket

    sh(
        f"ip link set {node.name} nomaster && ip link add name a{node.name} up master hub "
        f"type veth peer name b{node.name} && ip link set b{node.name} up"
    )
    ends, node.delay = [], 0
    for name in node.name, "b" + node.name:
        end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        for option in (
            (263, 15, 1),
            (263, 23, 1),
            (socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22),
        ):  # Keep offloads, and ignore own frames.
            end.setsockopt(*option)
        end.bind((name, 3)), ends.append(end)

    def take(end, frames):
        frame = end.recv(1 << 17)
        frames.put((now() + node.delay, frame))

    def give(end, frames):
        due, frame = frames.get()
        time.sleep(max(0, due - now()))
        with contextlib.suppress(OSError):
            end.send(frame)

    for source, sink in ends, ends[::-1]:
        frames = queue.SimpleQueue()
        node.net.forever(take, 0, source, frames), node.net.forever(give, 0, sink, frames)


def twin(node, of):
    """Makes `node` a second machine with the key of `of`, as "Keep a standby" says."""
    shutil.rmtree(node.home)
    node.port, name = of.port, f"node{of}.test" if of.net.names else of.host
    code, out = run(
        f"init --home {node.home} --genesis {WORK}/net/genesis.json --key "
        f"{of.home}/node.key --host {name}"
        f" --listen-api 0.0.0.0 --base-port {of.port}"
    )
    if code:
        raise Setup(out)


def show(node, *names):
    status = node.status()
    return {
        name: status.get(name)
        for name in names or ("height", "ready", "voting", "complete", "standby", "quorum_margin")
    }
