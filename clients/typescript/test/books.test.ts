// The books that the programs of docs/exchange.md and examples/ keep, with a stand-in for the client.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { byAddress, byReference } from "./guide.js";

/** Each block up to `top` pays 5 to each address, which may also pay itself. The watch ends there, and with it the program. */
const CLIENT = `const chains = JSON.parse(process.env.CHAINS);
  exports.parseAddress = (address) => address;
  exports.Client = class {
    checkpoint = {};
    constructor({ genesis }) {
      Object.assign(this, { id: genesis.chain_id, fork: Infinity, held: 0, own: [] }, chains[genesis.chain_id]);
    }
    async account() {}
    async accounts(addresses) {
      const balance = BigInt(this.held + 5 * this.top);
      return addresses.map(() => ({ height: this.top, balance, nonce: BigInt(this.own.length) }));
    }
    async *watch(addresses, height, { after, chain }) {
      const transfers = [...addresses].flatMap((to) => [
        { from: "payer", to, amount: 5n, reference: "a" },
        ...this.own.map(([amount, reference]) => ({ from: to, to, amount: BigInt(amount), reference })),
      ]);
      const hash = (height) => (height < this.fork ? this.id : "fork") + height;
      if (chain !== this.id || (after && after !== hash(height - 1))) throw new Error("bad_resume");
      for (; height <= this.top; height++) {
        if (height === this.gone) throw { code: "gone" };
        if (height === this.hung) await new Promise(() => {});
        yield { height, hash: hash(height), transfers };
        await new Promise(setImmediate);
      }
    }
  };`;

/** With `continues`, it is a new chain on the state of that block, whose addresses then `held` so much. */
type Chain = {
  top: number;
  gone?: number;
  hung?: number;
  fork?: number;
  continues?: number;
  held?: number;
  old?: Chain;
  own?: [amount: number, reference?: string][];
};

/** Gives a function that runs the program once, and returns its books and its complaints. */
function exchange(t: TestContext, books?: object, { program } = byAddress) {
  const cwd = mkdtempSync(resolve(tmpdir(), "kestrel-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  const write = (name: string, text: string | Buffer) => writeFileSync(resolve(cwd, name), text);
  mkdirSync(resolve(cwd, "node_modules/kestrel-client"), { recursive: true });
  write("node_modules/kestrel-client/index.js", CLIENT);
  write("deposits.mjs", program);
  write("wallet.txt", "wallet");
  write("start.json", '{"height": 0, "chain_id": "old"}');
  write("any.json", "{}");
  write("old.json", '{"chain_id": "old"}');
  if (books) write("books.json", JSON.stringify(books));
  const read = (name: string) => JSON.parse(readFileSync(resolve(cwd, name), "utf8"));
  const run = async (customers: string | Buffer, chain: Chain, books?: object) => {
    if (books) write("books.json", JSON.stringify(books));
    write("customers.txt", customers);
    const { continues: height, old } = chain;
    const ancestors = [{ chain_id: "old", height, digest: `old${height}` }];
    write("new.json", JSON.stringify({ chain_id: "new", continues: { ancestors } }));
    const env = {
      KESTREL_GENESIS: height ? "new.json" : "old.json",
      ...{ KESTREL_CHECKPOINT: "any.json", KESTREL_API: "" },
      ...(old && { OLD_GENESIS: "old.json", OLD_API: "any" }),
      CHAINS: JSON.stringify(height ? { old, new: chain } : { old: chain }),
    };
    const { stderr } = await promisify(execFile)(process.execPath, ["deposits.mjs"], { cwd, env });
    return { ...read("books.json"), stderr };
  };
  return Object.assign(run, { read, write });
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

test("books that list no addresses are left as they are, and counted anew into a second file", async (t) => {
  // The first has an address that was replaced since, and the second a debit.
  for (const credit of [{ ann: "15" }, { ann: "4", bob: "15" }]) {
    const [run, earlier] = [exchange(t, { height: 3, credit }), { height: 3, credit }];
    const customers = "ann a\nann b\nbob c";
    for (const top of [4, 5]) await assert.rejects(run(customers, { top }), /does not list/);
    const recount = run.read("recount.json");
    assert.deepEqual(run.read("books.json"), earlier);
    assert.deepEqual([recount.height, recount.credit], [3, { ann: "30", bob: "15" }]);
    assert.deepEqual((await run(customers, { top: 4 }, recount)).credit, { ann: "40", bob: "20" });
  }
});

test("books that an earlier program has moved on, or has yet to be set against, are refused", async (t) => {
  for (const change of [{ height: 2, credit: { ann: "10" } }, { credited: { ann: "5" } }]) {
    const run = exchange(t);
    const changed = { ...(await run("ann a", { top: 1 })), ...change };
    await assert.rejects(run("ann a", { top: 3 }, changed), /does not list/);
  }
});

test("the books of 728ee5cb go on, also across a refounding", async (t) => {
  const books = { height: 2, credit: { ann: "10" }, customers: [["a", "ann"]], searches: {} };
  for (const chain of [{ top: 3 }, { top: 1, continues: 2 }]) {
    const run = exchange(t, { ...books, credited: {}, hash: "old2", hashed: 2 });
    assert.deepEqual((await run("ann a", chain)).credit, { ann: "15" });
  }
});

for (const [name, guide] of Object.entries({ byAddress, byReference })) {
  test(`${name}: no start goes on from books whose last block the chain does not have`, async (t) => {
    const run = exchange(t, undefined, guide);
    await run("ann a", { top: 3 });
    await assert.rejects(run("ann a", { top: 5, fork: 3 }), /bad_resume/);
    await assert.rejects(run("ann a", { top: 5, continues: 2 }), /later credits are void/);
    assert.deepEqual(run.read("books.json").credit, { ann: "15" });
  });

  test(`${name}: books that lag behind a refounding take the old chain's blocks up to the named one`, async (t) => {
    const [run, later] = [exchange(t, undefined, guide), { top: 2, continues: 4 }];
    await run("ann a", { top: 1 });
    await assert.rejects(run("ann a", later), /set OLD_GENESIS and OLD_API/);
    await assert.rejects(run("ann a", { ...later, old: { top: 9, fork: 3 } }), /void/);
    assert.deepEqual(run.read("books.json").credit, { ann: "5" });
    assert.deepEqual((await run("ann a", { ...later, old: { top: 9 } })).credit, { ann: "30" });
    assert.deepEqual((await run("ann a", { ...later, top: 3 })).credit, { ann: "35" });
  });
}

for (const [name, guide] of Object.entries({ byAddress, byReference })) {
  test(`${name}: a start and books that name no chain, as d595354a wrote them, are of the first`, async (t) => {
    const run = exchange(t, undefined, guide);
    run.write("start.json", '{"height": 0}');
    const books = { ...(await run("ann a", { top: 3 })), chain: undefined };
    assert.deepEqual((await run("ann a", { top: 2, continues: 3 }, books)).credit, { ann: "25" });
  });

  test(`${name}: books can be counted anew from a start that a refounding has made void`, async (t) => {
    const run = exchange(t, undefined, guide);
    run.write("start.json", '{"height": 7, "chain_id": "old"}');
    assert.deepEqual((await run("ann a", { top: 2, continues: 3 })).credit, { ann: "10" });
  });

  test(`${name}: a customer's name is all before the last word, or the line is refused`, async (t) => {
    const run = exchange(t, undefined, guide);
    const { credit } = await run("\ufeffMary Smith\t a \r\n\r\nJohn Smith b\r\n", { top: 1 });
    assert.deepEqual(credit, {
      "Mary Smith": "5",
      ...(guide === byAddress && { "John Smith": "5" }),
    });
    const encoded = [Buffer.from("M\u00fcller a", "latin1"), Buffer.from("ann a\n", "utf16le")];
    for (const customers of ["ann a\nbob a", "ann", ...encoded])
      await assert.rejects(run(customers, { top: 2 }), /customers.txt: ".*" is not a name/);
    assert.equal(run.read("books.json").height, 1);
  });
}

test("a cancel of a sweep is no deposit, whether it is watched or found by a search", async (t) => {
  const run = exchange(t);
  await run("ann a", { top: 2, own: [[1]] });
  const { credit } = await run("ann a\ncy c", { top: 3, own: [[1]] });
  assert.deepEqual(credit, { ann: "15", cy: "15" });
});

test("what the wallet pays to itself is credited or unmatched, unless it is a cancel", async (t) => {
  const run = exchange(t, undefined, byReference);
  const own: Chain["own"] = [[1], [1, "typo"], [20], [300, "a"]];
  const { credit, unmatched } = await run("ann a", { top: 1, own });
  assert.deepEqual(credit, { ann: "305" });
  assert.deepEqual(
    unmatched.map((it: { amount: string }) => it.amount),
    ["1", "20"],
  );
});

test("a new address is named if it may have been paid before the refounding", async (t) => {
  for (const [held, named] of [
    [0, []],
    [7, ["c"]],
  ] as const) {
    const run = exchange(t);
    await run("ann a", { top: 3 });
    await run("ann a", { top: 2, continues: 3 });
    const { credit, unsearched } = await run("ann a\ncy c", { top: 3, continues: 3, held });
    assert.deepEqual([credit.cy, unsearched], ["15", named]);
  }
});
