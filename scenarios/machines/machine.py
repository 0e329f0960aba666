#!/usr/bin/env python3
"""One machine's part in a scenario on separate machines, with 1.5 billion computed accounts.

    machine.py --hosts FILE --index I --work DIR --results DIR [--data DIR] STEP

FILE names a machine on each line, and I counts from 0. The first runs the lab. The next three make
the first state, one for each site of full validators. The validators follow: three equal sites, and
then the blank ones, which share the lab's site. Give those four machines eight cores, and set
delays and bandwidth yourself. Copy the folder that pack.sh fills to all, and run these steps:

    seed       on the first four. The state takes 150 s. On slow links, run `seed alone` on all
    prepare    on all, once the validators' machines are up: up to 200 s
    go T       on all, with a Unix time at least 15 s ahead
    resume T   on those that have lost power. The plan's power cut only stops the node: cut the
               power within seconds, and give them --data, a folder on the disk that is cut
    wait       on the lab's: returns when the run is over
    collect    on all, after ending their programs: logs, samples and profiles go to --results
    part N     on the lab's: 60 MiB of the record replace all in --results

gather.sh makes a run's folder from copies of those results. For a further run on the same machines,
go on from `prepare` with another pack. That keeps the first state and the lab's earlier records.
"""

import argparse
import contextlib
import json
import os
import resource
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PATHS = ["hosts", "work", "results", "data"]
PORT = 8100
FIRST_VALIDATOR = 4
PART_MIB = 60
LOG = "error,kestrel=info,turn=debug,kestrel_node::validator=debug"
FIRST, TAR, WHOLE = "../first", "../first.tar", "../whole"
# The C library picks its routines before any preloaded library runs.
WITHOUT_AVX_512 = "glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW,-AVX512DQ,-AVX512CD"
PERF = "bin/perf/ld-linux-x86-64.so.2 --library-path bin/perf bin/perf/perf"


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def behind(command: list[str], log: str = "steps.log", **more: Any) -> subprocess.Popen[bytes]:
    with open(log, "a") as file:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, **more)


def until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def sample() -> None:
    out = f"samples{time.time():.0f}.jsonl"
    behind(["bin/kestrel-lab", "sample", "--pid-file", "pid", "--out", out])


def send_state(peer: socket.socket) -> None:
    """Sends the archive as it grows."""
    while not os.path.exists(TAR):
        time.sleep(0.05)
    with peer, open(TAR, "rb") as file:
        at = 0
        while True:
            is_whole = os.path.exists(WHOLE)
            sent = os.sendfile(peer.fileno(), file.fileno(), at, 1 << 22)
            at += sent
            if not sent:
                if is_whole:
                    return
                time.sleep(0.02)


class Machine:
    """Each public method is a step. Those that the head does not list are started by the others."""

    def __init__(self, args: argparse.Namespace) -> None:
        given = {name: getattr(args, name) for name in [*PATHS, "index"]}
        self.options = [f"--{name}={value}" for name, value in given.items() if value is not None]
        self.hosts: list[str] = args.hosts.read_text().split()
        self.index: int = args.index
        self.data: Path | None = args.data
        self.results = shlex.quote(str(args.results))
        self.run = json.loads((HERE / "run.json").read_text())
        self.full: int = self.run["validators"] - self.run["blank"]
        self.number = self.index - FIRST_VALIDATOR

    def _start(self, *step: str) -> None:
        behind([sys.executable, str(HERE / "machine.py"), *self.options, *step])

    def _testnet(self, folder: str, more: str) -> None:
        sizes = f"--validators {self.run['validators']} --blank {self.run['blank']}"
        state = f"--seed main-job {self.run['state']} --filler-file {FIRST}"
        sh(f"bin/kestrel-filler testnet {folder} {sizes} {state} {more} >> steps.log 2>&1")

    def _unpack(self) -> None:
        if not os.path.exists("bin"):
            subprocess.run(["tar", "xJf", HERE / "programs.tar.xz"], check=True)

    def seed(self, *alone: str) -> None:
        self._unpack()
        Path("../making").touch()
        self._start("make", *alone)
        if not alone:
            self._start("serve")

    def make(self, *alone: str) -> None:
        began = time.time()
        if not os.path.exists(FIRST):
            self._testnet("unused", "--only 0")
        Path(WHOLE).unlink(missing_ok=True)
        archive = "true" if alone else f"tar cf {TAR} -C .. first"
        sh(f"rm -rf unused; {archive} && touch {WHOLE}")
        print(f"the first state took {time.time() - began:.0f} s")

    def serve(self) -> None:
        server = socket.create_server(("", PORT))
        while True:
            threading.Thread(target=send_state, args=(server.accept()[0],), daemon=True).start()

    def _ancestors(self) -> Iterator[str]:
        """In a tree for each site, whose root made the state."""
        each = self.full // 3
        site = self.number // each
        root, first = (0, self.full) if self.number >= self.full else (1 + site, site * each)
        place = self.number - first + 1
        while place := (place - 1) // 2:
            yield self.hosts[FIRST_VALIDATOR + first + place - 1]
        yield self.hosts[root]

    def _download(self) -> None:
        for parent in self._ancestors():
            for _ in range(100):
                try:
                    peer = socket.create_connection((parent, PORT), 5)
                except OSError:
                    time.sleep(0.3)
                    continue
                peer.setblocking(True)
                command = f"set -o pipefail; tee {TAR} | tar x -C .. && touch {WHOLE}"
                subprocess.run(["bash", "-c", command], stdin=peer.fileno(), check=True)
                return
        sys.exit("nobody has the first state")

    def keep_open(self) -> None:
        """In a large overlay network, a tunnel that was silent for a while delays packets."""
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.bind(("", PORT))
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        peers = [socket.gethostbyname(it) for it in self.hosts[:1] + self.hosts[FIRST_VALIDATOR:]]
        while True:
            for peer in peers[self.index :] + peers[: self.index]:
                with contextlib.suppress(OSError):
                    udp.sendto(b".", (peer, PORT))
                time.sleep(6 / len(peers))

    def prepare(self) -> None:
        if os.path.exists("prepared"):
            return
        self._start("keep_open")
        self._unpack()
        if not os.path.exists(WHOLE) and not os.path.exists("../making"):
            self._start("serve")
            self._download()
        while not os.path.exists(WHOLE):
            time.sleep(0.2)
        addresses = map(socket.gethostbyname, self.hosts[FIRST_VALIDATOR:])
        Path("addresses").write_text("".join(f"{address}\n" for address in addresses))
        for net in Path("..").glob("*/net"):
            shutil.rmtree(net.resolve(), ignore_errors=True)
            net.unlink(missing_ok=True)
        only = self.number if self.index else self.run["validators"] - 1
        self._testnet("net", f"--only {only} --hosts addresses")
        if self.data:
            os.symlink(shutil.move("net", self.data / "net"), "net")
        for line in Path("bin/90-kestrel.conf").read_text().splitlines():
            if line.startswith("net."):
                key, value = map(str.strip, line.split("="))
                try:
                    Path("/proc/sys", key.replace(".", "/")).write_text(value)
                except OSError:
                    print("not set:", key)
        sh("touch prepared; sync")

    def _environment(self) -> dict[str, str]:
        env = {"RUST_LOG": LOG, "NO_COLOR": "1", "KESTREL_FILLER_METER": "/dev/shm/filler"}
        if processor := self.run["processor"]:
            env["LD_PRELOAD"] = os.path.abspath("bin/lesser.so")
            env |= {"KESTREL_LAB_PROCESSOR": processor, "GLIBC_TUNABLES": WITHOUT_AVX_512}
        return os.environ | env

    def drive(self, start: str, done_s: str = "-1") -> None:
        """Carries out this validator's lines of the plan, after those up to `done_s`."""
        sample()
        node = None
        for line in (HERE / "plan.tsv").read_text().splitlines():
            at, action, nodes, arguments = line.split("\t")
            if str(self.number) not in nodes.split(",") or float(at) <= float(done_s):
                continue
            until(float(start) + float(at))
            home = f"net/node{self.number}"
            if action == "start":
                program = "bin/kestrel-filler" if self.number < self.full else "bin/kestrel"
                command = [program, "run", "--home", home, *arguments.split()]
                node = behind(command, "node.log", env=self._environment())
                Path("pid").write_text(str(node.pid))
            elif action == "kill" and not arguments and node:
                os.remove("pid")
                node.kill()
                node.wait()
            elif action == "kill" and arguments == "how=power_cut" and node and self.data:
                node.send_signal(signal.SIGSTOP)
                os.remove("pid")
                Path("cut").write_text(at)
                return
            elif action == "wipe":
                shutil.rmtree(f"{home}/data")
            else:
                sys.exit(f"cannot do: {line}")
            print(f"{action} {time.time() - float(start) - float(at):.3f} s late", flush=True)
        if node and node.returncode is None:
            print("the node ended:", node.wait())

    def profile(self, start: str) -> None:
        until(float(start) + self.run["join_s"] - 1)
        sh(f"{PERF} record -q -N -a -e cpu-clock -F 199 -o perf.data sleep 16")

    def go(self, start: str) -> None:
        if time.time() > float(start):
            print(f"LATE by {time.time() - float(start):.0f} s")
        if self.index:
            self._start("drive", start)
            if self.number in self.run["profile"]:
                self._start("profile", start)
            Path(TAR).unlink(missing_ok=True)
        else:
            self._start("watch", start)

    def resume(self, start: str) -> None:
        self._start("keep_open")
        self._start("drive", start, Path("cut").read_text())

    def watch(self, start: str) -> None:
        sample()
        until(float(start) - 5)
        scenario = [f"bin/scenarios/{self.run['scenario']}", *self.run["changes"]]
        options = ["--seed", self.run["seed"], "--out", "run", "--attach", "net", "--start", start]
        lab = behind(["bin/kestrel-lab", "run", *scenario, *options], "lab.log")
        Path("pid").write_text(str(lab.pid))

    def wait(self) -> None:
        while not os.path.exists("run/record.jsonl.gz"):
            time.sleep(0.5)
        # gather.sh makes the report again, so only the record is waited for.
        while "record.jsonl" in subprocess.getoutput("ls -l /proc/$(cat pid)/fd"):
            time.sleep(0.5)
        sh("grep -v '^ *[0-9.]* s *node' lab.log | cut -c-160 | head -60; ls -l run")

    def collect(self) -> None:
        name, log = (self.number, "node.log") if self.index else ("lab", "lab.log")
        sh(f"rm -f {self.results}/*")
        sh(f"grep -h '}}}}$' samples*.jsonl | xz -1 > {self.results}/{name}.jsonl.xz")
        sh(f"tail -c 3000 steps.log > {self.results}/steps{name}.log")
        sh(f"head -c 1000000 {log} | xz -3 > {self.results}/node{name}.log.xz")
        if os.path.exists("perf.data"):
            for sort, lines in ("comm,dso", 40), ("comm,sym", 300):
                report = f"timeout 8 {PERF} report -i perf.data --stdio --sort {sort} 2>&1"
                short = f"grep -v '^#' | tr -s ' ' | cut -c-170 | head -{lines}"
                sh(f"{report} | {short} >> {self.results}/perf{name}.txt")

    def part(self, number: str) -> None:
        record = "run/record.jsonl.gz"
        cut = f"bs=1M skip={PART_MIB * int(number)} count={PART_MIB} status=none"
        sh(f"rm -f {self.results}/*; dd if={record} of={self.results}/record.{number} {cut}")
        parts = -(-os.path.getsize(record) // (PART_MIB << 20))
        print(f"{parts} parts in all:", subprocess.getoutput(f"sha256sum {record}"))


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    for name in PATHS:
        needed = name != "data"
        parser.add_argument(f"--{name}", type=lambda it: Path(it).resolve(), required=needed)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("step", choices=[it for it in vars(Machine) if not it.startswith("_")])
    parser.add_argument("arguments", nargs="*")
    args = parser.parse_args()
    if 0 < args.index < FIRST_VALIDATOR and args.step not in ("seed", "make", "serve"):
        return
    machine = Machine(args)
    work = args.work / machine.run["name"]
    for folder in work, args.results:
        folder.mkdir(parents=True, exist_ok=True)
    os.chdir(work)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    getattr(machine, args.step)(*args.arguments)


if __name__ == "__main__":
    main()
