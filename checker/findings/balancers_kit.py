# A copy of `kit.py` of the testers' scripts on the API, to be put in its place. Only the path of the  # noqa: E501
# exchange's program differs.
"""What the scripts of this folder share, on top of rig.py: verdicts, the TypeScript client, haproxy and nginx."""  # noqa: E501

import json
import os
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
import rig  # noqa: E402
from rig import WORK, sh, wait  # noqa: E402

CONTROL = "control" in sys.argv[2:]
FRONT = "10.78.0.254"  # This namespace's own address, where the balancers listen.


class Setup(Exception):
    pass


def need(condition, what):
    if not condition:
        raise Setup(what)


def run(test, client=False):
    """Runs `test(binary)` in namespaces of its own. It returns (is_broken, one line)."""
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as folder:
            try:
                need(
                    len(sys.argv) > 1 and os.access(sys.argv[1], os.X_OK),
                    "usage: SCRIPT PATH/TO/kestrel [control]",
                )
                client and build_client(Path(folder))
            except Exception as error:
                print(f"SETUP FAILED: {error!r}"), sys.exit(2)
            sys.exit(
                subprocess.call(
                    [
                        "unshare",
                        *["--map-root-user"] * (os.geteuid() != 0),
                        "--net",
                        "--mount",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "--mount-proc",
                        sys.executable,
                        "-B",
                        *sys.argv,
                    ],
                    env=os.environ | {"BUILT_CLIENT": folder},
                )
            )
    try:
        rig.enter()
        is_broken, line = test(os.path.abspath(sys.argv[1]))
        print(("BUG SHOWS: " if is_broken else "BEHAVES RIGHTLY: ") + line, flush=True)
        os._exit(int(bool(is_broken)))
    except Exception as error:
        traceback.print_exc(), print(f"SETUP FAILED: {error!r}", flush=True), os._exit(2)


def build_client(folder):
    source = Path(os.environ["KESTREL_SRC"]).resolve() / "clients/typescript"
    shutil.copytree(
        source, folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("node_modules", "dist")
    )
    if (source / "node_modules/typescript").exists():
        (folder / "node_modules").symlink_to(source / "node_modules")
    else:
        sh("npm ci --no-audit --no-fund", cwd=folder, stdout=subprocess.DEVNULL)
    sh("node node_modules/typescript/bin/tsc --noCheck", cwd=folder)


def start(binary, whole=None, **options):
    net = rig.Net(binary, **options)
    for node in net.nodes[:whole]:
        node.start()
    need(
        wait(lambda: all(node.is_whole() for node in net.nodes[:whole]), 90),
        "the network did not start",
    )
    return net


def height(node):
    return node.status().get("height") or 0


def transfer(net, sender, to, amount, nonce):
    body = net.senders[sender] + to + struct.pack(">QQ", amount, nonce)
    return body + net.keys[sender].sign(net.prefix + body)


def govern(net, via, words):
    return subprocess.getstatusoutput(
        f"timeout 60 {net.binary} validator {words} --genesis {WORK}/net/genesis.json --api http://{via.host}:{via.port}"
        f" --key {WORK}/net/governance/0.key --key {WORK}/net/governance/1.key"
    )


PRELUDE = """import * as K from "kestrel-client"; import { readFileSync } from "node:fs"; import { createHash } from "node:crypto";
const genesis = JSON.parse(readFileSync(process.env.KESTREL_GENESIS, "utf8")), url = process.env.KESTREL_API.split(",");
const derive = (kind, i) => { const n = Buffer.alloc(8); n.writeBigUInt64BE(BigInt(i));
  return createHash("sha256").update(`kestrel/testnet/${kind}/`).update(n).update("rig").digest("hex"); };
const key = (i) => new K.AccountKey(derive("account", i)), tell = (it) => console.log(JSON.stringify(it));
"""  # noqa: E501


def app(name):
    """A folder in which `kestrel-client` is installed."""
    folder = WORK / name
    if not folder.exists():
        (folder / "node_modules").mkdir(parents=True)
        (folder / "node_modules/kestrel-client").symlink_to(os.environ["BUILT_CLIENT"])
    return folder


def node_js(name, program, url, prelude=PRELUDE, **more):
    (app(name) / "main.mjs").write_text(prelude + program)
    env = os.environ | {
        "KESTREL_API": url,
        "KESTREL_GENESIS": f"{WORK}/net/genesis.json",
        "KESTREL_CHECKPOINT": "checkpoint.json",
    }
    if (WORK / "chain.pem").exists():
        env["NODE_EXTRA_CA_CERTS"] = f"{WORK}/chain.pem"
    return subprocess.Popen(
        ["node", "main.mjs"],
        cwd=app(name),
        env=env,
        text=True,
        **{"stdout": subprocess.PIPE} | more,
    )


def result(process, seconds):
    lines = process.communicate(timeout=seconds)[0].strip().splitlines()
    need(lines, "the program printed nothing")
    return json.loads(lines[-1])


class Exchange:
    """The program of docs/exchange.md as printed, with one customer, and restarted whenever it ends."""  # noqa: E501

    def __init__(self, net, url, first_height, name="exchange"):
        guide = (
            Path(os.environ["KESTREL_SRC"]) / "clients/typescript/examples/deposit-addresses.mjs"
        ).read_text()
        self.program, self.url, self.name, self.folder = guide, url, name, app(name)
        via = net.nodes[0]
        sh(
            f"echo alice $({net.binary} keygen alice.key 2>/dev/null) > customers.txt && {net.binary} validator checkpoint"  # noqa: E501
            f" --genesis {WORK}/net/genesis.json --api http://{via.host}:{via.port} > checkpoint.json 2>/dev/null",  # noqa: E501
            cwd=self.folder,
        )
        (self.folder / "start.json").write_text(json.dumps({"height": first_height}))
        secret = bytes.fromhex((self.folder / "alice.key").read_text().strip())
        self.alice = (
            rig.Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
        )
        self.process, self.ends = None, 0

    def books(self):
        if not self.process or self.process.poll() is not None:
            self.ends += bool(self.process)
            self.process = node_js(
                self.name,
                self.program,
                self.url,
                prelude="",
                stdout=None,
                stderr=open(self.folder / "errors", "a"),  # noqa: SIM115
            )
        path = self.folder / "books.json"
        return json.loads(path.read_text()) if path.exists() else {"height": 0, "credit": {}}

    def errors(self):
        return re.findall(
            r"(?m)^(?:http\S*: )?(\w*Error: .*)", (self.folder / "errors").read_text()
        )


def haproxy(mode, servers, port=8000, check=None):
    """Round robin, with haproxy's defaults. Returns a function that gives each server's state."""
    path = WORK / f"haproxy{port}"
    path.write_text(
        f"global\n maxconn 2000\n stats socket {path}.sock\ndefaults\n mode {mode}\n timeout connect 2s\n timeout client 60s\n timeout server 60s\n"  # noqa: E501
        f"listen api\n bind {FRONT}:{port}\n balance roundrobin\n"
        + f" option httpchk GET {check}\n" * bool(check)
        + "".join(f" server s{i} {it}{' check' * bool(check)}\n" for i, it in enumerate(servers))
    )
    subprocess.Popen(
        ["haproxy", "-db", "-q", "-f", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    need(wait(Path(f"{path}.sock").exists, 10), "haproxy did not start")
    time.sleep(0.3)

    def stats():
        import csv
        import socket

        with socket.socket(socket.AF_UNIX) as link:
            link.connect(f"{path}.sock"), link.sendall(b"show stat\n")
            return [
                row
                for row in csv.DictReader(link.makefile())
                if re.fullmatch(r"s\d+", row["svname"])
            ]

    return stats


def nginx(net, node):
    """deploy/nginx.conf and deploy/nginx-stream.conf on the node's machine. Only the certificate and the node's port differ."""  # noqa: E501
    deploy, folder = Path(os.environ["KESTREL_SRC"]) / "deploy", WORK / f"nginx{node}"
    if not (WORK / "chain.pem").exists():
        names = ",".join(f"IP:{host}" for host in [FRONT] + [it.host for it in net.nodes])
        sh(
            f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=test -addext subjectAltName={names}"  # noqa: E501
            f" -keyout {WORK}/key.pem -out {WORK}/chain.pem",
            stderr=subprocess.DEVNULL,
        )
    folder.mkdir()
    (folder / "site.conf").write_text(
        (deploy / "nginx.conf")
        .read_text()
        .replace("/etc/ssl/kestrel", str(WORK))
        .replace(":9000", f":{node.port}")
    )
    shutil.copy(deploy / "nginx-stream.conf", folder / "stream.conf")
    built = subprocess.getoutput("nginx -V")
    module = (
        f"load_module {re.search('--modules-path=([^ ]*)', built)[1]}/ngx_stream_module.so;"
        if "--with-stream=dynamic" in built
        else ""
    )
    temporary = "".join(
        f"{kind}_temp_path {folder}/{kind};"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (folder / "main.conf").write_text(
        f"{module} daemon off; user root; pid {folder}/pid; error_log {folder}/errors; worker_rlimit_nofile 32768;"  # noqa: E501
        f"events {{ worker_connections 16384; }} include {folder}/stream.conf;"
        f"http {{ access_log {folder}/access; {temporary} include {folder}/site.conf; }}"
    )
    subprocess.Popen(node.inside + ["nginx", "-e", f"{folder}/errors", "-c", f"{folder}/main.conf"])
    need(wait((folder / "pid").exists, 10), "nginx did not start")
    return f"{node.host}:443"
