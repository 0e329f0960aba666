// Follows docs/exchange.md as it is written, on a chain with fees, while its program is killed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { byReference, deposit, openExchange, watchCommand, withdraw } from "./guide.js";
import { Network } from "./network.js";

test("one address takes each customer's deposits once, by their references", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.start("--transfer-fee 1 --account-fee 10");
  await network.client().block(1);
  writeFileSync(
    network.path("checkpoint.json"),
    await network.cli("validator checkpoint --home net/node0"),
  );
  const variables = { KESTREL_API: `${network.url(0)},${network.url(1)}` };
  const { alice, bob, run, start, books, reach } = await openExchange(
    t,
    network,
    variables,
    byReference,
  );
  const height = ({ stdout }: { stdout: string }) => Number(stdout.match(/final at (\d+)/)![1]);
  const pay = (spender: number, REFERENCE: string) =>
    run(deposit!, { KEY: `net/spenders/${spender}.key`, REFERENCE }).then(height);

  for (const references of [
    [alice, alice],
    [bob, "constructor"],
  ]) {
    const running = start();
    await reach(Math.min(...(await Promise.all(references.map((it, at) => pay(at, it))))));
    running.kill("SIGKILL");
    await once(running, "exit");
  }
  start();
  // A withdrawal to another customer is a deposit too.
  const to = { TO: (await run("cat wallet.txt")).stdout.trim(), REFERENCE: bob };
  const last = height(await run(withdraw!, to));
  assert.equal(height(await run(withdraw!, to)), last);
  await reach(last);
  assert.deepEqual(books().credit, { alice: "1000", bob: "800" });
  assert.deepEqual(
    books().unmatched.map((it: { reference: string }) => it.reference),
    ["constructor"],
  );
  const { stdout } = await run(watchCommand!, { FIRST: "1" });
  assert.equal(stdout.split(`"fee":"2","reference":"${bob}"`).length - 1, 2);
});
