// The same modules, unbundled, in a real Chromium. `CHROMIUM` names the program.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { derive, Network } from "./network.js";

const imports = {
  "@noble/curves/": "/node_modules/@noble/curves/",
  "@noble/hashes/": "/node_modules/@noble/hashes/",
  "@scure/base": "/node_modules/@scure/base/index.js",
};
const PAGE = `<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`;

test("a page on another origin pays, follows a change of the set and checks a balance", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.start();
  await network.client().block(1);
  await network.promoteFollower();

  let isPruned = true;
  const server = createServer(async (request, response) => {
    // Under this path it is a balancer whose first node is pruned, and sends no `Cache-Control`.
    if (request.url!.startsWith("/v1/")) {
      const reply = isPruned
        ? Response.json({ code: "gone" }, { status: 410 })
        : await fetch(network.url(1) + request.url);
      isPruned = false;
      return void response.writeHead(reply.status).end(Buffer.from(await reply.arrayBuffer()));
    }
    const script = await readFile(`.${request.url}`).catch(() => undefined);
    response
      .setHeader("content-type", script ? "text/javascript" : "text/html")
      .end(script ?? PAGE);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);

  const options = { url: network.url(4), genesis: network.genesis, timeoutMs: 120_000 };
  const [secret, to] = [derive("account", 0), derive("address", 1_000_000)];
  const seen = await page.evaluate(
    async ({ entry, options, secret, to }) => {
      const { AccountKey, Client }: typeof import("../src/index.js") = await import(entry);
      await new Client({ ...options, url: location.origin }).block(1);
      const client = new Client(options);
      const existed = (await client.account(to)).exists;
      const { height } = await client.send(await client.prepare(new AccountKey(secret), to, 7n));
      const { balance } = await client.account(to, { minHeight: height + 4 });
      return { existed, balance, validators: client.checkpoint.set.validators.length };
    },
    { entry: "/dist/src/index.js", options, secret, to },
  );
  assert.deepEqual(seen, { existed: false, balance: 7n, validators: 5 });
  t.diagnostic(`Chromium ${browser.version()}`);
});
