// On a chain of protocol 3, beside a command that pays with bundles.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { AccountKey, ConflictError } from "../src/index.js";
import { derive, Network } from "./network.js";

test("a bundle is a rival, and shows its fees and references in a watch and a statement", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.start("--transfer-fee 1 --account-fee 10 --index");
  const [client, key] = [network.client(), new AccountKey(derive("account", 0))];
  const [shop, platform] = [AccountKey.generate().address, AccountKey.generate().address];
  await client.block(1);
  writeFileSync(network.path("my.key"), key.exportSecret(), { mode: 0o600 });
  const lost = await client.prepare(key, shop, 5n);
  const parts = `--to ${shop} --amount 5 --reference INV-17 --also ${platform}:2 --also ${shop}:3`;
  const printed = await network.cli(`send --home net/node1 --key my.key ${parts}`);
  const height = Number(printed.match(/final at (\d+)/)![1]);
  await assert.rejects(client.send(lost), ConflictError);

  const { value } = await client.watch([key.address], height)[Symbol.asyncIterator]().next();
  const { lines } = await client.statement(key.address, { last: 3 });
  for (const rows of [value.transfers, lines] as { fee?: bigint; reference?: string }[][]) {
    const seen = rows.map(({ fee, reference }) => [fee, reference]);
    assert.deepEqual(seen, [
      [11n, "INV-17"],
      [11n, undefined],
      [2n, undefined],
    ]);
  }
});
