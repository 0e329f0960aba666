// The books that the program of docs/exchange.md keeps, with a stand-in for the client.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { program } from "./guide.js";

/** Each block up to `top` pays 5 to each address. The watch ends there, and with it the program. */
const CLIENT = `const { top, gone, hung, stale, fork = Infinity } = JSON.parse(process.env.CHAIN);
  exports.parseAddress = (address) => address;
  exports.Client = class {
    checkpoint = {};
    async account() {}
    async accounts(addresses) {
      return addresses.map(() => ({ height: top, balance: BigInt(5 * top), nonce: 0n }));
    }
    async *watch(addresses, height) {
      const transfers = [...addresses].map((to) => ({ to, amount: 5n }));
      const isStale = height === stale;
      for (; height <= top; height++) {
        if (height === gone) throw { code: "gone" };
        if (height === hung) await new Promise(() => {});
        yield { height, hash: height < fork && !isStale ? "first" : "second", transfers };
        await new Promise(setImmediate);
      }
    }
  };`;

type Chain = { top: number; gone?: number; hung?: number; stale?: number; fork?: number };

/** Gives a function that runs the program once, and returns its books and its complaints. */
function exchange(t: TestContext, books?: object) {
  const cwd = mkdtempSync(resolve(tmpdir(), "kestrel-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  const write = (name: string, text: string) => writeFileSync(resolve(cwd, name), text);
  mkdirSync(resolve(cwd, "node_modules/kestrel-client"), { recursive: true });
  write("node_modules/kestrel-client/index.js", CLIENT);
  write("deposits.mjs", program!);
  write("start.json", '{"height": 0}');
  write("any.json", "{}");
  if (books) write("books.json", JSON.stringify(books));
  const files = { KESTREL_GENESIS: "any.json", KESTREL_CHECKPOINT: "any.json" };
  return async (customers: string, chain: Chain, books?: object) => {
    if (books) write("books.json", JSON.stringify(books));
    write("customers.txt", customers);
    const env = { ...files, KESTREL_API: "", CHAIN: JSON.stringify(chain) };
    const { stderr } = await promisify(execFile)(process.execPath, ["deposits.mjs"], { cwd, env });
    return { ...JSON.parse(readFileSync(resolve(cwd, "books.json"), "utf8")), stderr };
  };
}

test("the guide's program credits a customer of any name, also after a restart", async (t) => {
  const [run, names] = [exchange(t), ["constructor", "__proto__"]];
  for (const top of [1, 2]) {
    const { credit } = await run("constructor a\n__proto__ b\n", { top });
    assert.deepEqual(credit, Object.fromEntries(names.map((name) => [name, `${5 * top}`])));
  }
  const { credit } = await run("constructor c\n__proto__ d\n", { top: 3 });
  assert.deepEqual(credit, Object.fromEntries(names.map((name) => [name, "30"])));
});

test("an address that has left the file is still credited, and only once when it returns", async (t) => {
  const run = exchange(t);
  await run("ann a\nbob b", { top: 1 });
  await run("ann a", { top: 2 });
  assert.deepEqual((await run("ann a\nbob b", { top: 3 })).credit, { ann: "15", bob: "15" });
});

for (const fault of ["gone", "hung"])
  test(`all are credited while a search is held up by a block that is ${fault}`, async (t) => {
    const run = exchange(t);
    await run("ann a", { top: 3 });
    const held = await run("ann a\ncy c", { top: 5, [fault]: 2 });
    assert.deepEqual(held.credit, { ann: "25", cy: "15" });
    assert.deepEqual(Object.keys(held.searches), ["c"]);
    assert.equal(held.stderr.includes("deposits to c up to block 2"), fault === "gone");

    const { credit, searches } = await run("ann a\ncy c\ndi d", { top: 6 });
    assert.deepEqual([credit, searches], [{ ann: "30", cy: "30", di: "30" }, {}]);
  });

test("addresses that are added to an earlier program's books get their earlier deposits", async (t) => {
  const run = exchange(t, { height: 3, credit: { ann: "15", bob: "15", eve: "30" } });
  const customers = "ann a\nbob b\neve e\neve f\ncy c\nbob d";
  await run(customers, { top: 4, gone: 2 });
  const { credit } = await run(customers, { top: 5 });
  assert.deepEqual(credit, { ann: "25", bob: "50", cy: "25", eve: "50" });
});

test("no start goes on from books whose last block the chain has abandoned", async (t) => {
  const run = exchange(t);
  await run("ann a", { top: 3 });
  for (const top of [3, 5]) await assert.rejects(run("ann a", { top, fork: 3 }), /another block 3/);
  assert.deepEqual((await run("ann a", { top: 5, fork: 4 })).credit, { ann: "25" });
});

test("a search credits nothing from a history that the books are not on", async (t) => {
  for (const stale of [2, 3]) {
    const run = exchange(t);
    await run("ann a", { top: 3 });
    await run("ann a\ncy c", { top: 4, hung: 2 });
    const { credit } = await run("ann a\ncy c\ndi d", { top: 5, stale });
    assert.equal(credit.di, `${5 * (5 - stale)}`);
  }
});

test("the books go on after an earlier program has moved their height", async (t) => {
  const run = exchange(t);
  const moved = { ...(await run("ann a", { top: 1 })), height: 2, credit: { ann: "10" } };
  assert.deepEqual((await run("ann a", { top: 3, fork: 2 }, moved)).credit, { ann: "15" });
});

test("what an earlier program has credited after a rollback is not credited again", async (t) => {
  const run = exchange(t);
  const moved = {
    ...(await run("ann a", { top: 1 })),
    height: 2,
    credit: { ann: "15", bob: "10" },
  };
  const { credit } = await run("ann a\nann c\nbob b", { top: 3 }, moved);
  assert.deepEqual(credit, { ann: "30", bob: "15" });
});

// A known issue.
test("expected to fail: an address that replaces another in an earlier program's books is searched", async (t) => {
  const run = exchange(t, { height: 3, credit: { ann: "15" } });
  assert.equal((await run("ann b", { top: 4 })).credit.ann, "20", "35 would be right");
});
