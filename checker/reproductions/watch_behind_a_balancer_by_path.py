"""Behind haproxy with `balance uri`, watches wait for good at a block whose path goes to a follower
that is cut off. It has abandoned blocks, and lacks the newest. --control: it is not in the pool.
"""

import json
import os
import subprocess

from kit.payers import (
    CONTROL,
    KESTREL,
    abandon,
    back_up,
    blocks,
    by_path,
    fresh,
    height,
    main,
    network,
)
from kit.rig import now, say, wait

WATCH = f"""
import {{ readFileSync }} from "node:fs";
import {{ Client }} from "{os.environ["SRC"]}/clients/typescript/dist/src/index.js";
const [url, address, last] = process.argv.slice(1);
const genesis = JSON.parse(readFileSync(process.env.KESTREL_GENESIS, "utf8"));
for await (const {{ height, hash }} of new Client({{ url, genesis }}).watch([address], 1)) {{
  console.log(JSON.stringify({{ height, hash }}));
  if (height === +last) process.exit();
}}
"""


def test():
    net = network(followers=1, accounts=200)
    a, b, c, old, to = *net.nodes[:3], net.nodes[4], fresh()
    top = back_up(a)
    blocks(old, 10), old.stop(), net.nodes.pop()
    abandon(net, top), blocks(a, 15)
    old.deafen(net.nodes)
    old.start(), wait(old.status, 20), blocks(a, 10)
    last, wrong = height(a), []
    true = [a.call(f"/v1/blocks/{it}")[1]["hash"] for it in range(1, last + 1)]
    bad = [] if CONTROL else [old]
    for port, pool in enumerate([[a, *bad], [*bad, a], [a, *bad, b], [a, b, c, *bad]], 8001):
        api = by_path(port, pool)
        for line in (
            [KESTREL, "watch", to, "--from-height=1", f"--to-height={last}", "--api", api],
            ["node", "--input-type=module", "-e", WATCH, api, to, str(last)],
        ):
            began = now()
            done = subprocess.run(["timeout", "40", *line], capture_output=True, text=True)
            given = [json.loads(it)["hash"] for it in done.stdout.splitlines()]
            said = f"{line[0]} at {len(pool)} nodes gave {len(given)} of {last} blocks"
            said += ", some abandoned" * (given != true[: len(given)])
            say(f"{said} in {now() - began:.1f} s", done.stderr[-200:])
            wrong += [said] * (given != true)
    return wrong


main(test)
