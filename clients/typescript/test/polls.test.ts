// The poll rule, and payments and watches on a chain that goes on or continues another. No network runs.

import assert from "node:assert/strict";
import { mock } from "node:test";
import { hash, text } from "../src/bytes.js";
import { decodeHeader } from "../src/header.js";
import { sleep } from "../src/http.js";
import { AccountKey, type BlockAnswer, Client, type ClientOptions, Trust } from "../src/index.js";
import type { Genesis, Resume, Transfer } from "../src/index.js";
import { timed } from "./clock.js";
import { attest, forgeChain, forgeGenesis, rawOf } from "./forge.js";

const first = forgeGenesis(86_400);
const end = { chain_id: first.chain_id, height: 2, digest: hash(text("its block 2")) };
const second = forgeGenesis(86_400, hash(), [end]);
const key = AccountKey.generate();
const pay = (by: AccountKey) => by.sign(first.chain_id, { to: hash(), amount: 10n, nonce: 0n });
const [own, strangers] = [pay(key), pay(AccountKey.generate())];
const unpolled = { name: "ApiError", code: "unpolled" };

type Node = (url: string) => Promise<Response>;

function refusal(searched?: object[]): Response {
  return Response.json({ code: "not_yet_available", searched }, { status: 503 });
}

/** Its chain has `transfer` at `height`, and ends at `newest`. */
function node(transfer: Transfer, height: number, newest: number, genesis = first): Node {
  const held = Array.from({ length: newest }, (_, at) =>
    at + 1 === height ? transfer : strangers,
  );
  const start = { set: new Trust(genesis).checkpoint.set, signers: 3, height: 1 };
  const chain = forgeChain(genesis, own.from, held, start);
  return async (url) => {
    const nonce = url.match(/nonce=(\w+)/)?.[1];
    const attestations = nonce && [0, 1, 2].map((it) => attest(genesis, it, nonce, newest));
    if (attestations) return Response.json({ levels: [], attestations });
    const asked = Number(url.match(/(?:blocks\/|min_height=)(\d+)/)?.[1]);
    if (asked > newest) return refusal();
    if (url.includes("/raw"))
      return new Response(rawOf(chain(url) as BlockAnswer, held[asked - 1]!).slice());
    if (url.includes("/handovers")) return Response.json({ handovers: [] });
    if (url.endsWith("/accounts")) {
      const answer = chain(`${url}/`);
      return Response.json({ ...answer, accounts: [answer] });
    }
    return Response.json(chain(url) ?? { status: height > newest ? "dropped" : "final", height });
  };
}

/** It has all that its chain has certified, but no validator signs for that any more. */
function ended(alive: Node): Node {
  return async (url) => (url.includes("/poll") ? refusal() : alive(url));
}

/** Also gives the number of polls that were asked for. */
function counted(alive: Node): [Node, () => number] {
  let polls = 0;
  return [(url) => ((polls += Number(url.includes("/poll"))), alive(url)), () => polls];
}

function clientOf(nodes: Node[], options: Partial<ClientOptions> = {}) {
  const url = nodes.map((_, at) => `http://${at}.test`);
  const fetch = (to: unknown) => nodes[url.findIndex((it) => `${to}`.startsWith(it))]!(`${to}`);
  return new Client({ url, genesis: first, fetch, ...options });
}

async function watched(client: Client, height: number, resume: Resume = {}) {
  const watch = client.watch([own.from], height, {
    ...resume,
    signal: AbortSignal.timeout(30_000),
  });
  return (await watch[Symbol.asyncIterator]().next()).value;
}

const calls = Object.entries({
  block: (client: Client) => client.block(2),
  deposit: (client: Client) => watched(client, 2),
  receipt: (client: Client) => client.send({ ...own, unusedAt: 1 }),
  "account at a height": (client: Client) => client.accounts([own.from], { height: 3 }),
});

for (const [what, call] of calls) {
  timed(`a chain that has ended gives no ${what}, unless stale answers are accepted`, async () => {
    const missed = ended(node(own, 2, 3));
    await assert.rejects(call(clientOf([missed])), unpolled);
    await call(clientOf([missed], { acceptStale: true }));
  });

  timed(`a ${what} is given though three of four nodes hang on its poll`, () => {
    const good = node(own, 2, 3);
    const hung: Node = (url) => (url.includes("/poll") ? new Promise(() => {}) : good(url));
    return call(clientOf([hung, hung, hung, good]));
  });
}

timed("a rival in a block of a chain that has ended leaves a payment open", async () => {
  const rival = key.sign(first.chain_id, { to: hash(), amount: 11n, nonce: 0n });
  const sent = clientOf([ended(node(rival, 2, 3))]).send({ ...own, unusedAt: 1 });
  await assert.rejects(sent, { ...unpolled, mayBePaid: true });
});

timed("neither an old poll nor one of the chain that continues counts", async () => {
  const [good, next] = [node(own, 2, 3), node(strangers, 1, 3, second)];
  for (const poll of [() => good(`/v1/poll?nonce=${hash()}`), next]) {
    const liar: Node = (url) => (url.includes("/poll") ? poll : good)(url);
    await assert.rejects(clientOf([liar]).block(2), { name: "VerificationError" });
  }
});

timed(
  "calls share a poll for a minute, also by a clock that counts the machine's sleep",
  async () => {
    const [good, polls] = counted(node(own, 2, 3));
    const client = clientOf([good]);
    await Promise.all([1, 2, 3].map((height) => client.block(height)));
    await sleep(50_000);
    await client.block(2);
    assert.equal(polls(), 1);
    await sleep(10_000);
    await client.block(2);
    assert.equal(polls(), 2);
    const woken = Date.now() + 60_000;
    mock.method(Date, "now", () => woken);
    await client.block(2).finally(() => mock.restoreAll());
    assert.equal(polls(), 3);
  },
);

timed("a new payment waits for no poll, unless it was signed over a minute ago", async () => {
  for (const [waitMs, due] of [
    [0, 0],
    [60_000, 1],
  ] as const) {
    let now = node(own, 9, 1);
    const [only, polls] = counted((url) => now(url));
    const client = clientOf([only]);
    const payment = await client.prepare(key, hash(), 10n);
    now = node(payment, 2, 2);
    await sleep(waitMs);
    assert.deepEqual([(await client.send(payment)).height, polls()], [2, due]);
  }
});

timed("a watch on a chain that continues another takes no height of that one", async () => {
  const good = node(strangers, 1, 3, second);
  const clientOn = (genesis: Genesis) => clientOf([good], { genesis });
  const { header } = (await (await good("/v1/blocks/2")).json()) as BlockAnswer;
  for (const [height, resume] of [
    [1, {}],
    [1, { after: end.digest }],
    [3, { after: decodeHeader(header).digest }],
    [3, { chain: second.chain_id }],
  ] as const)
    assert.equal((await watched(clientOn(second), height, resume)).height, height);
  for (const [height, resume] of [
    [3, {}],
    [3, { after: end.digest }],
    [3, { chain: first.chain_id }],
    [2, { after: hash(text("its block 1")) }],
    [1_000_001, { after: hash(text("its block 1000000")) }],
  ] as const)
    await assert.rejects(watched(clientOn(second), height, resume), { code: "bad_resume" });
});

timed("a block is read though the request after each lookup goes to a node that lags", async () => {
  const [lagging, good] = [node(strangers, 1, 1), node(own, 3, 3)];
  let last = "";
  const pool: Node = (url) => {
    const lags = last.includes("/transfers/") && url.includes("/blocks/");
    last = url;
    return (lags ? lagging : good)(url);
  };
  assert.equal((await clientOf([pool]).send({ ...own, unusedAt: 1 })).height, 3);
});

timed("a payment reaches the one good node of a balancer that takes turns", async () => {
  let [asked, paidAt] = [0, Infinity];
  const pool: Node = async (url) => {
    const [isGood, isPost] = [asked++ % 4 === 0, url.endsWith("/transfers")];
    if (!isGood)
      return isPost ? Response.json({}) : refusal(url.includes("/transfers/") ? [] : undefined);
    const newest = 2 + Math.floor(performance.now() / 1000);
    if (isPost) paidAt = Math.min(paidAt, newest + 1);
    return node(own, paidAt, newest)(url);
  };
  assert.equal((await clientOf([pool]).send({ ...own, unusedAt: 1 })).height, paidAt);
  assert.ok(performance.now() < 30_000);
});

/** Its chain gains a block each second. It calls the payment pending, and block `paidAt()` has it. */
function growing(paidAt: () => number, onPost: () => void): Node {
  return async (url) => {
    const newest = 2 + Math.floor(performance.now() / 1000);
    if (url.endsWith("/transfers")) onPost();
    if (url.includes("/transfers") && newest < paidAt())
      return Response.json({ status: "pending" });
    return node(own, paidAt(), newest)(url);
  };
}

// With several URLs, the next gets it after 4, 8 and 16 blocks, since the node may be lying.
for (const [urls, expected] of [
  [1, 1],
  [3, 4],
] as const)
  timed(
    `a payment that is held for twenty blocks has ${expected} posts to ${urls} URLs`,
    async () => {
      let posts = 0;
      const holder = growing(
        () => 22,
        () => posts++,
      );
      const other: Node = (url) => (url.includes("/transfers/") ? node(own, 9, 1) : holder)(url);
      const client = clientOf([holder, other, other].slice(0, urls));
      const { height } = await client.send({ ...own, unusedAt: 1 });
      assert.deepEqual([height, posts], [22, expected]);
    },
  );

timed("a node that swallows a payment does not get it first again", async () => {
  let paidAt = Infinity;
  const good = growing(
    () => paidAt,
    () => (paidAt = 4 + Math.floor(performance.now() / 1000)),
  );
  const liar: Node = async (url) =>
    url.includes("/transfers") ? Response.json({ status: "pending" }) : good(url);
  // The good node is so slow that nothing else would put it first.
  const client = clientOf([liar, (url) => sleep(400).then(() => good(url))]);
  const send = () => client.send({ ...own, unusedAt: 1 }, { signal: AbortSignal.timeout(8000) });
  assert.equal((await send().catch(send)).height, paidAt);
});

timed(
  "a payment of the chain that this one continues is refused, with the way to decide it",
  async () => {
    const client = clientOf([() => assert.fail("a node was asked")], { genesis: second });
    const message = /continues from height 2, and may be paid there.*nonce of at most 0/;
    const refusal = { name: "InputError", code: "earlier_chain", mayBePaid: true, message };
    await assert.rejects(client.send({ ...own, unusedAt: 1 }), refusal);
    await assert.rejects(client.sendAll(Array(16).fill(own)), refusal);
    await assert.rejects(client.send({ ...own, amount: 9n }), { code: "bad_signature" });

    // A node of a chain that has ended is out of touch, and gives an account only on request.
    const old = ended(node(own, 2, 3));
    const archive: Node = async (url) =>
      url.includes("/accounts/") && !url.includes("stale=true")
        ? new Response("", { status: 503 })
        : old(url);
    const judge = clientOf([archive], { acceptStale: true });
    assert.equal((await judge.account(own.from, { minHeight: 2 })).nonce, 1n);
    assert.equal((await judge.send({ ...own, unusedAt: 1 })).height, 2);
  },
);

timed("each request has the client's time, in a form that needs no preflight", async () => {
  const [began, heard] = [Date.now(), [] as unknown[]];
  const fetch = (url: unknown, init?: RequestInit) => {
    heard.push(init?.headers);
    return node(own, 2, 3)(`${url}`);
  };
  await clientOf([], { url: "http://a", fetch }).account(own.from);
  const form = /^{"accept":"\*\/\*;kestrel-time=(\d+);kestrel-clock=\w{16}"}$/;
  assert.ok(Number(JSON.stringify(heard[0]).match(form)?.[1]) >= began);
});
