"""After --abandon-above, the TypeScript client gives a receipt from an abandoned block, which an
honest follower that is cut off still has. --control: that follower is not asked.
"""

import os
import subprocess

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    balancer,
    blocks,
    fresh,
    kestrel,
    key,
    main,
    network,
    url,
)
from kit.rig import say, wait

PAY = f"""
import {{ existsSync, readFileSync, writeFileSync }} from "node:fs";
import * as kestrel from "{os.environ["SRC"]}/clients/typescript/dist/src/index.js";
const [read, [url, to]] = [(file) => readFileSync(file, "utf8").trim(), process.argv.slice(1)];
const genesis = JSON.parse(read(process.env.KESTREL_GENESIS));
const client = new kestrel.Client({{ url: url.split(","), genesis }});
if (!existsSync("saved")) {{
  const payment = await client.prepare(new kestrel.AccountKey(read("k")), to, 300n);
  writeFileSync("saved", kestrel.savePayment(payment));
}}
const [{{ status, error }}] = await client.sendAll([kestrel.loadPayment(read("saved"))]);
console.log(status, `${{error ?? ""}}`);
"""


def test():
    net = network(followers=1, accounts=200)
    a, old, to, k = net.nodes[0], net.nodes[4], fresh(), key(net, 0, "k")

    def pay(api):
        said = subprocess.check_output(["node", "--input-type=module", "-e", PAY, api, to])
        say(api, said.decode().strip())
        return said.decode().split()[0]

    top = back_up(a)
    assert pay(url(a)) == "paid"
    blocks(old, 3), old.stop(), net.nodes.pop()
    abandon(net, top), blocks(a, 8)
    assert kestrel("send", "--key", k, "--to-hex", fresh(), "--amount", 1).returncode == 0
    old.deafen(net.nodes)
    old.start(), wait(old.status, 20), blocks(a, 10)
    apis = [url(a)] if CONTROL else [url(old, a), balancer(8001, [a, old])]
    outcomes = [pay(api) for api in apis for _ in range(4)]
    return set(outcomes) != {"never"} and f"{outcomes}, and the receiver has {balance(a, to)}"


main(test)
