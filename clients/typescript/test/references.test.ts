// Follows docs/exchange.md as it is written, on a chain with fees, while its program is killed and the chain is refounded.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { byReference, deposit, openExchange, watchCommand, withdraw } from "./guide.js";
import { derive, Network } from "./network.js";

test("one address takes each customer's deposits once, by their references", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.start("--transfer-fee 1 --account-fee 10");
  const takeCheckpoint = async () => {
    await network.client({ url: network.url(0) }).block(1);
    const checkpoint = await network.cli("validator checkpoint --home net/node0");
    writeFileSync(network.path("checkpoint.json"), checkpoint);
  };
  await takeCheckpoint();
  const variables = {
    KESTREL_API: `${network.url(0)},${network.url(1)}`,
    OLD_GENESIS: "old.json",
    OLD_API: network.url(4),
  };
  const { alice, bob, run, start, books, reach, complaints } = await openExchange(
    t,
    network,
    variables,
    byReference,
  );
  const { chain_id } = JSON.parse(readFileSync(network.path("start.json"), "utf8"));
  assert.equal(chain_id, network.genesis.chain_id);
  // As an editor on Windows saves it.
  writeFileSync(network.path("customers.txt"), `Alice Smith ${alice}\r\nBob Smith ${bob}\r\n`);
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
  const running = start();
  // A withdrawal to another customer is a deposit too.
  const to = { TO: (await run("cat wallet.txt")).stdout.trim(), REFERENCE: bob };
  assert.equal(await network.client().cost(to.TO, 300n, { reference: bob }), 302n);
  await run(withdraw!.replace("17", "16"), { ...to, REFERENCE: "mistyped" });
  const last = height(await run(withdraw!, to));
  assert.equal(height(await run(withdraw!, to)), last);
  await reach(last);
  assert.deepEqual(books().credit, { "Alice Smith": "1000", "Bob Smith": "800" });
  assert.deepEqual(
    books().unmatched.map((it: { reference: string }) => it.reference),
    ["constructor", "mistyped"],
  );
  const { stdout } = await run(watchCommand!, { FIRST: "1" });
  assert.equal(stdout.split(`"fee":"2","reference":"${bob}"`).length - 1, 2);

  for (const it of [2, 3])
    writeFileSync(network.path(`net/spenders/${it}.key`), derive("account", it), { mode: 0o600 });
  // The books lack the last deposit of the old chain.
  running.kill("SIGKILL");
  await once(running, "exit");
  await network.client({ url: network.url(4) }).block((await pay(2, alice)) + 2);
  await network.refound();
  await takeCheckpoint();
  const first = await pay(3, bob);
  const moved = start();
  for (let waited = 0; books().chain === chain_id; await sleep(100)) {
    assert.ok(moved.exitCode === null && (waited += 100) < 120_000, complaints());
  }
  await reach(first);
  assert.deepEqual(books().credit, { "Alice Smith": "1500", "Bob Smith": "1300" });
});
