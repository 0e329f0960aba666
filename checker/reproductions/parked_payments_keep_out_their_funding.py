"""One `sendAll` has 300 payments of unfunded keys, and after them the payments that fund those
keys. The node is behind a proxy 200 ms away. In the control that sends no `Server` header. Needs
checker/reproductions on PYTHONPATH, and SRC: a checkout whose TypeScript client is built.
"""

import os
import subprocess

from kit.hosts import begin, main
from kit.rig import WORK, Net, say

PROGRAM = """
import { readFileSync } from "fs"; import { createServer, request } from "http";
const [, , source, host, port, secret, control] = process.argv;
const { Client, AccountKey } = await import(`${source}/clients/typescript/dist/src/index.js`);
createServer((asked, reply) => setTimeout(() => asked.pipe(
  request({ host, port, path: asked.url, method: asked.method, headers: asked.headers }, (it) =>
    it.pipe(reply.writeHead(it.statusCode, { ...it.headers,
  ...(control == "False" && { server: "proxy" }) })),
  ).on("error", () => reply.destroy())), 200)).listen(8000, "127.0.0.1");
const genesis = JSON.parse(readFileSync("net/genesis.json", "utf8")),
  payer = new AccountKey(secret);
const client = new Client({ url: "http://127.0.0.1:8000", genesis });
const keys = Array.from({ length: 300 }, () => AccountKey.generate());
const funds = await client.prepareAll(payer, keys.map((it) => ({ to: it.address, amount: 1000n })));
const onward = keys.map((it) => it.sign(genesis.chain_id, { to: payer.address, amount: 5n,
  nonce: 0n }));
const [began, count] = [Date.now(), {}];
for (const it of await client.sendAll([...onward, ...funds],
  { signal: AbortSignal.timeout(75_000) }))
  count[it.status] = (count[it.status] ?? 0) + 1;
console.log(count, Date.now() - began, "ms");
process.exit(0);
"""


def test(binary, control):
    net = Net(binary, rate=0, accounts=200, senders=10)
    net.fetch = lambda: None
    begin(net)
    (WORK / "p.mjs").write_text(PROGRAM)
    node = net.nodes[0]
    words = [os.environ["SRC"], node.host, node.port, net.derive("account", 0).hex(), control]
    said = subprocess.run(
        ["node", "p.mjs", *map(str, words)], cwd=WORK, check=True, text=True, stdout=-1
    ).stdout
    say(said)
    return "paid: 600" not in said and said


main(test)
