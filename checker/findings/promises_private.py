"""Checks P40: the modes of key files, and what a private chain under faults gives to a node that it
does not admit, or shows on its links.

    promises_private.py PATH/TO/kestrel [--seed S] [--out DIR]

It must run as root, to give a key file to another user.
"""

import os
import re
import select
import socket
import subprocess
import time

import promise_check as base
import promises_common as common
from promises_common import Entry, Lie

EVERY_PROTOCOL, NOBODY = socket.htons(3), 65534


class Run(base.Run):
    def adjust(self, setup: Entry) -> list[str]:
        return ["--private"]


class Nemesis(base.Nemesis):
    def admit(self, line: str) -> None:
        for node in self.nodes:
            path = node.home / "config.toml"
            path.write_text(re.sub(r"(?m)^#?admitted = \[[^]]*\]", line, path.read_text()))

    def key_files(self) -> None:
        """SECURITY.md allows one mode beside the owner's own: root's 0440, in this group."""
        path = self.run.work / "modes.key"
        path.write_text(self.run.net.derive("account", 0).hex())
        for owner, group in (0, 0), (0, NOBODY), (NOBODY, 0):
            for mode in 0o600, 0o400, 0o440, 0o640, 0o460, 0o404, 0o444:
                os.chown(path, owner, group)
                path.chmod(mode)
                code = self.run.tool("address", path)[0]
                self.run.note("key file", owner=owner, group=group, mode=mode, code=code)

    def stranger(self) -> None:
        """Two nodes are not admitted, of which one is private. Then the first key is listed."""
        run, address = self.run, self.run.net.addresses[0].hex()
        genesis = ["--genesis", run.work / "net/genesis.json"]
        for port, flags in (9900, []), (9910, ["--private"]):
            home = run.work / f"stranger{port}"
            run.tool("init", "--home", home, *genesis, "--base-port", port, *flags)
            with open(run.out / f"stranger{port}.log", "wb") as log:
                process = subprocess.Popen([run.kestrel, "run", "--home", home], stderr=log)

            def learn(api: str = f"--api=http://127.0.0.1:{port}") -> list[int | None]:
                commands = (
                    ["balance", address],
                    ["watch", address, "--from-height=2", "--to-height=2"],
                )
                return [run.tool(*it, "--stale", *genesis, api, kill_after=6)[0] for it in commands]

            time.sleep(6)
            run.note("stranger", codes=learn())
            if flags:
                key = run.tool("address", "--node", home / "node.key")[1].strip()
                self.admit(self.line.replace("[", f'["{key}", '))
                self.wait("P40", "an admitted node answers", lambda: learn() == [0, 0], 60, False)
                self.admit(self.line)
            process.kill()

    def overhear(self) -> None:
        """Reads a joiner's link. Finding addresses in the clients' packets shows that it can."""
        self.make_whole()
        node, clients = self.rng.choice(self.nodes[:-1]), socket.inet_aton(base.CLIENTS)
        addresses = self.run.net.addresses[: base.BUSY.stop]
        needles = [base.MARK[:15], *addresses, *(base.sha(it)[8:] for it in addresses)]
        node.replace_disk()
        counts = {"bytes": 0, "between nodes": 0, "with clients": 0}
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, EVERY_PROTOCOL) as link:
            link.bind((f"v{node.index}", 3))
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
            node.start()
            deadline = base.now() + 15
            while base.now() < deadline:
                if select.select([link], [], [], 1)[0]:
                    packet = link.recv(1 << 16)
                    is_clients = clients in (packet[26:30], packet[30:34])
                    counts["bytes"] += len(packet) * (not is_clients)
                    where = "with clients" if is_clients else "between nodes"
                    counts[where] += any(it in packet for it in needles)
        self.run.note("overheard", node=node.index, **counts)

    def play(self) -> None:
        config = (self.nodes[0].home / "config.toml").read_text()
        self.line = re.findall(r"(?m)^admitted = \[[^]]*\]", config)[0]
        self.admit(self.line)
        super().play()


class Judge(common.Judge):
    PARTS = "secrets"

    def secrets(self) -> None:
        for it in self.of["key file"]:
            is_private = not it["mode"] & 0o77 or (it["owner"], it["group"], it["mode"]) == (
                0,
                0,
                0o440,
            )
            self.check("P40", (it["code"] == 0) == is_private, it, f"mode {it['mode']:o} gave {it}")
        for it in self.of["stranger"]:
            self.check("P40", 0 not in it["codes"], it, f"a stranger answered: {it['codes']}")
        for it in self.of["overheard"]:
            if it["with clients"] and it["bytes"] > 10**6:
                self.check("P40", not it["between nodes"], it, f"the link showed addresses: {it}")


def lies(true: Judge) -> list[Lie]:
    return [
        Lie(
            "P40",
            "a readable key",
            "key file",
            lambda it: it["code"],
            lambda it: it.update(code=0),
            "secrets",
        ),
        Lie(
            "P40",
            "a stranger that answers",
            "stranger",
            bool,
            lambda it: it.update(codes=[0, 1]),
            "secrets",
        ),
        Lie(
            "P40",
            "an address on a link",
            "overheard",
            bool,
            lambda it: it.update({"between nodes": 1}),
            "secrets",
        ),
    ]


if __name__ == "__main__":
    common.main(
        __doc__, "--only key_files,stranger,overhear,overhear,crashes", Run, Nemesis, Judge, lies
    )
