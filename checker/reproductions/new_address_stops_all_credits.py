"""An address is appended whose deposit is in a block that the nodes have dropped. In the control
it was never paid. Needs checker/reproductions on PYTHONPATH, and SRC: a checkout whose TypeScript
client is built.
"""

import json
import os
import re
import subprocess
from pathlib import Path

from kit.hosts import begin, main, need
from kit.rig import WORK, Net, say, wait


def test(binary, control):
    source = os.environ["SRC"]
    net = Net(binary, rate=0, accounts=200, senders=10, arguments="--epoch-blocks 4")
    for node in net.nodes:
        node.set("history_blocks", 20)
    net.fetch = lambda: None
    begin(net)
    urls, at = [f"http://{it.host}:{it.port}" for it in net.nodes], WORK / "exchange"
    (at / "node_modules").mkdir(parents=True), os.chdir(at)
    os.symlink(f"{source}/clients/typescript", "node_modules/kestrel-client")
    os.environ.update(KESTREL_GENESIS=f"{WORK}/net/genesis.json", KESTREL_API=",".join(urls[:2]))

    def cli(line):
        return subprocess.run(
            f"{binary} {line}", shell=True, check=True, text=True, stdout=-1
        ).stdout.strip()

    cli("validator checkpoint > checkpoint.json")
    os.environ["KESTREL_CHECKPOINT"] = "checkpoint.json"
    (at / "deposits.mjs").write_text(
        re.search("```js\n(.*?)```", Path(f"{source}/docs/exchange.md").read_text(), re.S)[1]
    )
    (at / "payer.key").write_text(net.derive("account", 0).hex()), os.chmod("payer.key", 0o600)
    who = {name: cli(f"keygen {name}.key") for name in ("alice", "bob")}
    cli(f"balance {who['alice']} --json > start.json")

    def pay(name, amount):
        return cli(f"send --key payer.key --to {who[name]} --amount {amount}")

    def books():
        return json.load(open("books.json")) if os.path.exists("books.json") else {"height": 0}

    running = []

    def restart(*names):
        for it in running:
            if it.poll() is None:
                it.kill(), it.wait()
        (at / "customers.txt").write_text("".join(f"{it} {who[it]}\n" for it in names))
        running.append(
            subprocess.Popen(
                ["node", "deposits.mjs"],
                stderr=os.open("errors", os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
            )
        )

    def catch_up():
        height = net.head + 1
        wait(lambda: books()["height"] >= height or running[-1].poll() is not None, 40)
        say(
            books(),
            "exit:",
            running[-1].poll(),
            re.findall("(?m)^\\w*Error.*", Path("errors").read_text()),
        )

    restart("alice"), pay("alice", 1), control or pay("bob", 70), catch_up()
    height = net.head
    need(
        wait(lambda: all(it.call(f"/v1/blocks/{height}/raw")[0] == 410 for it in net.nodes), 90),
        "not pruned",
    )
    restart("alice", "bob"), pay("alice", 500)
    for _ in range(3):
        catch_up(), restart("alice", "bob")
    if (credit := books()["credit"].get("alice")) != "501":
        return f"alice was paid 501, and credited {credit}: the program ends at each start"


main(test)
