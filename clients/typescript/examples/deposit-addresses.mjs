// Credits deposits to an address for each customer. README.md says how to run it.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, parseAddress } from "kestrel-client";

const read = (file) => readFileSync(file, "utf8");
const write = (file, json) => {
  writeFileSync(`${file}.new`, JSON.stringify(json), { flush: true });
  renameSync(`${file}.new`, file);
};
const json = (file) => JSON.parse(read(file));
const { env } = process;
const customers = new Map();
for (const line of read("customers.txt").match(/\S.*/g) ?? []) {
  const [, name, word] = line.match(/^([^\ufffd]*?)\s+([!-~]+)\s*$/) ?? [];
  if (!name || (customers.get(parseAddress(word)) ?? name) !== name)
    throw new Error(`customers.txt: ${JSON.stringify(line)} is not a name and an address of its own, in UTF-8`);
  customers.set(parseAddress(word), name);
}
const genesis = json(env.KESTREL_GENESIS);
const ended = genesis.continues?.ancestors ?? [];
const chains = [...ended, genesis].map((it) => it.chain_id);
const start = { chain_id: chains[0], ...json("start.json") };
// The start may be in a block that a refounding has made void.
start.height = Math.min(start.height, ended.find((it) => it.chain_id === start.chain_id)?.height ?? Infinity);
const open = (file) => ({
  ...{ chain: chains[0], searches: {}, unsearched: [] },
  ...(existsSync(file) ? json(file) : { chain: start.chain_id, height: start.height, credit: {}, customers: [...customers] }),
});

// Books that an earlier program has written do not say which addresses they cover.
const given = open("books.json");
const isListed =
  given.customers && (given.hashed ?? given.height) === given.height && !Object.keys(given.credited ?? {}).length;
const file = isListed ? "books.json" : "recount.json";
const books = isListed ? given : open(file);
function endIfRecounted() {
  if (isListed || (books.chain === given.chain && books.height < given.height)) return;
  throw new Error(`books.json does not list its addresses: compare it with ${file}, which counts up to block ${books.height}`);
}

// Or a customer named "constructor" would find something there already.
Object.setPrototypeOf(books.credit, null);
const credit = (name, amount) => {
  if (name) books.credit[name] = `${BigInt(books.credit[name] ?? 0) + amount}`;
};
const [known, { searches }] = [new Map(books.customers), books];
// The books cover an address for good, even if it leaves the file.
for (const [address, name] of known) if (!customers.has(address)) customers.set(address, name);
// A new address may have been paid in blocks that the books have passed.
for (const address of customers.keys()) if (!known.has(address)) searches[address] = { top: books.height };
books.customers = [...customers];

// What an address pays to itself, as a cancel does, is no deposit.
const deposits = (transfers) => transfers.filter(({ from, to }) => from !== to);
const resume = (client) => client.watch(customers.keys(), books.height + 1, { after: books.hash, chain: books.chain });
function take({ height, hash, timestamp, transfers }) {
  for (const { to, amount } of deposits(transfers)) credit(customers.get(to), amount);
  return Object.assign(books, { height, hash, hashed: height, timestamp });
}

// After a refounding, the books must end at the very block that the new genesis names. Nothing is saved before.
for (const end of ended.slice(Math.max(chains.indexOf(books.chain), 0))) {
  if (books.height < end.height) {
    if (!env.OLD_API) throw new Error(`the books lack blocks of the chain ${end.chain_id}: set OLD_GENESIS and OLD_API`);
    const old = { url: env.OLD_API.split(","), genesis: json(env.OLD_GENESIS), acceptStale: true, acceptExpired: true };
    for await (const block of resume(new Client(old))) if (take(block).height === end.height) break;
  }
  if (books.chain !== end.chain_id || books.height !== end.height || (books.hash ?? end.digest) !== end.digest)
    throw new Error(`the books have passed block ${end.height}, where their chain has ended: later credits are void`);
  for (const address in searches) searches[address] = { top: 0 };
  write(file, Object.assign(books, { chain: chains[chains.indexOf(end.chain_id) + 1], height: 0, hash: undefined, hashed: 0 }));
}

const client = new Client({
  url: env.KESTREL_API.split(","),
  genesis,
  checkpoint: json(env.KESTREL_CHECKPOINT),
  onFault: (url, fault) => console.error(`${url}: ${fault}`),
});

// Reads backwards until deposits explain an address's balance, or if it has spent any, to the start.
async function search() {
  const added = Object.keys(searches).filter((address) => !searches[address].next);
  if (added.length > 0) await client.account(added[0], { minHeight: books.height }); // No later answer is older.
  const isFirstChain = start.chain_id === books.chain;
  const note = (address, next, left) => {
    const isExplained = left === 0n && !searches[address].hasSpent;
    if (!isExplained && next > (isFirstChain ? start.height : 0))
      return Object.assign(searches[address], { next, left: `${left}` });
    if (!isExplained && !isFirstChain) books.unsearched.push(address);
    delete searches[address];
  };
  (await client.accounts(added)).forEach(({ height, balance, nonce }, at) => {
    searches[added[at]].hasSpent = nonce > 0n;
    note(added[at], height, balance);
  });
  for (let open; (open = Object.keys(searches)).length > 0; ) {
    const height = open.reduce((most, address) => Math.max(most, searches[address].next), 0);
    const paid = new Map(open.filter((it) => searches[it].next === height).map((it) => [it, 0n]));
    const { value } = await client.watch(paid.keys(), height, { chain: books.chain })[Symbol.asyncIterator]().next();
    for (const { to, amount } of deposits(value.transfers)) if (paid.has(to)) paid.set(to, paid.get(to) + amount);
    for (const [address, amount] of paid) {
      if (amount > 0n && height <= searches[address].top) credit(customers.get(address), amount);
      note(address, height - 1, BigInt(searches[address].left) - amount);
    }
  }
}
// It runs beside the watch, so that no other deposit waits for it.
(async () => {
  while (Object.keys(searches).length > 0) {
    await search().catch((error) => {
      for (const [address, { top, next = top }] of Object.entries(searches))
        console.error(`deposits to ${address} up to block ${Math.min(top, next)} are not credited yet: ${error}`);
    });
    write(file, books);
    await sleep(60_000, null, { ref: false });
  }
})();

if (!isListed) write(file, books);
endIfRecounted();
for await (const block of resume(client)) {
  write(env.KESTREL_CHECKPOINT, client.checkpoint);
  // One transaction: the credits, and how far the watch and the searches have come.
  write(file, take(block));
  endIfRecounted();
}
