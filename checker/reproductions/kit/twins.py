"""A primary and its twin, cuts between nodes, and a watch for conflicting votes."""

import collections
import http.client
import json
import shutil
import sys

from kit.hosts import begin, filter_in, need
from kit.rig import BEGAN, Net, now, wait

A = sys.argv[2:]
opt = dict(a.split("=") for a in A if "=" in a)
votes = collections.defaultdict(list)
last = {}


def watch(net, node, key):
    link = http.client.HTTPConnection(node.host, node.port, timeout=60)
    try:
        link.request("GET", "/v1/events")
        for line in link.getresponse():
            e = json.loads(line[5:]) if line.startswith(b"data:") and line.endswith(b"\n") else {}
            if e.get("type") == "vote":
                last[node] = now()
                at = key, e["epoch"], e["view"]
                for n, s, b, t in votes[at]:
                    if {s, e["step"]} == {"finalize", "nullify"} or (
                        s == e["step"] and b != e.get("block")
                    ):
                        net.broken(
                            f"CONFLICT {at}: node {n} {s} at {t:.1f}, node {node} {e['step']}"
                        )
                votes[at].append((node, e["step"], e.get("block"), now() - BEGAN))
    except (OSError, http.client.HTTPException):
        link.close()


def setup(binary, standby=False, n=4):
    net = Net(
        binary,
        n,
        1,
        accounts=2000,
        senders=100,
        rate=10,
        arguments="--epoch-blocks " + opt.get("epoch", "20"),
    )
    a, b = net.nodes[0], net.nodes[n]
    shutil.rmtree(b.home), shutil.copytree(a.home, b.home, ignore=shutil.ignore_patterns("data"))
    b.port = a.port
    for x in net.nodes:
        net.forever(watch, 0.05, net, x, x.index % n)
    begin(net, net.nodes[:n])
    b.start(*["--standby"] * standby)
    need(wait(lambda: b.status().get("complete"), 40), "twin")
    return net, a, b, net.nodes[1:n]


def cut(net, pairs, mesh=False):
    """pairs of (from,to)"""
    ports = ", ".join({str(x.port + 1) for x in net.nodes})
    for x in net.nodes:
        src = ", ".join(f.host for f, t in pairs if t is x)
        filter_in(
            x,
            *(
                []
                if not src
                else [
                    f"ip saddr {{ {src} }} meta l4proto {{ tcp, udp }} th {p} {{ {ports} }} drop"
                    for p in ("sport", "dport")
                ]
                if mesh
                else [f"ip saddr {{ {src} }} drop"]
            ),
        )
