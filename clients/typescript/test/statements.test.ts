// Statements from a real network whose follower has an index by account, and from a liar who stands between.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { AccountKey, type Statement } from "../src/index.js";
import type { Page } from "../src/statement.js";
import { derive, Network } from "./network.js";

const network = new Network();
const [rich, shop] = [new AccountKey(derive("account", 0)), AccountKey.generate()];
const heights: number[] = [];
const balances = ({ opening, lines }: Statement) => [opening, ...lines.map((it) => it.balance)];

function lying(lie: (page: Page) => void): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!response.ok || !`${url}`.startsWith(network.url(4)) || !`${url}`.includes("/payments"))
      return response;
    const page = await response.json();
    lie(page);
    return Response.json(page);
  };
}

describe("statements", () => {
  before(async () => {
    await network.start("--index --transfer-fee 2");
    const client = network.client();
    for (const [from, to, amount] of [
      [rich, shop, 100n],
      [shop, rich, 30n],
      [shop, shop, 5n],
    ] as const)
      heights.push((await client.send(await client.prepare(from, to.address, amount))).height);
  });
  after(() => network.stop());

  test("each line has its balance, and is the transfer that a watch proves", async () => {
    const client = network.client();
    const all = await client.statement(shop.address, { last: 50 });
    assert.deepEqual(balances(all), [0n, 100n, 68n, 66n]);
    assert.deepEqual(balances(await client.statement(shop.address, { last: 2 })), [100n, 68n, 66n]);
    const { height, timestamp, balance, isProven: _, ...transfer } = all.lines[1]!;
    const one = await client.statement(shop.address, { fromHeight: height, toHeight: height });
    assert.deepEqual([height, ...balances(one)], [heights[1], 100n, balance]);
    const { value } = await client.watch([shop.address], height)[Symbol.asyncIterator]().next();
    assert.deepEqual(value.transfers, [{ ...transfer, place: 0, fee: 2n }]);
    assert.equal(await client.heightAt(timestamp), height);
    assert.equal(await client.spendable(shop.address, rich.address), 64n);
    await assert.rejects(client.statement(shop.address, { last: 0 }), { name: "InputError" });
  });

  test("rows that cannot be true are refused, and the next node is asked", async () => {
    const lies: ((page: Page) => void)[] = [
      (page) => page.payments.splice(1, 1),
      (page) => page.payments.splice(0),
      (page) => page.payments.reverse(),
      (page) => page.payments.push(page.payments[2]!),
      (page) => (page.payments[2]!.amount = "99"),
      (page) => (page.payments[1]!.fee = "3"),
      (page) => (page.next = "9999999.0"),
    ];
    const refused = lies.map((lie) => {
      const client = network.client({ url: network.url(4), fetch: lying(lie) });
      const statement = client.statement(shop.address, { last: 50 });
      return assert.rejects(statement, { name: "VerificationError" }, `${lie}`);
    });
    await Promise.all(refused);
    const client = network.client({
      url: [4, 1].map((it) => network.url(it)),
      fetch: lying(lies[0]!),
    });
    assert.equal((await client.statement(shop.address, { last: 50 })).lines.length, 3);
  });
});
