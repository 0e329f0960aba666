// The open bugs of `docs/known-issues.md`, on a mock clock. Each test passes only while its bug shows.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromHex, hash, join, list, text, uint } from "../src/bytes.js";
import { sleep } from "../src/http.js";
import { AccountKey, Client, Trust } from "../src/index.js";
import { encodeGovernance } from "../src/validators.js";
import { certify, forge, forgeBlock, forgeGenesis } from "./forge.js";

const customer = hash(text("customer"));
/** The state that `forge` gives the customer. */
const genesis = forgeGenesis(86_400, hash(fromHex(`00${hash(fromHex(customer))}7f00`)));
const founders = new Trust(genesis).checkpoint.set;
const held = forge(genesis, customer, { set: founders, signers: 4, height: 2 });

/** Node.js's own `todo` would take any error, and also pass once the bug is gone. */
function expectedFailure(name: string, error: object, scene: () => Promise<unknown>): void {
  test(`expected to fail: ${name}`, async (t) => {
    let [now, isOver] = [0, false];
    t.mock.timers.enable({ apis: ["setTimeout"] });
    t.mock.method(performance, "now", () => now);
    t.mock.method(AbortSignal, "timeout", (ms: number) => {
      const timeout = new AbortController();
      void sleep(ms).then(() => timeout.abort());
      return timeout.signal;
    });
    const outcome = scene();
    outcome.catch(() => {}).then(() => (isOver = true));
    while (!isOver) {
      await new Promise(setImmediate);
      now += 50;
      t.mock.timers.tick(50);
    }
    await assert.rejects(outcome, error);
  });
}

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

expectedFailure("a block is read past a node that drips handovers", { code: "timeout" }, () => {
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
  const terms = { to: customer, amount: 1n, nonce: 0n };
  const transfer = AccountKey.generate().signUnique(genesis.chain_id, terms);
  const block = forgeBlock(genesis, transfer, { ...inOffice(), height: 20 });
  const fetch = async (url: unknown) => {
    const epoch = `${url}`.match(/from_epoch=(\d+)/)?.[1];
    if (!epoch) return Response.json(`${url}`.includes("/blocks/") ? block : { height: 20 });
    const drips = `${url}`.startsWith("http://a");
    if (drips) await sleep(9000);
    return Response.json({ handovers: handovers.slice(+epoch, drips ? +epoch + 1 : undefined) });
  };
  return new Client({ url: ["http://a", "http://b"], genesis, fetch }).block(20);
});

expectedFailure(
  "many calls at once stay within the shipped proxy's limit",
  { message: /the proxy refused/ },
  async () => {
    const proxy = readFileSync("../../deploy/nginx.conf", "utf8");
    const limit = Number(proxy.match(/limit_conn kestrel_connections (\d+)/)![1]);
    let [open, refused] = [0, 0];
    const fetch = async () => {
      if (open >= limit) {
        refused++;
        return new Response("", { status: 503 });
      }
      open++;
      await sleep(100);
      open--;
      return Response.json({ ...held, height: 0, proof: { path: held.proof.path, headers: [] } });
    };
    const client = new Client({ url: "http://a", genesis, fetch });
    await Promise.all(Array.from({ length: 300 }, () => client.account(customer)));
    assert.equal(refused, 0, `the proxy refused ${refused} requests`);
  },
);

expectedFailure("many accounts are read over a slow link", { code: "timeout" }, () => {
  const BYTES_A_MS = 48;
  const fetch = async (_: unknown, request?: RequestInit) => {
    await sleep(`${request?.body}`.length / BYTES_A_MS);
    return absent(countOf(request));
  };
  return new Client({ url: "http://a", genesis, fetch }).accounts(strangers(10_000), { height: 2 });
});

// Such a node admits 4,000 addresses a second. The list and the 120 s of its state are scaled by 1/30.
expectedFailure("a long list is read from an incomplete node", { code: "gone" }, () => {
  const KEPT_MS = 4000;
  const fetch = async (_: unknown, request?: RequestInit) => {
    if (performance.now() > KEPT_MS)
      return Response.json({ code: "gone", message: "dropped", retryable: false }, { status: 410 });
    await sleep(countOf(request) / 4);
    return absent(countOf(request));
  };
  return new Client({ url: "http://a", genesis, fetch }).accounts(strangers(21_000), { height: 2 });
});
