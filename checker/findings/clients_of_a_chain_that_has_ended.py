"""A follower misses a refounding, and keeps a deposit that the new chain has left out.

No client may call that deposit final, with either genesis, and the program of docs/exchange.md
must credit just the deposits that count. control: the follower is not listed.
SRC names a checkout whose TypeScript client is built. Needs checker/reproductions on PYTHONPATH.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from kit.payers import back_up, blocks, height, kestrel, key, main, network, url
from kit.rig import Net, Node, say, wait

CONTROL = "control" in sys.argv
CLIENT = Path(os.environ["SRC"]) / "clients/typescript"
READ = """
import { readFileSync } from "node:fs";
import { Client } from "kestrel-client";
const [url, file, height] = process.argv.slice(1);
const genesis = JSON.parse(readFileSync(file, "utf8"));
const client = new Client({ url: url.split(","), genesis, timeoutMs: 10_000 });
console.log(await client.block(+height).then((it) => it.header.digest, (error) => `${error}`));
"""


def read_block(urls: str, genesis: str, at: int) -> str:
    words = ["node", "--input-type=module", "-e", READ, urls, genesis, str(at)]
    said = subprocess.check_output(words, text=True).strip()
    say(f"block {at} by {genesis}:", said)
    return said


def open_exchange() -> str:
    """Returns the customer's address."""
    Path("deposits.mjs").write_text((CLIENT / "examples/deposit-addresses.mjs").read_text())
    Path("node_modules").mkdir()
    Path("node_modules/kestrel-client").symlink_to(CLIENT)
    address = kestrel("keygen", "ann.key").stdout.strip()
    Path("customers.txt").write_text(f"ann {address}\n")
    Path("start.json").write_text(kestrel("balance", address, "--json").stdout)
    return address


def run_exchange(node: Node, **variables: str) -> str:
    """Runs it up to the node's present height. Returns the credit, or its complaint."""
    Path("checkpoint.json").write_text(kestrel("validator", "checkpoint", quiet=True).stdout)
    env = os.environ | {"KESTREL_CHECKPOINT": "checkpoint.json"} | variables
    goal = (node.status()["chain_id"], height(node))
    program = subprocess.Popen(["node", "deposits.mjs"], env=env, stderr=subprocess.PIPE, text=True)

    def books() -> dict:
        return json.loads(Path("books.json").read_text()) if Path("books.json").exists() else {}

    def is_there() -> bool:
        return books().get("chain") == goal[0] and books()["height"] >= goal[1]

    wait(lambda: program.poll() is not None or is_there(), 30)
    if program.poll() is not None:
        return program.communicate()[1]
    program.kill(), program.wait()
    return books()["credit"].get("ann", "0")


def pay(address: str, amount: int) -> tuple[str, int]:
    said = kestrel("send", "--key", "my.key", "--to", address, "--amount", amount).stdout
    return re.findall(r"\b[0-9a-f]{64}\b", said)[0], int(re.findall(r"final at (\d+)", said)[0])


def refound(net: Net) -> None:
    [it.wipe() for it in net.nodes]
    Path("new.json").write_text(kestrel("genesis", "--continue", "backup", quiet=True).stdout)
    for it in net.nodes:
        done = kestrel("db", "refound", "--home", it.home, "--genesis", "new.json", "backup")
        assert done.returncode == 0
    [it.start() for it in net.nodes]
    assert wait(lambda: net.nodes[0].status().get("ready") and height(net.nodes[0]), 90)


def test() -> str | None:
    net = network(followers=1, accounts=200)
    good, missed, ann = net.nodes[0], net.nodes[4], open_exchange()
    shutil.copy("net/genesis.json", "old.json"), key(net, 0, "my.key"), pay(ann, 100)
    assert run_exchange(good) == "100"
    shutil.copy("books.json", "earlier.json"), pay(ann, 20), back_up(good)
    name, lost_at = pay(ann, 7000)
    assert run_exchange(good) == "7120"
    blocks(missed, 2), missed.stop(), net.nodes.pop(), refound(net)
    missed.start(), wait(missed.status, 20), blocks(good, lost_at)
    urls = url(*[missed] * (not CONTROL), good)

    if read_block(urls, "new.json", lost_at) != good.call(f"/v1/blocks/{lost_at}")[1]["hash"]:
        return "the client does not give the new chain's block"
    if re.fullmatch(r"\w{64}", read_block(urls, "old.json", lost_at)):
        return "the client gives a block of the chain that has ended"
    heights = ["--from-height", lost_at, "--to-height", lost_at]
    for genesis in ("old.json", "new.json"):
        for words in (["transfer", name], ["watch", ann, *heights]):
            if kestrel(*words, "--genesis", genesis, "--api", urls).stdout:
                return f"{words[0]} gives a void deposit, or takes a height of the old chain"

    os.environ.update(KESTREL_GENESIS="new.json", KESTREL_API=urls)
    key(net, 1, "my.key"), pay(ann, 3)
    if "later credits are void" not in run_exchange(good):
        return "the exchange goes on from books with a void deposit"
    shutil.copy("earlier.json", "books.json")
    credit = run_exchange(good, OLD_GENESIS="old.json", OLD_API=url(missed))
    say("the books have", credit)
    return None if credit == "123" else "the exchange does not credit the deposits that count"


main(test)
