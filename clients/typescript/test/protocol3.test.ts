// Each kind of payment on a real network, with fees of 1 and 10.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import {
  AccountKey,
  loadPayment,
  loadProposal,
  makePolicy,
  type Outcome,
  Run,
} from "../src/index.js";
import {
  savePayment,
  saveProposal,
  sealProposal,
  signProposal,
  Trust,
  verifyReceipt,
} from "../src/index.js";
import { derive, Network } from "./network.js";

const network = new Network();
const fresh = () => AccountKey.generate().address;
const payer = (index: number) => new AccountKey(derive("account", index));
const fates = (outcomes: Outcome[]) =>
  outcomes.map((it) => (it.status === "never" ? it.error.why : it.status));
const balances = async (...all: string[]) => {
  const client = network.client();
  await client.recentAccount(all[0]!);
  return (await client.accounts(all)).map((it) => it.balance);
};

describe("protocol 3", { concurrency: true }, () => {
  before(async () => {
    await network.start("--index --transfer-fee 1 --account-fee 10");
    await network.client().block(1);
  });
  after(() => network.stop());

  test("of two equal payments with a reference, one is paid", async () => {
    const [client, key, shop] = [network.client(), payer(0), fresh()];
    const both = await Promise.all(
      [0, 1].map(() => client.prepare(key, shop, 5n, { reference: "INV-1" })),
    );
    const outcomes = await client.sendAll(both.map(savePayment).map(loadPayment));
    assert.deepEqual(fates(outcomes).sort(), ["conflict", "paid"]);
    assert.deepEqual(await balances(shop), [5n]);
    await assert.rejects(client.prepare(key, shop, 1n, { reference: "é" }), /printable/);
    await assert.rejects(client.send({ ...both[0]!, amount: 6n }), /first of its bundle/);
    assert.ok((await client.burnedFees()).total >= 12n);
  });

  test("a split has receipts that the command checks, and a complete statement", async () => {
    const [client, key, shop] = [network.client(), payer(1), fresh()];
    const { anchor, proven } = await client.statement(key.address, { last: 5 });
    const split = [
      { to: shop, amount: 290n, reference: "INV-17" },
      { to: fresh(), amount: 10n, reference: "commission" },
    ];
    const [payment] = await client.prepareAll(key, [split], { withinMs: 600_000 });
    const { height } = await client.send(payment!);
    await client.send(await client.prepare(key, shop, 7n));

    const anchors = JSON.parse(JSON.stringify([anchor]));
    const { lines, opening, completeAbove } = await client.statement(
      key.address,
      { last: 2 },
      { anchors },
    );
    const spent = [opening, ...lines.map((it) => it.balance)].map((it) => proven.balance - it!);
    // The split's first part is left out of its block.
    assert.deepEqual([spent, completeAbove], [[301n, 323n, 331n], height]);
    const all = await client.statement(key.address, { last: 3 }, { anchors });
    assert.equal(all.completeAbove, anchor.height);
    assert.equal((await client.statement(key.address, { last: 2 })).completeAbove, undefined);
    assert.equal((await client.statement(shop, { fromHeight: 1 })).completeAbove, 0);
    await assert.rejects(client.statement(shop, { last: 1 }, { anchors }), /another account/);

    const receipt = await client.receipt(height, lines[0]!.place);
    assert.deepEqual({ ...receipt.payment, isProven: true, balance: lines[0]!.balance }, lines[0]);
    assert.deepEqual(verifyReceipt(new Trust(network.genesis), receipt.file), receipt);
    writeFileSync(network.path("receipt"), (await client.renew(receipt.file)).file);
    assert.match(
      await network.cli("receipt --check receipt --genesis net/node0/genesis.json"),
      /commission/,
    );
  });

  test("a payment lapses behind a gap", async () => {
    const [client, order] = [network.client(), { to: fresh(), amount: 1n }];
    const both = await client.prepareAll(payer(2), [order, order], { withinMs: 5000 });
    await assert.rejects(client.send(both[1]!), { why: "lapsed", mayBePaid: false });
    assert.deepEqual(fates(await client.sendAll(both)), ["lapsed", "lapsed"]);
  });

  test("copies of a run pay once, though its payments lose their nonces", async () => {
    const [client, key, to] = [network.client(), payer(3), fresh()];
    const orders = [
      { to, amount: 1n },
      [
        { to, amount: 10n, reference: "a" },
        { to, amount: 100n },
      ],
      { to, amount: 1000n },
    ];
    const saved = (await client.prepareRun(key, orders)).save();
    // These take the nonce of the first, and the first nonce of the split.
    await client.sendAll(await client.prepareAll(key, Array(2).fill({ to: fresh(), amount: 1n })));
    const pay = () => network.client().pay(key, Run.load(saved));
    const [one, other] = await Promise.all([pay(), pay()]);
    assert.deepEqual(fates(one), ["paid", "paid", "paid"]);
    assert.deepEqual(
      [other, await pay(), await client.cancel(key, Run.load(saved))],
      [one, one, one],
    );
    assert.deepEqual(await balances(to), [1111n]);
  });

  test("a cancel ends every copy, and a successor too", async () => {
    const [client, key, order] = [network.client(), payer(4), { to: fresh(), amount: 1n }];
    const payments = await client.prepareAll(key, Array(20).fill(order));
    assert.deepEqual(fates(await client.cancel(key, payments.slice(19))), ["open"]);
    assert.deepEqual(
      fates(await client.cancel(key, payments.slice(3))),
      Array(17).fill("cancelled"),
    );
    assert.deepEqual(fates(await client.sendAll(payments)), Array(20).fill("cancelled"));
    const run = await client.prepareRun(key, [order]);
    await client.send(await client.prepare(key, fresh(), 1n));
    assert.deepEqual(fates(await client.cancel(key, run)), ["cancelled"]);
    assert.deepEqual(fates(await client.pay(key, run)), ["cancelled"]);
    assert.deepEqual(await balances(order.to), [0n]);
  });

  test("any two of three signers pay once, and can cancel", async () => {
    const [client, to] = [network.client(), fresh()];
    const [ann, bob, cat] = [AccountKey.generate(), AccountKey.generate(), AccountKey.generate()];
    const policy = makePolicy(2, [ann.address, bob.address, cat.address]);
    await client.send(await client.prepare(payer(5), policy.address, 500n));
    const rent = signProposal(
      await client.propose(policy, { to, amount: 50n, reference: "rent" }),
      ann,
    );
    assert.throws(() => sealProposal(rent), /1 more/);
    assert.throws(() => signProposal(rent, payer(5)), /no signer/);
    writeFileSync(network.path("rent.json"), saveProposal(rent));
    writeFileSync(network.path("bob.key"), bob.exportSecret(), { mode: 0o600 });
    await network.cli("sign rent.json --key bob.key");
    const paid = await client.send(
      sealProposal(loadProposal(readFileSync(network.path("rent.json"), "utf8"))),
    );
    assert.deepEqual(await client.send(sealProposal(signProposal(rent, cat))), paid);
    assert.deepEqual(await balances(policy.address, to), [435n, 50n]);

    const large = await client.propose(policy, { to, amount: 5000n });
    const both = [large, await client.proposeCancel(large)].map((it) =>
      sealProposal([bob, cat].reduce(signProposal, it)),
    );
    assert.deepEqual(fates(await client.sendAll(both)), ["cancelled", "paid"]);
  });
});
