"""What the payers' scripts share: a network from rig.py, keys, the command, a proxy and the
verdict.
"""

import contextlib
import http.client
import http.server
import json
import os
import re
import shutil
import socketserver
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from kit.rig import WORK, Net, enter, now, say, wait

KESTREL = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv


def main(test):
    """`test` returns what is wrong, or nothing."""
    enter()
    os.chdir(WORK)
    for name in [
        it for it in os.environ if it in ("KESTREL_HOME", "KESTREL_API", "KESTREL_CHECKPOINT")
    ]:
        del os.environ[name]
    try:
        wrong = test()
    except BaseException:
        traceback.print_exc(), print("SETUP FAILED", flush=True), os._exit(2)
    (
        print(f"BUG: {wrong}" if wrong else "OK: the system behaved rightly", flush=True),
        os._exit(int(bool(wrong))),
    )


def network(before=lambda net: None, **more):
    net = Net(KESTREL, **{"senders": 50, "rate": 0} | more)
    before(net)
    for node in net.nodes:
        node.start()
    assert wait(
        lambda: all(it.status().get("ready") and it.status().get("height") for it in net.nodes), 90
    ), "no chain"
    os.environ.update(KESTREL_GENESIS=f"{WORK}/net/genesis.json", KESTREL_API=url(net.nodes[0]))
    return net


def url(*nodes):
    return ",".join(f"http://{it.host}:{it.port}" for it in nodes)


def key(net, index, path):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(net.derive("account", index).hex() + "\n"), os.chmod(path, 0o600)
    return str(path)


def fresh():
    return os.urandom(32).hex()


def payroll(path, rows):
    rows = list(rows)
    rows = [("address_hex", "amount"), *rows, ("total", sum(amount for _, amount in rows))]
    Path(path).write_text("".join(f"{to},{amount}\n" for to, amount in rows))
    return str(path)


def kestrel(*words, timeout=200, quiet=False, prefix=()):
    began = now()
    done = subprocess.run(
        [*prefix, KESTREL, *map(str, words)], capture_output=True, text=True, timeout=timeout
    )
    if not quiet:

        def short(text):
            return re.sub(r"\b(\w{12})\w{45,}", r"\1…", text)

        say(
            short(
                f"$ kestrel {' '.join(map(str, words))}  -> exit {done.returncode} after "
                f"{now() - began:.1f} s"
            )
        )
        lines = done.stdout.splitlines()
        for line in (
            lines[:4] + [f"({len(lines)} lines)"] * (len(lines) > 4) + done.stderr.splitlines()[-3:]
        ):
            say("   ", short(line)[:600])
    return done


def height(node):
    return node.status().get("height") or 0


def accounts(node, addresses):
    """(balance, nonce) of each, straight from a node's API."""
    found = []
    for at in range(0, len(addresses), 5000):
        for _ in range(150):
            link = http.client.HTTPConnection(node.host, node.port, timeout=10)
            try:
                link.request(
                    "POST",
                    "/v1/accounts",
                    json.dumps({"addresses": addresses[at : at + 5000]}),
                    {"Content-Type": "application/json"},
                )
                reply = link.getresponse()
                if reply.status == 200:
                    found += [
                        (int(it["balance"]), int(it["nonce"]))
                        for it in json.load(reply)["accounts"]
                    ]
                    break
            except OSError:
                pass
            time.sleep(0.3)
        else:
            raise RuntimeError("the node gives no accounts")
    return found


def balance(node, address):
    return accounts(node, [address])[0][0]


def proxy(port, pick, after=lambda path, status: None):
    """An HTTP balancer that changes nothing. `pick(method, path)` names the node for each
    request."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node = pick(self.command, self.path)
            link = http.client.HTTPConnection(node.host, node.port, timeout=15)
            try:
                link.request(
                    self.command,
                    self.path,
                    body or None,
                    {"Content-Type": self.headers["Content-Type"]} if body else {},
                )
                reply = link.getresponse()
                status, data = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status, data = 502, b"bad gateway"
            link.close(), after(self.path, status)
            with contextlib.suppress(OSError):
                self.wfile.write(
                    f"HTTP/1.1 {status} X\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data
                )

        do_POST = do_GET

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads, allow_reuse_address, request_queue_size = True, True, 128

        def handle_error(self, *_):
            pass

    threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def balancer(port, nodes):
    """Round robin over `nodes`: nginx with its defaults if it is installed, and otherwise
    `proxy`."""
    nginx = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
    if not nginx:
        turn = iter(range(10**9))
        return proxy(port, lambda *_: nodes[next(turn) % len(nodes)])
    folder = WORK / f"nginx{port}"
    folder.mkdir()
    temps = "".join(
        f"{it}_temp_path {folder}/{it};"
        for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    servers = "".join(f"server {it.host}:{it.port};" for it in nodes)
    (folder / "conf").write_text(f"""daemon off; master_process off; pid {folder}/pid; events {{}}
        http {{ {temps} log_format short '$upstream_addr $status $request_uri';
                access_log {folder}/access short; upstream nodes {{ {servers} }}
                server {{ listen 127.0.0.1:{port};
                          location / {{ proxy_pass http://nodes; }} }} }}""")
    subprocess.Popen([nginx, "-e", folder / "error", "-c", folder / "conf"])
    assert wait(lambda: (folder / "pid").exists(), 10), "nginx did not start"
    return f"http://127.0.0.1:{port}"


def by_path(port, nodes):
    """haproxy with `balance uri`, and no health checks."""
    lines = ["global", "maxconn 500", "listen pool", f"bind 127.0.0.1:{port}", "mode http"]
    lines += ["balance uri", *(f"timeout {it} 60s" for it in ("connect", "client", "server"))]
    lines += [f"server s{at} {it.host}:{it.port}" for at, it in enumerate(nodes)]
    (WORK / f"haproxy{port}").write_text("\n".join(lines) + "\n")
    subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", WORK / f"haproxy{port}"])
    time.sleep(1)
    return f"http://127.0.0.1:{port}"


GOVERNORS = ["--key", "net/governance/0.key", "--key", "net/governance/1.key"]


def blocks(node, count):
    goal = height(node) + count
    assert wait(lambda: height(node) >= goal, 60 + 2 * count), "no blocks"


def back_up(node):
    blocks(node, 3)
    assert kestrel("db", "backup", "--home", node.home, "backup").returncode == 0
    return int(next(Path("backup").glob("height-*")).name[7:])


def change_set(node):
    assert kestrel("validator", "block-limit", 5000, *GOVERNORS, "--force").returncode == 0
    blocks(node, 14)
