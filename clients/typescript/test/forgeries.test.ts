// What a client does with a node that has retired keys, old answers or oversized ones. No network runs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ancestors, PAGE } from "../src/ancestors.js";
import { fromHex, hash, join, list, text, toHex, uint } from "../src/bytes.js";
import { ApiError } from "../src/errors.js";
import { decodeHeader } from "../src/header.js";
import { AccountKey, encodeTransfer, isAnyones, Trust } from "../src/index.js";
import {
  type BlockAnswer,
  Client as PollingClient,
  verifyAccount,
  verifyBlock,
} from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { lookUp } from "../src/trie.js";
import { encodeGovernance } from "../src/validators.js";
import { attest, certify, forge, forgeBlock, forgeChain, forgeGenesis, rawOf } from "./forge.js";
import { Client } from "./stale.js";

const DAY_MS = 86_400_000;
const genesis = forgeGenesis(DAY_MS / 1000);
const founders = new Trust(genesis).checkpoint.set;
const customer = hash(text("customer"));
const gift = { from: hash(), to: customer, amount: 10n, nonce: 0n, signature: "00".repeat(64) };

/** The founders' last block is at height 3. It replaces the governors. */
const change = join(new Uint8Array(40), uint(1, 4), encodeGovernance(genesis.governance), list([]));
const byFounders = { set: founders, signers: 4 };
const handover = certify(genesis, { ...byFounders, height: 3, changes: list([change]) });

/** A client that has seen the founders retire, and whose node otherwise answers with `reply`. */
async function clientOf(reply: (url: string) => unknown, url = ["http://a"]) {
  const fetch = async (to: unknown) => {
    const epoch = `${to}`.match(/from_epoch=(\d+)/)?.[1];
    const answer = epoch ? { handovers: epoch === "0" ? [handover] : [] } : reply(`${to}`);
    return answer instanceof Uint8Array ? new Response(answer.slice()) : Response.json(answer);
  };
  const client = new Client({ url, genesis, fetch });
  await client.sync();
  return client;
}

/** The founders sign a header of their own time, whose parent is the made-up `header`. */
function splice(header: string) {
  return certify(genesis, { ...byFounders, height: 2, parent: decodeHeader(header).digest });
}

const successors = new Trust(genesis);
successors.advance(handover);
const bySuccessors = { set: successors.checkpoint.set, signers: 4 };

const raw = (block: BlockAnswer) => rawOf(block, gift);

/** The blocks and headers of a chain that leads from `second`, at height 2, to the successors. */
function chainFrom(second: BlockAnswer) {
  const digest = (it: { header: string }) => decodeHeader(it.header).digest;
  const third = certify(genesis, { ...byFounders, height: 3, parent: digest(second) });
  const fourth = { ...bySuccessors, height: 4, parent: digest(third) };
  const block = forgeBlock(genesis, gift, fourth);
  const reply = (url: string, top = block.header) => {
    if (url.includes("/headers/"))
      return { headers: [top, third.header, second.header].slice(url.includes("/3?") ? 1 : 0) };
    if (url.includes("/blocks/4")) return raw(block);
    if (url.includes("/blocks/")) return url.includes("/raw") ? raw(second) : second;
  };
  return { fourth, reply };
}

const broken = { name: "VerificationError", message: /not a chain/ };

test("a retired set cannot vouch for a later balance through a header of its own time", async () => {
  const answer = forge(genesis, customer, { ...byFounders, height: 1_000_000 });
  const { header, certificate } = splice(answer.proof.headers[0]!);
  answer.proof = { ...answer.proof, headers: [...answer.proof.headers, header], certificate };
  await assert.rejects((await clientOf(() => answer)).account(customer), broken);
});

test("a retired set cannot vouch for a later deposit", async () => {
  const madeUp = forgeBlock(genesis, gift, { ...byFounders, height: 9 }).header;
  const { header, certificate } = splice(madeUp);
  const proof = join(list([madeUp, header].map((it) => fromHex(it))), fromHex(certificate));
  const client = await clientOf(() => join(proof, fromHex(madeUp), list([encodeTransfer(gift)])));
  await assert.rejects(client.watch([customer], 9)[Symbol.asyncIterator]().next(), broken);
});

test("a client learns a change of the set from the block that has it", async () => {
  // The change is in the epoch's last block, or in the one before. No node gives the handover.
  for (const [height, acceptStale] of [
    [3, false],
    [3, true],
    [2, true],
  ] as const) {
    const shown = forgeBlock(genesis, gift, { ...byFounders, height, changes: list([change]) });
    const parent = decodeHeader(shown.header).digest;
    const forged = forgeBlock(genesis, gift, { ...byFounders, height: 4, parent });
    const fetch = async (to: unknown) => {
      if (!`${to}`.includes("/blocks/")) return Response.json({ handovers: [] });
      const block = `${to}`.includes("/blocks/4") ? forged : shown;
      return `${to}`.includes("/raw") ? new Response(raw(block).slice()) : Response.json(block);
    };
    const client = new PollingClient({ url: "http://a", genesis, fetch, acceptStale });
    const retired = { name: /VerificationError|UnknownSetError/ };
    // A set's last block needs a link to the next set, unless the chain may have halted on it.
    await (acceptStale ? client.block(height) : assert.rejects(client.block(height), retired));
    await assert.rejects(client.block(4), retired);
    assert.equal(client.checkpoint.set.first_epoch, Number(height === 3));
  }
});

test("a list is read again if the signers of its first part turn out to have retired", async () => {
  const other = hash(text("other"));
  let asked = 0;
  const fetch = async (to: unknown) => {
    const epoch = `${to}`.match(/from_epoch=(\d+)/)?.[1];
    if (epoch) return Response.json({ handovers: epoch === "0" ? [handover] : [] });
    const [signers, balance] = asked++ === 0 ? [byFounders, 99] : [bySuccessors, 5];
    const answer = forge(genesis, customer, { ...signers, height: 9 }, 0, balance);
    const absent = { exists: false, balance: "0", nonce: "0" };
    return Response.json(`${to}`.includes(customer) ? answer : { ...answer, accounts: [absent] });
  };
  const read = await new Client({ url: "http://a", genesis, fetch }).accounts([customer, other]);
  assert.equal(read[0]!.balance, 5n);
});

test("a set that retired a trusting period ago cannot vouch for its own block", async (t) => {
  const own = forgeBlock(genesis, gift, { ...byFounders, height: 2 });
  const trust = new Trust(genesis);
  trust.advance(handover);
  const { set } = trust.checkpoint;
  const { reply } = chainFrom(own);
  const current = () => forge(genesis, customer, { set, signers: 4, height: 9 });
  const client = await clientOf((url) => reply(url) ?? current());
  await client.block(2);

  // The newest set is seen in office all along.
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  for (let step = 0; step < 3; step++) {
    now += DAY_MS / 2;
    verifyAccount(trust, customer, current());
    await client.account(customer);
  }
  await assert.rejects(client.block(2), { name: "InputError", code: "expired" });
  assert.throws(() => verifyBlock(trust, 2, own), /retired longer ago/);
});

test("the bare checks believe no set that is known to have retired", () => {
  const own = forgeBlock(genesis, gift, { ...byFounders, height: 2 });
  const account = forge(genesis, customer, { ...byFounders, height: 2 });
  const trust = new Trust(genesis);
  verifyBlock(trust, 2, own);
  verifyAccount(trust, customer, account);
  trust.advance(handover);
  assert.throws(() => verifyBlock(trust, 2, own), /has retired/);
  assert.throws(() => verifyAccount(trust, customer, account), /has retired/);
});

test("neither a waiver nor a date far ahead puts off the expiry of a checkpoint", (t) => {
  const { checkpoint } = new Trust(genesis);
  const later = Date.now() + 30 * DAY_MS;
  const ahead = new Trust(genesis, { ...checkpoint, in_office_ms: later });
  assert.throws(() => ahead.checkAge(), /s ahead/);

  t.mock.method(Date, "now", () => later);
  const client = new Client({ url: "http://node", genesis, acceptExpired: true });
  assert.deepEqual(client.checkpoint, checkpoint);
  const setless = { ...checkpoint, set: undefined as never, in_office_ms: later };
  assert.throws(() => new Trust(genesis, setless), /no validator set/);
});

test("a retired set's block gives no deposit or receipt unless headers link it to the newest set", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const at2 = (it = gift, ageMs = 0) =>
    forgeBlock(genesis, it, { ...byFounders, height: 2, ageMs });
  const [real, forged, receipt] = [chainFrom(at2()), chainFrom(at2(gift, 9000)), at2(payment)];
  const deposit = (client: Client) => client.watch([customer], 2)[Symbol.asyncIterator]().next();
  assert.equal((await deposit(await clientOf((url) => real.reply(url)))).value.height, 2);

  const unlinked = { name: "VerificationError", message: /no headers link/ };
  for (const lies of [/blocks\/2/, /blocks\/2|headers/]) {
    const client = await clientOf((url) => (lies.test(url) ? forged : real).reply(url));
    await assert.rejects(deposit(client), unlinked);
    await assert.rejects(client.block(2), unlinked);
  }
  const sender = forge(genesis, payment.from, real.fourth, 1);
  const payer = await clientOf((url) => {
    if (url.includes("/accounts/")) return sender;
    if (url.endsWith("/blocks/2")) return receipt;
    return real.reply(url, sender.proof.headers[0]) ?? { status: "final", height: 2 };
  });
  await assert.rejects(payer.send({ ...payment, unusedAt: 1 }), unlinked);
});

test("a payment from before the checkpoint is settled by the block that headers link to that", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const at2 = (it = gift) => forgeBlock(genesis, it, { ...byFounders, height: 2 });
  const receipt = at2(payment);
  const settle = (truth: BlockAnswer, fate: object) => {
    const { fourth, reply } = chainFrom(truth);
    const sender = forge(genesis, payment.from, fourth, 1);
    const fetch = async (url: unknown) => {
      if (`${url}`.includes("/accounts/")) return Response.json(sender);
      if (`${url}`.endsWith("/blocks/2")) return Response.json(receipt);
      return Response.json(reply(`${url}`, sender.proof.headers[0]) ?? fate);
    };
    const { checkpoint } = successors;
    return new Client({ url: "http://a", genesis, checkpoint, fetch }).send({
      ...payment,
      unusedAt: 1,
    });
  };
  for (const fate of [{ status: "final", height: 2 }, { status: "dropped" }]) {
    assert.equal((await settle(receipt, fate)).height, 2);
    await assert.rejects(settle(at2(), fate), { name: "VerificationError" });
  }
});

test("reading old blocks upwards takes each page of headers at most twice", () => {
  const headers = [certify(genesis, { ...byFounders, height: 0 }).header];
  const named = (height: number) => decodeHeader(headers[height]!);
  for (let height = 1; height <= 3000; height++) {
    headers.push(toHex(uint(8, height)) + named(height - 1).digest + headers[0]!.slice(80));
  }
  const ancestors = new Ancestors(3000);
  ancestors.startAt(named(3000));
  for (let [height, pages] = [7, 0]; height < 3000; height++) {
    for (let top; (top = ancestors.nearest(height)!).digest !== named(height).digest;) {
      const bottom = Math.max(height, top.height - (top.height % PAGE));
      ancestors.descend(top, height, headers.slice(bottom, top.height + 1).reverse());
      assert.ok(++pages <= 6);
    }
  }
});

test("a retired set cannot vouch for a balance that was asked for before the client heard that it had retired", async () => {
  let [hasHeard, asked] = [false, 0];
  const fetch = async (url: unknown) => {
    if (`${url}`.includes("/handovers"))
      return Response.json({ handovers: `${url}`.endsWith("=0") ? [handover] : [] });
    if (!hasHeard) await client.sync();
    hasHeard = true;
    const signers = asked++ ? { set: client.checkpoint.set, signers: 4 } : byFounders;
    return Response.json(forge(genesis, customer, { ...signers, height: asked > 1 ? 9 : 2 }));
  };
  const client: Client = new Client({ url: "http://a", genesis, fetch });
  assert.equal((await client.account(customer)).height, 9);
});

test("a retired set cannot vouch for a balance kept while a newer one was sought", async () => {
  let asked = 0;
  const fetch = async (url: unknown) => {
    if (`${url}`.includes("/handovers"))
      return Response.json({ handovers: `${url}`.endsWith("=0") ? [handover] : [] });
    if (`${url}`.startsWith("http://liar"))
      return Response.json(forge(genesis, customer, { ...byFounders, height: 2, ageMs: 60_000 }));
    await client.sync();
    if (asked++ === 0) return new Response("", { status: 503 });
    const now = { set: client.checkpoint.set, signers: 4, height: 9 };
    return Response.json(forge(genesis, customer, now));
  };
  const client: Client = new Client({ url: ["http://liar", "http://b"], genesis, fetch });
  assert.equal((await client.account(customer)).height, 9);
});

/** A client that has not heard of the handover, and whose nodes otherwise answer with `reply`. */
function unaware(reply: (url: string) => unknown, url = ["http://a"]) {
  const fetch = async (to: unknown) => {
    if (`${to}`.includes("/handovers"))
      return Response.json({ handovers: `${to}`.endsWith("=0") ? [handover] : [] });
    const answer = await reply(`${to}`);
    return answer instanceof Response ? answer : Response.json(answer);
  };
  return new Client({ url, genesis, fetch });
}

test("a retired set cannot vouch for a kept balance at a height of the next set", async () => {
  const client: Client = unaware(
    async (url) => {
      if (url.startsWith("http://liar"))
        return forge(genesis, customer, { ...byFounders, height: 90, ageMs: 60_000 });
      await client.sync();
      return Response.json({ code: "internal", retryable: false }, { status: 500 });
    },
    ["http://liar", "http://b"],
  );
  await assert.rejects(client.account(customer));
});

test("a height that retired keys made up holds back no answer once their handover is known", async () => {
  for (const isBlock of [false, true]) {
    let block = { ...byFounders, height: 90 };
    const client = unaware((url) =>
      url.includes("/blocks/") ? forgeBlock(genesis, gift, block) : forge(genesis, customer, block),
    );
    await (isBlock ? client.block(90) : client.account(customer));
    await client.sync();
    block = { ...bySuccessors, height: 9 };
    assert.equal((await client.account(customer)).height, 9);
  }
});

test("a height that retired keys made up hides no payment in a lower block", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const chain = forgeChain(genesis, payment.from, [payment], { ...bySuccessors, height: 9 });
  let asked = 0;
  const client: Client = unaware(async (url) => {
    if (url.includes("/accounts/") && asked++ === 0)
      return forge(genesis, payment.from, { ...byFounders, height: 90 });
    await client.sync();
    return chain(url) ?? { status: "final", height: 9 };
  });
  assert.equal((await client.send({ ...payment, unusedAt: 1 })).height, 9);
});

test("a receipt that came during a search is not used once its signers are known to have retired", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const turn = () => new Promise(setImmediate);
  let [asked, searchBegins] = [0, () => {}];
  const searching = new Promise<void>((resolve) => (searchBegins = resolve));
  const client: Client = unaware(async (url) => {
    const forged = { ...byFounders, height: 6 };
    if (url.includes("/accounts/")) return forge(genesis, payment.from, forged, 1);
    if (url.endsWith("/blocks/6")) return forgeBlock(genesis, payment, forged);
    if (url.includes("/blocks/")) {
      searchBegins();
      for (let step = 0; step < 50; step++) await turn();
      await client.sync();
      return Response.json({ code: "gone", retryable: false }, { status: 410 });
    }
    if (!url.includes("/transfers/") || asked++ === 0) return { status: "dropped" };
    await searching;
    return { status: "final", height: 6 };
  });
  await assert.rejects(client.send({ ...payment, unusedAt: 4 }), { message: /retired set/ });
});

test("nothing that was read before a poll is given if that poll shows that its signers have retired", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const forged = { ...byFounders, height: 6 };
  const [block, sender] = [
    forgeBlock(genesis, payment, forged),
    forge(genesis, payment.from, forged, 1),
  ];
  const calls = [
    (client: Client) => client.send({ ...payment, unusedAt: 4 }),
    (client: Client) => client.block(6),
    (client: Client) => client.watch([customer], 6)[Symbol.asyncIterator]().next(),
    (client: Client) => client.accounts([payment.from], { height: 6 }),
  ];
  for (const call of calls) {
    const fetch = async (to: unknown) => {
      const [url, nonce] = [`${to}`, `${to}`.match(/nonce=(\w+)/)?.[1]];
      if (url.includes("/handovers"))
        return Response.json({ handovers: url.endsWith("=0") ? [handover] : [] });
      if (url.includes("/raw")) return new Response(rawOf(block, payment).slice());
      if (url.includes("/blocks/")) return Response.json(block);
      if (url.includes("/accounts")) return Response.json({ ...sender, accounts: [sender] });
      if (!nonce) return Response.json({ status: "final", height: 6 });
      await client.sync();
      const attestations = [0, 1, 2].map((node) => attest(genesis, node, nonce, 6));
      return Response.json({ levels: [], attestations });
    };
    const client: Client = new PollingClient({ url: "http://a", genesis, fetch });
    await assert.rejects(call(client), { message: /retired set/ });
  }
});

test("a time that retired keys made up does not keep them trusted", (t) => {
  const trust = new Trust(genesis);
  const ahead = { ...byFounders, height: 90, ageMs: -1000 * DAY_MS };
  verifyAccount(trust, customer, forge(genesis, customer, ahead));
  trust.advance(handover);
  const later = Date.now() + 2 * DAY_MS;
  t.mock.method(Date, "now", () => later);
  assert.ok(!trust.canVerify(2));
});

test("expired trust believes no answer for height 0, though that has no certificate", async (t) => {
  const answer = forge(genesis, customer, { ...byFounders, height: 0 });
  answer.proof = { ...answer.proof, headers: [], certificate: null };
  const first = forgeGenesis(DAY_MS / 1000, answer.state_root);
  const fetch = async (url: unknown) => {
    const nonce = `${url}`.match(/nonce=(\w+)/)?.[1];
    if (!nonce) return Response.json(answer);
    const attestations = [0, 1, 2].map((node) => attest(first, node, nonce, 0));
    return Response.json({ levels: [], attestations });
  };
  const client = new Client({ url: "http://a", genesis: first, fetch });
  assert.equal((await client.recentAccount(customer)).balance, 127n);

  const later = Date.now() + 2 * DAY_MS;
  t.mock.method(Date, "now", () => later);
  await assert.rejects(client.recentAccount(customer), { code: "expired" });
  await assert.rejects(client.account(customer), { code: "expired" });
});

test("an old answer does not hide that the client's trust has expired", async (t) => {
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  const fetch = async (url: unknown) => {
    const isLiar = `${url}`.startsWith("http://liar");
    if (!isLiar) now += 2 * DAY_MS;
    return Response.json(forge(genesis, customer, { ...byFounders, height: 2, ageMs: 60_000 }));
  };
  const client = new Client({ url: ["http://liar", "http://b"], genesis, fetch });
  await assert.rejects(client.account(customer), { code: "expired" });
});

test("a retired set cannot vouch for a receipt from before the payment was made", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const fetch = async (url: unknown) => {
    if (`${url}`.includes("/blocks/"))
      return Response.json(forgeBlock(genesis, payment, { ...byFounders, height: 2 }));
    if (`${url}`.includes("/accounts/"))
      return Response.json(forge(genesis, payment.from, { ...byFounders, height: 1 }));
    return Response.json({ status: "final", height: 2 });
  };
  const client = new Client({ url: "http://a", genesis, fetch });
  await assert.rejects(client.send({ ...payment, unusedAt: 22 }), { name: "VerificationError" });
});

test("a retired set cannot make up a rival and so have a payment made again", async () => {
  const payment = AccountKey.generate().sign(genesis.chain_id, gift);
  const block = forgeBlock(genesis, { ...payment, amount: 11n }, { ...byFounders, height: 2 });
  // The next set may have retired too, and its keys can forge the headers as well.
  const { fourth, reply } = chainFrom(block);
  const sender = forge(genesis, payment.from, fourth, 1);
  const client = await clientOf((url) => {
    if (url.includes("/accounts/")) return sender;
    return reply(url, sender.proof.headers[0]) ?? { status: "final", height: 2 };
  });
  const refusal = { name: "VerificationError", message: /sender has not signed/ };
  await assert.rejects(client.send({ ...payment, unusedAt: 1 }), refusal);
});

test("an answer that is dated in the future does not keep the other nodes from being asked", async () => {
  const client: Client = await clientOf(
    (url) => {
      const [height, ageMs] = url.startsWith("http://a") ? [8, -3_000_000] : [9, 0];
      return forge(genesis, customer, { set: client.checkpoint.set, signers: 4, height, ageMs });
    },
    ["http://a", "http://b"],
  );
  assert.equal((await client.account(customer)).height, 9);
});

test("a block that was dated ahead does not pass for recent when its time comes", async () => {
  // The chain is at height 9. The liar has block 8, which is dated now, and the key of validator 0.
  const honest = (node: number, nonce: string) => attest(genesis, node, nonce, 9);
  const lies = [
    honest,
    (node: number) => attest(genesis, node, hash(), 8),
    (node: number, nonce: string) => ({ ...honest(node, nonce), height: 8 }),
    (_: number, nonce: string) => attest(genesis, 0, nonce, 8),
    (node: number, nonce: string) => attest(genesis, node, nonce, 8, node > 0),
  ];
  const poll = (by: typeof honest, nonce: string, levels: string[][] = []) => {
    return { levels, attestations: [0, 1, 2].map((node) => by(node, nonce)) };
  };
  const old = hash(text("kestrel/poll/v1"), fromHex(hash()));
  const replayed = () => poll((node, nonce) => attest(genesis, node, nonce, 8), old, [[hash()]]);
  for (const lie of [...lies.map((by) => (nonce: string) => poll(by, nonce)), replayed]) {
    const client: Client = await clientOf(
      (url) => {
        const [isLiar, nonce] = [url.startsWith("http://a"), url.match(/nonce=(\w+)/)?.[1]];
        if (nonce) return isLiar ? lie(nonce) : poll(honest, nonce);
        const height = isLiar ? 8 : 9;
        return forge(genesis, customer, { set: client.checkpoint.set, signers: 4, height });
      },
      ["http://a", "http://b"],
    );
    assert.equal((await client.recentAccount(customer)).height, 9);
  }
});

test("the last block of a set does not pass for recent on that set's word", async () => {
  const answer = forge(genesis, customer, { ...byFounders, height: 3, changes: list([change]) });
  const fetch = async (to: unknown) => {
    const nonce = `${to}`.match(/nonce=(\w+)/)?.[1];
    if (!nonce) return Response.json(answer);
    return Response.json({
      levels: [],
      attestations: [0, 1, 2].map((node) => attest(genesis, node, nonce, 3)),
    });
  };
  const client = new Client({ url: "http://a", genesis, fetch });
  await assert.rejects(client.recentAccount(customer), { message: /older than was asked/ });
});

test("no balance is taken from below a block that a watch has given", async () => {
  const client: Client = await clientOf((url) => {
    const now = { set: client.checkpoint.set, signers: 4 };
    if (url.includes("/accounts/")) return forge(genesis, customer, { ...now, height: 8 });
    return raw(forgeBlock(genesis, gift, { ...now, height: 9 }));
  });
  assert.equal((await client.account(customer)).height, 8);
  await client.watch([customer], 9)[Symbol.asyncIterator]().next();
  await assert.rejects(client.account(customer), { message: /older than was asked/ });
});

test("a node that once hung is asked again, and kept, when the other is down", async (t) => {
  let [now, refusals, down] = [0, 0, "http://a"];
  t.mock.method(performance, "now", () => now);
  const nodes = new Nodes(["http://a", "http://b"], fetch, () => {});
  const ask = () =>
    nodes.ask(new AbortController().signal, async ({ url }) => {
      if (!url.startsWith(down)) return url;
      now += down === "http://a" ? 10_000 : 1000;
      refusals++;
      throw new ApiError("timeout", "no answer", true);
    });
  assert.match(await ask(), /b$/);
  [refusals, down] = [0, "http://b"];
  for (let call = 0; call < 5; call++) assert.match(await ask(), /a$/);
  assert.ok(refusals <= 6, `the node that is down was asked ${refusals} times`);
});

test("the search for a payment's nonce may take longer than one call's timeout", async (t) => {
  const key = AccountKey.generate();
  const [payment, rival] = [10n, 11n].map((amount) =>
    key.sign(genesis.chain_id, { ...gift, amount }),
  );
  // Each block takes as long as a timeout.
  const timeouts: AbortController[] = [];
  t.mock.method(
    AbortSignal,
    "timeout",
    () => timeouts[timeouts.push(new AbortController()) - 1]!.signal,
  );
  const held = [gift, gift, gift, rival!];
  const chain = forgeChain(genesis, rival!.from, held, { ...bySuccessors, height: 6 });
  const client = await clientOf((url) => {
    if (url.includes("/blocks/")) timeouts.forEach((it) => it.abort());
    return chain(url) ?? { status: "dropped" };
  });
  await assert.rejects(client.send({ ...payment!, unusedAt: 5 }), { name: "ConflictError" });
});

test("a path is refused by its shape if it has more nodes than one key's can", () => {
  const [EMPTY, LEAF, BRANCH] = [0, 1, 3];
  const pack = (kinds: number[]) => {
    const shape = new Uint8Array(Math.ceil(kinds.length / 4));
    kinds.forEach((kind, at) => (shape[at >> 2]! |= kind << (6 - 2 * (at & 3))));
    return shape;
  };
  const descent = (levels: number) => Array.from({ length: levels }, () => [BRANCH, EMPTY]).flat();

  // The longest path is that of two keys which differ only in their last bit.
  const keys = ["ff".repeat(31) + "fe", "ff".repeat(32)] as const;
  const [left, right] = keys.map((key) => hash(uint(1, 0), fromHex(key), uint(1, 7)));
  let root = hash(uint(1, 1), fromHex(left! + right!));
  for (let level = 0; level < 255; level++) root = hash(uint(1, 1), uint(32, 0), fromHex(root));
  const longest = [...descent(255), BRANCH, LEAF, LEAF];
  assert.equal(toHex(lookUp(root, join(pack(longest), fromHex("01070107")), keys[1])!), "07");

  const longer = pack([BRANCH, ...descent(254), BRANCH, LEAF, LEAF, BRANCH, LEAF, LEAF]);
  assert.throws(() => lookUp(root, longer, keys[1]), /too many nodes/);
});

test("a block with more transfers than one can hold is refused before they are read", () => {
  const block = forgeBlock(genesis, gift, { ...byFounders, height: 2 });
  block.transfers = Array(65_536).fill(block.transfers[0]);
  assert.throws(() => verifyBlock(new Trust(genesis), 2, block), /too many transfers/);
});

test("no payment is signed for an address that anyone can spend from", async () => {
  const ys = [
    ...["00".repeat(32), "01" + "00".repeat(31)],
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ...["ec", "ed", "ee"].map((low) => `${low}${"ff".repeat(30)}7f`),
  ];
  const [key, client] = [AccountKey.generate(), await clientOf(() => ({}))];
  const refusal = { name: "InputError", message: /anyone can spend/ };
  for (const to of ys.flatMap((y) => [y, toHex(uint(32, BigInt(`0x${y}`) | 0x80n))])) {
    assert.throws(() => key.sign(genesis.chain_id, { to, amount: 1n, nonce: 0n }), refusal);
    await assert.rejects(client.prepare(key, to, 1n), refusal);
  }
  assert.ok(![key.address, "02" + "00".repeat(31)].some(isAnyones));
});
