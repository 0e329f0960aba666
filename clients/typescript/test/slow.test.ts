// Calls that must get on though a node, a link or a proxy is slow, on a mock clock.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { fromHex, hash, join, list, text, uint } from "../src/bytes.js";
import { sleep } from "../src/http.js";
import { AccountKey, type Transfer, Trust } from "../src/index.js";
import { encodeTransfer } from "../src/transfer.js";
import { encodeGovernance } from "../src/validators.js";
import { timed } from "./clock.js";
import { certify, forge, forgeBlock, forgeGenesis } from "./forge.js";
import { Client } from "./stale.js";

const customer = hash(text("customer"));
/** The state that `forge` gives the customer. */
const genesis = forgeGenesis(86_400, hash(fromHex(`00${hash(fromHex(customer))}7f00`)));
const founders = new Trust(genesis).checkpoint.set;
const held = forge(genesis, customer, { set: founders, signers: 4, height: 2 });

function strangers(count: number): string[] {
  return Array.from({ length: count }, (_, at) => at.toString(16).padStart(64, "0"));
}

function countOf(request?: RequestInit): number {
  return JSON.parse(`${request?.body}`).addresses.length;
}

/** Proves that so many strangers have no account. */
function absent(count: number): Response {
  const accounts = new Array(count).fill({ exists: false, balance: "0", nonce: "0" });
  return Response.json({ ...held, accounts });
}

/** The answer of `/v1/blocks/HEIGHT/raw?proof=true` for a block with one transfer. */
function raw(transfer: Transfer, height: number, set = founders, parent?: string) {
  const { header, certificate } = forgeBlock(genesis, transfer, {
    set,
    signers: 4,
    height,
    ...(parent && { parent }),
  });
  const proof = join(list([fromHex(header)]), fromHex(certificate.encoded));
  return { header, bytes: join(proof, fromHex(header), uint(2, 1), encodeTransfer(transfer)) };
}

function deposit(): Transfer {
  return AccountKey.generate().signUnique(genesis.chain_id, {
    to: customer,
    amount: 1n,
    nonce: 0n,
  });
}

timed("a block is read past a node that drips handovers", () => {
  const trust = new Trust(genesis);
  const change = join(
    new Uint8Array(40),
    uint(1, 4),
    encodeGovernance(genesis.governance),
    list([]),
  );
  const inOffice = () => ({ set: trust.checkpoint.set, signers: 4 });
  const handovers = [3, 7, 11, 15, 19].map((height) => {
    const handover = certify(genesis, { ...inOffice(), height, changes: list([change]) });
    trust.advance(handover);
    return handover;
  });
  const block = forgeBlock(genesis, deposit(), { ...inOffice(), height: 20 });
  const fetch = async (url: unknown) => {
    const epoch = `${url}`.match(/from_epoch=(\d+)/)?.[1];
    if (!epoch) return Response.json(`${url}`.includes("/blocks/") ? block : { height: 20 });
    const drips = `${url}`.startsWith("http://a");
    if (drips) await sleep(9000);
    return Response.json({ handovers: handovers.slice(+epoch, drips ? +epoch + 1 : undefined) });
  };
  return new Client({ url: ["http://a", "http://b"], genesis, fetch }).block(20);
});

/** How many requests the shipped proxy refuses, if so many clients at one address make 300 calls each. */
async function refusalsOf(clients: number): Promise<number> {
  const proxy = readFileSync("../../deploy/nginx.conf", "utf8");
  const limit = Number(proxy.match(/limit_conn kestrel_connections (\d+)/)![1]);
  let [open, refused] = [0, 0];
  const fetch = async () => {
    if (open >= limit) {
      refused++;
      return new Response("", { status: 503, headers: { server: "nginx" } });
    }
    open++;
    await sleep(100);
    open--;
    return Response.json(
      { ...held, height: 0, proof: { path: held.proof.path, headers: [] } },
      { headers: { server: "nginx" } },
    );
  };
  const call = () => {
    const client = new Client({ url: "http://a", genesis, fetch });
    return Promise.all(Array.from({ length: 300 }, () => client.account(customer)));
  };
  await Promise.all(Array.from({ length: clients }, call));
  return refused;
}

timed("many calls at once stay within the shipped proxy's limit", async () => {
  const refused = await refusalsOf(1);
  assert.equal(refused, 0, `the proxy refused ${refused} requests`);
});

for (const clients of [2, 6])
  timed(`${clients} clients at one address come to share the proxy's limit`, async () => {
    const refused = await refusalsOf(clients);
    assert.ok(refused < 30 * clients, `the proxy refused ${refused} requests`);
  });

timed("many accounts are read over a slow link", () => {
  const BYTES_A_MS = 48;
  const fetch = async (_: unknown, request?: RequestInit) => {
    await sleep(`${request?.body}`.length / BYTES_A_MS);
    return absent(countOf(request));
  };
  return new Client({ url: "http://a", genesis, fetch }).accounts(strangers(10_000), { height: 2 });
});

timed("a batch that comes too slowly is sent in smaller ones", async () => {
  const [key, over] = [AccountKey.generate(), new AbortController()];
  const payments = Array.from({ length: 40 }, (_, at) => ({
    ...key.signUnique(genesis.chain_id, { to: customer, amount: 1n, nonce: BigInt(at) }),
    unusedAt: 2,
  }));
  const taken = new Set<bigint>();
  const fetch = async (url: unknown, request?: RequestInit) => {
    if (`${url}`.includes("/accounts/"))
      return Response.json({ ...held, exists: false, balance: "0" });
    if (!request?.body) return Response.json({ status: "pending" });
    const body = Buffer.from(request.body as Uint8Array);
    await sleep((body.length / 144) * 400, request.signal!);
    request.signal!.throwIfAborted();
    for (let at = 72; at < body.length; at += 144) taken.add(body.readBigUInt64BE(at));
    if (taken.size === payments.length) over.abort();
    return Response.json({ rejected: [] });
  };
  void sleep(60_000).then(() => over.abort());
  await new Client({ url: "http://a", genesis, fetch }).sendAll(payments, { signal: over.signal });
  assert.equal(taken.size, payments.length);
});

for (const url of [["http://a"], ["http://a", "http://down"]])
  timed(`a list that outlasts its height is finished at a later one, at ${url}`, async () => {
    // Each block pays the customer 1, and the node keeps each height for one list.
    let height = 1;
    const holding = (address?: string) => ({
      exists: address === customer,
      balance: `${address === customer ? height : 0}`,
      nonce: "0",
    });
    const fetch = async (url: unknown, request?: RequestInit) => {
      if (`${url}`.startsWith("http://down")) throw new Error("it is down");
      const block = `${url}`.match(/blocks\/(\d+)/)?.[1];
      if (block) return new Response(raw(deposit(), +block).bytes.slice());
      const query = request?.body && JSON.parse(`${request.body}`);
      if (query && query.height < height)
        return Response.json(
          { code: "gone", message: "dropped", retryable: false },
          { status: 410 },
        );
      const answer = forge(genesis, customer, { set: founders, signers: 4, height }, 0, height);
      const reply = { ...answer, ...holding(), accounts: query?.addresses.map(holding) };
      if (query) height++;
      return Response.json(reply);
    };
    const addresses = strangers(21_000);
    addresses[1] = customer;
    const all = await new Client({ url, genesis, fetch }).accounts(addresses);
    assert.deepEqual(
      all.map((it) => [it.height, it.balance]),
      addresses.map((it) => [3, it === customer ? 3n : 0n]),
    );
  });

timed("a watch below its checkpoint takes only the block that headers link to that", async () => {
  const [set, paid] = [{ ...founders, first_epoch: 1 }, deposit()];
  const old = raw(paid, 3);
  const first = raw(deposit(), 4, set, hash(text("kestrel/header/v1"), fromHex(old.header)));
  const read = async (shown: typeof old) => {
    const fetch = async (url: unknown) =>
      `${url}`.includes("/headers/")
        ? Response.json({ headers: [first.header, old.header] })
        : new Response((`${url}`.includes("/blocks/3/") ? shown : first).bytes.slice());
    const checkpoint = { chain_id: genesis.chain_id, set };
    const client = new Client({ url: "http://a", genesis, checkpoint, fetch });
    for await (const { transfers } of client.watch([customer], 3)) return transfers[0]!.from;
    return undefined;
  };
  assert.equal(await read(old), paid.from);
  for (const lie of [raw(deposit(), 3), first])
    await assert.rejects(read(lie), { name: "VerificationError" });
});

timed(
  "an old block is linked though every other request goes to a node that is cut off",
  async () => {
    const [set, old] = [{ ...founders, first_epoch: 1 }, raw(deposit(), 3)];
    const first = raw(deposit(), 4, set, hash(text("kestrel/header/v1"), fromHex(old.header)));
    let asked = 0;
    const fetch = async (url: unknown) => {
      if (asked++ % 2) return Response.json({ code: "not_yet_available" }, { status: 503 });
      if (`${url}`.includes("/blocks/"))
        return new Response((`${url}`.includes("/3/") ? old : first).bytes.slice());
      return Response.json({ height: 5, headers: [first.header, old.header] });
    };
    const checkpoint = { chain_id: genesis.chain_id, set };
    const client = new Client({ url: "http://a", genesis, checkpoint, fetch });
    const watch = client.watch([customer], 3, { signal: AbortSignal.timeout(30_000) });
    assert.equal((await watch[Symbol.asyncIterator]().next()).value.height, 3);
  },
);

timed("reads that wait for many coming heights hold up no other at a proxy", async () => {
  const fetch = async (url: unknown) => {
    const headers = { server: "nginx" };
    if (`${url}`.endsWith("min_height=0")) return Response.json(held, { headers });
    await sleep(900);
    return Response.json({ code: "not_yet_available" }, { status: 503, headers });
  };
  const client = new Client({ url: "http://a", genesis, fetch, timeoutMs: 9000 });
  const waiting = Promise.allSettled(
    Array.from({ length: 250 }, (_, at) => client.account(customer, { minHeight: 100 + at })),
  );
  await sleep(100);
  await client.account(customer);
  await waiting;
});

/** Makes 150 calls through a proxy at which the nth request takes `delay`. Gives the requests in all, and the most at once. */
async function throughProxy(delay: (nth: number) => number) {
  let [asked, open, most] = [0, 0, 0];
  const fetch = async (_: unknown, request?: RequestInit) => {
    most = Math.max(most, ++open);
    await sleep(delay(++asked), request!.signal!);
    open--;
    request!.signal!.throwIfAborted();
    const answer = { ...held, height: 0, proof: { path: held.proof.path, headers: [] } };
    return Response.json(answer, { headers: { server: "nginx" } });
  };
  const client = new Client({ url: "http://a", genesis, fetch });
  await Promise.all(Array.from({ length: 150 }, () => client.account(customer)));
  return { asked, most };
}

timed("calls get on though a proxy gives every third request to a node that hangs", async () => {
  assert.equal((await throughProxy((nth) => (nth % 3 ? 50 : 60_000))).most, 12);
});

timed("no request is repeated beside a node that only holds some", async () => {
  assert.equal((await throughProxy((nth) => (nth % 50 === 1 ? 2000 : 50))).asked, 150);
});

timed("slow requests are still answered after one has hung", async () => {
  await throughProxy((nth) => (nth === 1 ? 60_000 : nth % 2 ? 50 : 1000));
});

timed("a connection to a node that is cut off is given up after three requests", async () => {
  let [refused, isLeft] = [0, false];
  const fetch = async (_: unknown, request?: RequestInit) => {
    if (isLeft) return Response.json(held);
    [refused, isLeft] = [refused + 1, new Headers(request?.headers).get("connection") === "close"];
    await sleep(900);
    return Response.json({ code: "not_yet_available" }, { status: 503 });
  };
  await new Client({ url: "http://a", genesis, fetch }).account(customer);
  assert.equal(refused, 3);
});

timed("a node is blamed for an old answer only if another has a newer one", async () => {
  const fetch = async (url: unknown) => {
    const height = `${url}`.includes("stuck") ? 2 : 60;
    return Response.json(
      forge(genesis, customer, { set: founders, signers: 4, height, ageMs: -600_000 }),
    );
  };
  const blamed: string[] = [];
  const url = ["http://stuck", "http://a", "http://b"];
  await new Client({ url, genesis, fetch, onFault: (url) => blamed.push(url) }).account(customer);
  assert.deepEqual(blamed, ["http://stuck"]);
});

timed("a list is read though one node behind the URL has dropped its height", async () => {
  let asked = 0;
  const gone = () => Response.json({ code: "gone", retryable: false }, { status: 410 });
  const fetch = async () => (++asked < 3 ? gone() : absent(2));
  await new Client({ url: "http://a", genesis, fetch }).accounts(strangers(2), { height: 2 });
});

timed(
  "a list is refused as older than the checkpoint only below that set's first height",
  async () => {
    const set = { ...founders, first_epoch: 1 };
    const first = forge(genesis, customer, { set, signers: 4, height: 4 });
    const fetch = async () => Response.json({ ...first, accounts: [first] });
    const client = new Client({
      url: "http://a",
      genesis,
      checkpoint: { chain_id: genesis.chain_id, set },
      fetch,
    });
    await assert.rejects(client.accounts([customer], { height: 3 }), { code: "before_checkpoint" });
    assert.equal((await client.accounts([customer], { height: 4 }))[0]!.balance, 127n);
  },
);

// A known issue. Such a node admits 4,000 addresses a second. The list and the 120 s of its state are scaled by 1/30.
timed("expected to fail: a long list is read at a named height from an incomplete node", () => {
  const fetch = async (_: unknown, request?: RequestInit) => {
    if (performance.now() > 4000)
      return Response.json({ code: "gone", message: "dropped", retryable: false }, { status: 410 });
    await sleep(countOf(request) / 4);
    return absent(countOf(request));
  };
  const client = new Client({ url: "http://a", genesis, fetch });
  return assert.rejects(client.accounts(strangers(21_000), { height: 2 }), { code: "gone" });
});
