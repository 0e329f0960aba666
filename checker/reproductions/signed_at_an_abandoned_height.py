"""After --abandon-above, TypeScript pays a saved payment that was signed at an abandoned height,
and then can never settle it: it calls each honest node a liar. Needs SRC. --control: it is sent
only once the new chain has passed that height.
"""

import os
import subprocess

from kit.payers import (
    CONTROL,
    abandon,
    back_up,
    balance,
    blocks,
    fresh,
    height,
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


def pay(api, to):
    said = subprocess.check_output(["node", "--input-type=module", "-e", PAY, api, to], text=True)
    say(said.strip())
    return said.split()[0]


def test():
    net = network(accounts=200)
    a, to, _ = net.nodes[0], fresh(), key(net, 0, "k")
    top = back_up(a)
    blocks(a, 30)
    assert pay(url(a), to) == "paid"
    end = height(a)
    abandon(net, top)
    assert balance(a, to) == 0
    if not CONTROL:
        pay(url(*net.nodes), to)
    assert wait(lambda: height(a) > end + 2, 60)
    outcomes = [pay(url(*net.nodes), to) for _ in range(3)]
    return set(outcomes) != {"paid"} and f"{outcomes}, and the receiver has {balance(a, to)}"


main(test)
