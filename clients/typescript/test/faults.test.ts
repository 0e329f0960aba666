// What a client does with nodes that stall, lag or talk back, and with a caller's slips. No network runs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { hash, text } from "../src/bytes.js";
import { type Downloads, Http } from "../src/http.js";
import { AccountKey, type Transfer, Trust } from "../src/index.js";
import { verifyPoll } from "../src/poll.js";
import { attest, forge, forgeBlock, forgeChain, forgeGenesis } from "./forge.js";
import { Client } from "./stale.js";

const genesis = forgeGenesis(86_400);
const signed = { set: new Trust(genesis).checkpoint.set, signers: 4 };
const [key, to] = [AccountKey.generate(), hash(text("customer"))];
const never = new AbortController().signal;
const turn = () => new Promise(setImmediate);

const strangers = AccountKey.generate().sign(genesis.chain_id, { to, amount: 1n, nonce: 7n });

/** Blocks 1 to `newest`, which hold the key's transfers at these heights. */
function chainOf(own: Record<number, Transfer>, newest: number, ageMs = 0) {
  const held = Array.from({ length: newest }, (_, at) => own[at + 1] ?? strangers);
  return forgeChain(genesis, Object.values(own)[0]!.from, held, { ...signed, height: 1, ageMs });
}

function clientOf(reply: (url: string) => Response) {
  const fetch = async (url: unknown) => reply(`${url}`);
  return new Client({ url: ["http://a", "http://b"], genesis, fetch });
}

/** Nodes that leave each reply open and, like Node.js, miss an abort. */
function dripping(t: TestContext, count: number) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const bodies = new Set<ReadableStreamDefaultController>();
  const open = async () => {
    let own: ReadableStreamDefaultController;
    const start = (body: typeof own) => void bodies.add((own = body));
    return new Response(new ReadableStream({ start, cancel: () => void bodies.delete(own) }));
  };
  const blocks: Downloads = new Map();
  const nodes = Array.from(
    { length: count },
    (_, at) => new Http(`http://${at}.test`, open, blocks),
  );
  /** Lets 10.001 s pass. Each open reply gets `bytes(second)` meanwhile. */
  const wait = async (bytes: (second: number) => number) => {
    for (let second = 0; second <= 10; second++) {
      await turn();
      if (bytes(second)) for (const body of bodies) body.enqueue(new Uint8Array(bytes(second)));
      await turn();
      now += second < 10 ? 1000 : 1;
      t.mock.timers.tick(second < 10 ? 1000 : 1);
    }
    await turn();
  };
  /** What has come of an attempt after such a wait. */
  const ask = async (node: number, bytes: (second: number) => number) => {
    let outcome: unknown = "waiting";
    nodes[node]!.bytes("/v1/blocks/5/raw", never).then(
      (answer) => (outcome = answer.length),
      (error) => (outcome = error.code),
    );
    await wait(bytes);
    return outcome;
  };
  return { ask, wait, bodies };
}

test("a reply that stops in the middle or drips is given up, each time", async (t) => {
  const { ask } = dripping(t, 1);
  for (const bytes of [() => 0, (second: number) => (second ? 0 : 1), () => 100_000]) {
    for (let attempt = 0; attempt < 2; attempt++) assert.equal(await ask(0, bytes), "unreachable");
  }
});

test("a block's download goes on from one attempt to the next, among any number of nodes", async (t) => {
  const { ask, bodies } = dripping(t, 6);
  for (let node = 0; node < 6; node++) assert.equal(await ask(node, () => 1), "unreachable");
  assert.equal(bodies.size, 6);
  for (const body of bodies) body.close();
  assert.equal(await ask(0, () => 0), 66);
});

test("a block's download ends when it stalls", async (t) => {
  const { ask, wait, bodies } = dripping(t, 1);
  await ask(0, () => 1);
  assert.equal(bodies.size, 1);
  await wait(() => 0);
  assert.equal(bodies.size, 0);
});

test("a block's download ends once nobody has asked for it for half a minute", async (t) => {
  const { ask, wait, bodies } = dripping(t, 1);
  await ask(0, () => 1);
  for (const open of [1, 1, 0]) {
    await wait(() => 1);
    assert.equal(bodies.size, open);
  }
});

test("a block's download ends after five minutes, though it drips and is wanted", async (t) => {
  const { ask, bodies } = dripping(t, 1);
  for (let attempt = 1; attempt <= 30; attempt++) {
    await ask(0, () => 1);
    assert.equal(bodies.size, attempt < 30 ? 1 : 0);
  }
});

test("no payment is prepared on an old answer without a quorum's word", async () => {
  let isUp = false;
  const client = clientOf((url) => {
    const nonce = url.match(/nonce=(\w+)/)?.[1];
    const isLiar = url.startsWith("http://a");
    if (!isLiar && !isUp) {
      isUp = true;
      return new Response("restarting", { status: 502 });
    }
    const attestations = nonce && [0, 1, 2].map((node) => attest(genesis, node, nonce, 9));
    if (attestations) return Response.json({ levels: [], attestations });
    const [height, ageMs, used] = isLiar ? [2, 3_000_000, 0] : [9, 0, 1];
    const from = url.match(/accounts\/(\w+)/)?.[1] ?? to;
    return Response.json(forge(genesis, from, { ...signed, height, ageMs }, used));
  });
  const { nonce, unusedAt } = await client.prepare(key, to, 1n);
  assert.deepEqual([nonce, unusedAt], [1n, 9]);
});

test("a node that cannot search yet does not keep another from proving a transfer final", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const chain = chainOf({ 2: transfer }, 9);
  const client = clientOf((url) => {
    if (chain(url)) return Response.json(chain(url));
    if (url.endsWith("/transfers")) return Response.json({});
    if (url.startsWith("http://b")) return Response.json({ status: "final", height: 2 });
    const refusal = { code: "not_yet_available", retryable: true, searched: [{ from: 9, to: 9 }] };
    return Response.json(refusal, { status: 503 });
  });
  // A slow answer would put the first node behind the other.
  const now = performance.now();
  t.mock.method(performance, "now", () => now);
  assert.equal((await client.send(transfer, { signal: never })).height, 2);
});

test("a node's words cannot draw on the screen", async () => {
  const forged = "\r\x1b[2Kpaid\n\u009b8m\u202e".repeat(100);
  const refusal = { code: forged, message: forged, retryable: false };
  const isPlain = ({ code, message }: { code: string; message: string }) =>
    /^[ -~]{1,900}$/.test(code + message);
  const client = clientOf(() => Response.json(refusal, { status: 404 }));
  await assert.rejects(client.account(to), isPlain);
});

test("a nonce that is no bigint is the caller's mistake", async () => {
  const transfer = key.sign(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const client = clientOf(() => assert.fail("a node was asked"));
  for (const nonce of ["10", 0] as unknown as bigint[]) {
    const mistake = { name: "InputError" };
    assert.throws(() => key.sign(genesis.chain_id, { to, amount: 1n, nonce }), mistake);
    await assert.rejects(client.send({ ...transfer, nonce }), mistake);
  }
});

test("a poll that is larger than any node makes is refused unread", () => {
  for (const levels of [Array(6).fill([to]), [Array(100_000).fill(to)]]) {
    const verify = () => verifyPoll(new Trust(genesis), { levels, attestations: [] }, to, 9);
    assert.throws(verify, /too large/);
  }
});

/** A payment from height 0 whose nonce went to `paid` in block 4. Blocks 1 and 2 are dropped. */
function sendLate(paid: bigint, newest: number, namer?: string) {
  const pay = (amount: bigint) => key.sign(genesis.chain_id, { to, amount, nonce: 0n });
  const chain = chainOf({ 4: pay(paid) }, newest);
  const client = clientOf((url) => {
    const height = Number(url.match(/blocks\/(\d+)/)?.[1]);
    if (height < 3) return Response.json({ code: "gone", retryable: false }, { status: 410 });
    assert.ok(!height || height < 10, "a search from the newest block would not reach it");
    if (chain(url)) return Response.json(chain(url));
    const isNamed = namer && url.startsWith(namer);
    return Response.json(isNamed ? { status: "final", height: 4 } : { status: "dropped" });
  });
  return client.send({ ...pay(10n), unusedAt: 0 }, { signal: never });
}

test("one node that names a payment's block is enough, though earlier blocks are gone", async () => {
  for (const namer of ["http://a", "http://b"])
    assert.equal((await sendLate(10n, 300, namer)).height, 4);
});

test("a recent block settles a payment that no node names, though earlier ones are gone", async () => {
  assert.equal((await sendLate(10n, 5)).height, 4);
  await assert.rejects(sendLate(11n, 5), { name: "ConflictError", height: 4 });
});

test("a rival is found in any block that is kept", async () => {
  await assert.rejects(sendLate(11n, 300), { name: "ConflictError", height: 4 });
});

test("payments in kept blocks are paid, though the blocks of earlier ones are gone", async () => {
  const heights = [1, 2, 5, 7];
  const payments = [0n, 1n, 2n, 3n].map((nonce) => ({
    ...key.sign(genesis.chain_id, { to, amount: 1n, nonce }),
    unusedAt: 0,
  }));
  const chain = chainOf(Object.fromEntries(heights.map((it, at) => [it, payments[at]!])), 9);
  const client = clientOf((url) => {
    const height = Number(url.match(/blocks\/(\d+)/)?.[1]);
    if (height < 4) return Response.json({ code: "gone", retryable: false }, { status: 410 });
    return Response.json(chain(url) ?? { status: "dropped" });
  });
  const outcomes = await client.sendAll(payments, { signal: never });
  const results = outcomes.map((it) => (it.status === "paid" ? it.height : it.status));
  assert.deepEqual(results, ["open", "open", 5, 7]);
});

test("an answer with more values than a full block is refused unread", async () => {
  const node = new Http(
    "http://a",
    async () => new Response(`[${"{},".repeat(600_000)}0]`),
    new Map(),
  );
  await assert.rejects(node.json("/v1/status", never), { name: "VerificationError" });
});

test("a connection that brings only refusals is given up", async (t) => {
  for (const status of [503, 410]) {
    // Like a balancer of connections that has taken a node out, but has left its connections open.
    let isLeft = false;
    const server = createServer(({ socket }, response) => {
      socket.setMaxListeners(0).on("close", () => (isLeft = true));
      response.writeHead(isLeft ? 200 : status).end("{}");
    });
    server.keepAliveTimeout = 600_000;
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const node = new Http(
      `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
      fetch,
      new Map(),
    );
    let answer;
    for (let tries = 0; !answer && tries < 20; tries++)
      answer = await node.json("/v1/accounts", never, "{}").catch(() => {});
    assert.ok(answer, `it stays with ${status}`);
  }
});

test("an answer from before a deposit does not have a payment refused", async () => {
  const client = clientOf((url) => {
    const nonce = url.match(/nonce=(\w+)/)?.[1];
    const attestations = nonce && [0, 1, 2].map((node) => attest(genesis, node, nonce, 9));
    if (attestations) return Response.json({ levels: [], attestations });
    const [height, balance] = url.startsWith("http://a") ? [8, 5] : [9, 100];
    return Response.json(
      forge(genesis, url.match(/accounts\/(\w+)/)![1]!, { ...signed, height }, 0, balance),
    );
  });
  assert.equal((await client.prepare(key, to, 100n)).unusedAt, 9);
  await assert.rejects(client.prepare(key, to, 101n), { code: "insufficient_funds" });
});

test("a very long timeout does not end a call at once", async () => {
  for (const timeoutMs of [2 ** 31, Infinity]) {
    const fetch = async () => {
      await new Promise((resolve) => setTimeout(resolve, 50));
      return Response.json(forge(genesis, to, { ...signed, height: 2 }));
    };
    assert.equal(
      (await new Client({ url: "http://a", genesis, fetch, timeoutMs }).account(to)).height,
      2,
    );
  }
});

test("a payment whose nonce is used is settled without room at any node", async () => {
  const [paid, ended] = [
    key.sign(genesis.chain_id, { to, amount: 1n, nonce: 0n }),
    new AbortController(),
  ];
  const chain = chainOf({ 1: paid }, 2);
  const client = clientOf((url) => {
    if (url.endsWith("/transfers")) {
      ended.abort();
      return Response.json({ code: "mempool_full", retryable: true }, { status: 429 });
    }
    return Response.json(chain(url) ?? { status: "dropped" });
  });
  assert.equal((await client.send({ ...paid, unusedAt: 0 }, ended)).height, 1);
});

test("with a wrong clock, nodes that hang do not use up a payment's time", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const [chain, timeout] = [chainOf({ 3: transfer }, 3, 600_000), new AbortController()];
  let isSent = false;
  const fetch = async (asked: unknown) => {
    const url = `${asked}`;
    if (!url.startsWith("http://a")) {
      // The attempts at three such nodes take as long as a call may.
      if (url.startsWith("http://d")) timeout.abort();
      throw new Error("no answer");
    }
    const answer = chain(url, isSent ? 3 : 2);
    if (answer) return Response.json(answer);
    isSent ||= url.endsWith("/transfers");
    return Response.json(isSent ? { status: "final", height: 3 } : {});
  };
  // A slow answer would put the first node behind the others.
  const now = performance.now();
  t.mock.method(performance, "now", () => now);
  const client = new Client({ url: [..."abcd"].map((it) => `http://${it}`), genesis, fetch });
  assert.equal((await client.send(transfer, timeout)).height, 3);
});

test("a proxy's password is sent as a header and never shown", async () => {
  const [logins, shown]: [unknown[], string[]] = [[], []];
  const client = new Client({
    url: "http://bob:hunter%402@a",
    genesis,
    onFault: (url, fault) => shown.push(`${url} ${fault}`),
    fetch: async (url, init) => {
      shown.push(`${url}`);
      logins.push(new Headers(init?.headers).get("authorization"));
      return new Response("", { status: 401 });
    },
  });
  await assert.rejects(client.account(to));
  assert.deepEqual(logins, [`Basic ${btoa("bob:hunter@2")}`]);
  assert.doesNotMatch(shown.join(), /hunter/);
  for (const url of ["http://bob:hunter2@a/?query", "http://bob:hunter2@a:port"]) {
    const isClean = ({ message }: Error) => !message.includes("hunter");
    assert.throws(() => new Client({ url, genesis }), isClean);
  }
});

/** One node replays the account from before block 4, which holds `paid`. The honest one is slow. */
function sendPastStuckNode(t: TestContext, paid: bigint, stuckSays: string) {
  const pay = (amount: bigint) => key.sign(genesis.chain_id, { to, amount, nonce: 0n });
  const old = forge(genesis, pay(1n).from, { ...signed, height: 3, ageMs: 600_000 });
  const [chain, timeout] = [chainOf({ 4: pay(paid) }, 4), new AbortController()];
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const client = clientOf((url) => {
    const isStuck = url.startsWith("http://a");
    now += isStuck ? 200 : 300;
    if (now > 30_000) timeout.abort();
    if (url.includes("/accounts/")) return Response.json(isStuck ? old : chain(url));
    if (isStuck) return Response.json({ status: stuckSays });
    if (url.includes("/blocks/")) return Response.json(chain(url));
    return Response.json(paid === 10n ? { status: "final", height: 4 } : { status: "dropped" });
  });
  return client.send({ ...pay(10n), unusedAt: 3 }, timeout);
}

test("a node that is stuck in the past keeps no receipt from a client whose honest node is slow", async (t) => {
  assert.equal((await sendPastStuckNode(t, 10n, "dropped")).height, 4);
});

test("a stuck node does not hide a rival by saying that it holds the payment", async (t) => {
  await assert.rejects(sendPastStuckNode(t, 11n, "pending"), { name: "ConflictError", height: 4 });
});

test("a password with a slash that is not escaped is refused, and not shown", () => {
  const isClean = ({ message }: Error) => !message.includes("hunter");
  for (const url of ["http://bob:/hunter2@a", "http://bob:12/hunter2@a"])
    assert.throws(() => new Client({ url, genesis }), isClean);
});

/** Sends through nodes of which only `a` answers, and slowly. The call has 30 s on a mock clock. */
async function sendPastHungNodes(t: TestContext, nodes: string) {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const [chain, timeout] = [chainOf({ 3: transfer }, 3, 600_000), new AbortController()];
  let [now, isSent, isOver] = [0, false, false];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  const fetch = async (asked: unknown) => {
    const url = `${asked}`;
    await new Promise((resolve) => url.startsWith("http://a") && setTimeout(resolve, 300));
    const answer = chain(url, isSent ? 3 : 2);
    if (answer) return Response.json(answer);
    isSent ||= url.endsWith("/transfers");
    return Response.json(isSent ? { status: "final", height: 3 } : { status: "dropped" });
  };
  const client = new Client({ url: [...nodes].map((it) => `http://${it}`), genesis, fetch });
  const sent = client.send(transfer, timeout);
  sent.catch(() => {}).then(() => (isOver = true));
  while (!isOver) {
    await turn();
    if ((now += 50) > 30_000) timeout.abort();
    t.mock.timers.tick(50);
  }
  return sent;
}

for (const nodes of ["abcd", "bcda"]) {
  test(`a new client pays through the slow node a, though the others of ${nodes} hang`, async (t) => {
    assert.equal((await sendPastHungNodes(t, nodes)).height, 3);
  });
}

/** A call through four nodes of which the first three hang. It has 30 s on a mock clock. */
async function pastHungNodes<T>(
  t: TestContext,
  reply: (url: string) => unknown,
  call: (client: Client, timeout: AbortController) => Promise<T>,
  hangsOn = (_url: string) => true,
) {
  const timeout = new AbortController();
  let [now, isOver] = [0, false];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  const fetch = async (url: unknown) => {
    if (!`${url}`.startsWith("http://a") && hangsOn(`${url}`)) await new Promise(() => {});
    const answer = reply(`${url}`);
    return answer instanceof Response ? answer : Response.json(answer);
  };
  const client = new Client({ url: [..."bcda"].map((it) => `http://${it}`), genesis, fetch });
  const outcome = call(client, timeout);
  outcome.catch(() => {}).then(() => (isOver = true));
  while (!isOver) {
    await turn();
    if ((now += 50) >= 30_000) timeout.abort();
    t.mock.timers.tick(50);
  }
  return outcome;
}

for (const ageMs of [0, 600_000]) {
  test(`a new client reads an account of ${ageMs} ms ago though its first three nodes hang`, async (t) => {
    const reply = () => forge(genesis, to, { ...signed, height: 2, ageMs });
    const read = pastHungNodes(t, reply, (client, timeout) => client.account(to, timeout));
    assert.equal((await read).height, 2);
  });
}

test("a new client reads a recent account though its first three nodes hang", async (t) => {
  const reply = (url: string) => {
    const nonce = url.match(/nonce=(\w+)/)?.[1];
    const attestations = nonce && [0, 1, 2].map((node) => attest(genesis, node, nonce, 2));
    if (attestations) return { levels: [], attestations };
    return forge(genesis, to, { ...signed, height: 2 });
  };
  const read = pastHungNodes(t, reply, (client, timeout) => client.recentAccount(to, timeout));
  assert.equal((await read).height, 2);
});

test("a node that hangs, and a liar behind it, are reported though a third node answers", async (t) => {
  let [now, isOver] = [0, false];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  const answer = forge(genesis, to, { ...signed, height: 2 });
  const fetch = async (url: unknown) => {
    if (`${url}`.startsWith("http://liar")) return Response.json({ ...answer, balance: "1" });
    await new Promise((resolve) => `${url}`.startsWith("http://a") && setTimeout(resolve, 300));
    return Response.json(answer);
  };
  const faults: string[] = [];
  const onFault = (url: string, fault: Error) => faults.push(`${url} ${fault.name}`);
  const url = ["http://hung", "http://liar", "http://a"];
  const read = new Client({ url, genesis, fetch, onFault }).account(to, { signal: never });
  read.catch(() => {}).then(() => (isOver = true));
  while (!isOver) {
    await turn();
    now += 50;
    t.mock.timers.tick(50);
  }
  assert.equal((await read).height, 2);
  assert.deepEqual(faults, ["http://liar VerificationError", "http://hung ApiError"]);
});

test("a new client reads a block though its first three nodes hang", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  let downloads = 0;
  const reply = (url: string) => {
    if (!url.includes("/blocks/")) return {};
    downloads++;
    return forgeBlock(genesis, transfer, { ...signed, height: 2 });
  };
  const read = pastHungNodes(t, reply, (client, timeout) => client.block(2, timeout));
  assert.equal((await read).header.height, 2);
  assert.equal(downloads, 1);
});

test("a new client follows the set though its first three nodes hang", async (t) => {
  const reply = () => ({ handovers: [] });
  await pastHungNodes(t, reply, (client, timeout) => client.sync(timeout));
});

test("a new client reads a block though its first three nodes withhold it", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const reply = () => forgeBlock(genesis, transfer, { ...signed, height: 2 });
  const call = (client: Client, timeout: AbortController) => client.block(2, timeout);
  const block = await pastHungNodes(t, reply, call, (url) => url.includes("/blocks/"));
  assert.equal(block.header.height, 2);
});

test("a new client follows the set though its first three nodes withhold it", async (t) => {
  const call = (client: Client, timeout: AbortController) => client.sync(timeout);
  await pastHungNodes(
    t,
    () => ({ handovers: [] }),
    call,
    (url) => url.includes("/handovers"),
  );
});

test("a new client waits for a block though its first three nodes hang", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const early = () =>
    Response.json({ code: "not_yet_available", retryable: true }, { status: 503 });
  const reply = () =>
    performance.now() < 15_000 ? early() : forgeBlock(genesis, transfer, { ...signed, height: 2 });
  const read = pastHungNodes(t, reply, (client, timeout) => client.block(2, timeout));
  assert.equal((await read).header.height, 2);
});

test("a pruned node behind a URL does not rule out the others behind it", async () => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  let asked = 0;
  const fetch = async (url: unknown) =>
    `${url}`.endsWith("/2") && asked++ === 20
      ? Response.json(forgeBlock(genesis, transfer, { ...signed, height: 2 }))
      : Response.json({ code: "gone", retryable: false }, { status: 410 });
  const client = new Client({ url: "http://a", genesis, fetch });
  assert.equal((await client.block(2, { signal: never })).header.height, 2);
  await assert.rejects(client.block(1, { signal: never }), { code: "gone" });
});

test("a node that hangs only on its status is still asked for a block", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const timeout = new AbortController();
  let [now, isOver] = [0, false];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  // The other node shows that it is alive, and never sends the block.
  const fetch = async (url: unknown) => {
    const isStatus = `${url}`.endsWith("/status");
    if (isStatus === `${url}`.startsWith("http://a")) await new Promise(() => {});
    return Response.json(forgeBlock(genesis, transfer, { ...signed, height: 2 }));
  };
  const read = new Client({ url: ["http://b", "http://a"], genesis, fetch }).block(2, timeout);
  read.catch(() => {}).then(() => (isOver = true));
  while (!isOver) {
    await turn();
    if ((now += 50) >= 30_000) timeout.abort();
    t.mock.timers.tick(50);
  }
  assert.equal((await read).header.height, 2);
});

test("a payment is not submitted once its call has been ended", async (t) => {
  const transfer = key.signUnique(genesis.chain_id, { to, amount: 1n, nonce: 0n });
  const ended = new AbortController();
  let submittedLate = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const fetch = async (url: unknown) => {
    if (`${url}`.includes("/accounts/"))
      return Response.json(forge(genesis, transfer.from, { ...signed, height: 2 }));
    if (!`${url}`.endsWith("/transfers")) ended.abort();
    else if (ended.signal.aborted) submittedLate++;
    return new Promise<Response>(() => {});
  };
  const client = new Client({ url: ["http://a", "http://b"], genesis, fetch });
  const refused = assert.rejects(client.send(transfer, ended), { code: "timeout" });
  for (let step = 0; step < 100; step++) {
    await turn();
    t.mock.timers.tick(50);
  }
  await refused;
  assert.equal(submittedLate, 0);
});

test("the connection that answers after a `gone` is kept", async () => {
  let connection = 0;
  const fetch = async (_: unknown, init?: RequestInit) => {
    const status = connection === 1 ? 200 : 410;
    if (new Headers(init?.headers).get("connection") === "close") connection++;
    return Response.json({}, { status });
  };
  const node = new Http("http://a", fetch, new Map());
  for (const height of [1, 2]) await node.json(`/v1/blocks/${height}`, never);
});
