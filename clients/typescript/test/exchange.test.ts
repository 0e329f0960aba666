// Follows docs/exchange.md with an address for each customer, as examples/README.md has it, on a chain with fees whose genesis has expired, while
// things fail.

import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { AccountKey, formatAddress } from "../src/index.js";
import { openExchange, runProgram, sweep, unused, watchCommand, withdraw } from "./guide.js";
import { derive, Network } from "./network.js";

/** Passes requests on to a node, but adds to the amount of the last transfer of each block. */
function liar(node: string) {
  return createServer(async (request, response) => {
    const reply = await fetch(node + request.url).catch(() => new Response("", { status: 502 }));
    const body = new Uint8Array(await reply.arrayBuffer());
    if (reply.ok && request.url!.includes("/raw")) body[body.length - 74]! ^= 1;
    response.writeHead(request.method === "GET" ? reply.status : 502).end(body);
  });
}

test("the guide credits each deposit once and pays each withdrawal once", async (t) => {
  assert.deepEqual(unused, [], "every part of the guide is run");
  const network = new Network();
  t.after(() => network.stop());
  const old = "--trusting-period 1d --founded 1000";
  await network.start(`--transfer-fee 2 --account-fee 30 ${old}`, ["--accept-expired"]);
  const client = network.client({ url: network.url(0), acceptExpired: true });
  await client.block(1);
  const given = await network.cli("validator checkpoint --home net/node0 --accept-expired");
  for (const name of ["given.json", "checkpoint.json"]) writeFileSync(network.path(name), given);
  const proxy = liar(network.url(0));
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());

  const lying = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const { alice, bob, run, start, books, reach, complaints } = await openExchange(t, network, {
    KESTREL_API: [lying, network.url(3), network.url(1)].join(","),
  });
  const path = (name: string) => network.path(name);

  // Deposits go on while the program is killed, a node dies and the validators change.
  const credit = { alice: 0n, bob: 0n };
  let [running, last] = [start(), 0];
  for (let round = 0; round < 8; round++) {
    const deposit = async (spender: number) => {
      const [name, to] = spender % 2 ? (["alice", alice] as const) : (["bob", bob] as const);
      const key = new AccountKey(derive("account", spender));
      const { height } = await client.send(await client.prepare(key, to, BigInt(100 + round)));
      [credit[name], last] = [credit[name] + BigInt(100 + round), Math.max(last, height)];
    };
    await Promise.all([0, 1, 2, 3].map(deposit));
    if (round === 1) await network.promoteFollower();
    if (round === 3) network.kill(3);
    if (round === 0 || round === 6) await reach(last);
    assert.equal(running.exitCode, null, complaints());
    running.kill("SIGKILL");
    await once(running, "exit");
    running = start();
  }

  await run(sweep!);
  // A withdrawal to another customer is a deposit too.
  for (let again = 0; again < 2; again++) await run(withdraw!, { TO: bob });
  const wallet = await client.account((await run("kestrel address wallet.key")).stdout.trim(), {
    minHeight: (await client.account(alice)).height + 2,
  });
  assert.equal(wallet.balance, credit.alice - 32n - 302n);
  assert.equal((await client.account(alice)).balance, 0n);
  await reach(wallet.height);
  assert.deepEqual(books().credit, { alice: `${credit.alice}`, bob: `${credit.bob + 300n}` });
  assert.ok(complaints().includes(`${lying}: VerificationError`), complaints());

  // The commands have gone by a checkpoint that the program keeps young.
  const renewed = JSON.parse(readFileSync(path("checkpoint.json"), "utf8"));
  assert.ok(renewed.set.serial === 1 && renewed.in_office_ms > JSON.parse(given).in_office_ms);

  // The two clients share no code, and agree.
  writeFileSync(path("wallet.txt"), bob);
  const { stdout } = await run(watchCommand!.replace("watch", `watch ${alice}`), {
    FIRST: "1",
    KESTREL_CHECKPOINT: "given.json",
  });
  const { height: newest } = JSON.parse(readFileSync(path("last.json"), "utf8"));
  assert.ok(newest > last);
  const seen = [];
  for await (const block of client.watch([alice, bob], 1)) {
    seen.push(JSON.stringify(block, (_, it) => (typeof it === "bigint" ? `${it}` : it)));
    if (block.height === newest) break;
  }
  assert.deepEqual(stdout.trim().split("\n"), seen);

  // The next run goes on from the checkpoint that this one left.
  await reach(newest + 3);
  await run("cp next-checkpoint.json given.json");
  await run(watchCommand!, { FIRST: `${newest + 1}`, KESTREL_CHECKPOINT: "given.json" });

  const anyones = formatAddress("00".repeat(32));
  await assert.rejects(run(withdraw!.replace("17", "18"), { TO: anyones }), { code: 2 });
  const [loop] = readFileSync("../../docs/payments.md", "utf8").match(/^ +\(?until.*?done\)?/ms)!;
  await assert.rejects(run(loop.replace("kes1…", anyones).replace("my.key", "wallet.key")), {
    code: 2,
  });

  // Two addresses are paid before the program has loaded them, and one of them is emptied again.
  const [carol, dave] = [AccountKey.generate(), AccountKey.generate()];
  const pay = async (to: string, amount: bigint, key = new AccountKey(derive("account", 0))) =>
    (await client.send(await client.prepare(key, to, amount))).height;
  await pay(carol.address, 7n);
  await pay(dave.address, 9n);
  await reach(await pay(carol.address, 7n, dave));
  running.kill("SIGKILL");
  await once(running, "exit");
  appendFileSync(path("customers.txt"), `carol ${carol.address}\ndave ${dave.address}\n`);
  await pay(carol.address, 100n);
  // It stays down while the set changes, and its checkpoint expires.
  await network.govern(`governors --governor ${carol.address} --threshold 1`);
  await client.block((await client.recentAccount(bob)).height + 5);
  const aged = (json: string) => json.replace(/"in_office_ms":\d+/, '"in_office_ms":1');
  for (const name of ["books.json", "checkpoint.json"])
    writeFileSync(path(name), aged(readFileSync(path(name), "utf8")));
  await assert.rejects(run(runProgram!), /Get a newer checkpoint/);
  writeFileSync(path("checkpoint.json"), JSON.stringify(client.checkpoint));
  assert.equal(client.checkpoint.set.serial, 2);
  start();
  await reach((await client.account(bob)).height);
  assert.deepEqual(books().credit, {
    alice: `${credit.alice}`,
    bob: `${credit.bob + 300n}`,
    carol: "114",
    dave: "9",
  });
});
