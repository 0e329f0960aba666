"""Through nginx with one of three nodes paused, most payments of the TypeScript client time out.
Needs SRC. PAYERS is how many keys pay at once. --control: no node is paused.
"""

import json
import os
import subprocess

from kit.payers import CONTROL, balancer, fresh, main, network
from kit.rig import now, say

PAY = f"""
import {{ readFileSync }} from "node:fs";
import {{ AccountKey, Client }} from "{os.environ["SRC"]}/clients/typescript/dist/src/index.js";
const [url, to, ...keys] = process.argv.slice(1);
const genesis = JSON.parse(readFileSync(process.env.KESTREL_GENESIS, "utf8"));
const client = new Client({{ url, genesis }});
const pay = async (key) => client.send(await client.prepare(new AccountKey(key), to, 1n));
const outcomes = await Promise.allSettled(keys.map(pay));
console.log(JSON.stringify(outcomes.flatMap((it) => it.reason?.message ?? [])));
process.exit();
"""


def test():
    count = int(os.environ.get("PAYERS", 100))
    net = network(followers=1, senders=count, accounts=count + 100)
    api = balancer(8001, [*net.nodes[:2], net.nodes[4]])
    if not CONTROL:
        net.nodes[4].pause()
    keys, began = [net.derive("account", it).hex() for it in range(count)], now()
    said = subprocess.check_output(["node", "--input-type=module", "-e", PAY, api, fresh(), *keys])
    failed = json.loads(said)
    say(f"{count - len(failed)} of {count} were paid in {now() - began:.1f} s", *failed[:1])
    return failed and f"{len(failed)} payments failed"


main(test)
