// One URL whose connections go to different nodes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { hash, join, list, text, uint } from "../src/bytes.js";
import { Http } from "../src/http.js";
import { AccountKey, Trust } from "../src/index.js";
import { encodeGovernance } from "../src/validators.js";
import { certify, forge, forgeChain, forgeGenesis } from "./forge.js";
import { Client } from "./stale.js";

const [genesis, to] = [forgeGenesis(86_400), hash(text("customer"))];
const byFounders = { set: new Trust(genesis).checkpoint.set, signers: 4 };

/** All connections go to the worse node, until the client has given one up. `undefined` is a 404. */
async function clientOf(t: TestContext, reply: (path: string, isWorse: boolean) => unknown) {
  let isLeft = false;
  const server = createServer(({ url, socket }, response) => {
    const answer = reply(url!, worse.has(socket));
    response.writeHead(answer ? 200 : 404).end(JSON.stringify(answer ?? { code: "not_found" }));
  });
  const worse = new Set<Socket>();
  server.on("connection", (socket) => isLeft || worse.add(socket));
  server.on("request", ({ headers }) => (isLeft ||= headers.connection === "close"));
  server.keepAliveTimeout = 600_000;
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  // A slow machine must not cut the tries short.
  t.mock.method(performance, "now", () => 0);
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Client({ url, genesis, timeoutMs: 120_000 });
}

test("handovers are asked for again at another node than the one that has none", async (t) => {
  const change = join(
    new Uint8Array(40),
    uint(1, 4),
    encodeGovernance(genesis.governance),
    list([]),
  );
  const handover = certify(genesis, { ...byFounders, height: 3, changes: list([change]) });
  const trust = new Trust(genesis);
  trust.advance(handover);
  const account = forge(genesis, to, { set: trust.checkpoint.set, signers: 4, height: 5 });
  const client = await clientOf(t, (path, isWorse) =>
    path.includes("/accounts/")
      ? account
      : { handovers: isWorse || !path.endsWith("=0") ? [] : [handover] },
  );
  assert.equal((await client.account(to)).height, 5);
});

test("a transfer with no height to search from is looked up past a node that has forgotten it", async (t) => {
  const transfer = AccountKey.generate().sign(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const chain = forgeChain(genesis, transfer.from, [transfer], { ...byFounders, height: 2 });
  const client = await clientOf(t, (path, isWorse) => {
    if (path.includes("/transfers/")) return isWorse ? undefined : { status: "final", height: 2 };
    return chain(path);
  });
  assert.equal((await client.send(transfer)).height, 2);
});

test("a client that waits for each block keeps its connection", async () => {
  let [asked, closed] = [0, 0];
  const fetch = async (_: unknown, init?: RequestInit) => {
    if (new Headers(init?.headers).get("connection") === "close") closed++;
    return Response.json({}, { status: ++asked % 6 ? 503 : 200 });
  };
  const [node, { signal }] = [new Http("http://a", fetch, new Map()), new AbortController()];
  for (let height = 1; height < 9;)
    if (await node.json(`/v1/blocks/${height}`, signal).catch(() => {})) height++;
  assert.equal(closed, 0);
});
