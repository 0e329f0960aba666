// The client against real nodes, and against a liar who stands between. The tests run in order.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { hash, toHex, uint, fromHex } from "../src/bytes.js";
import { AccountKey, type AccountAnswer, Client, ConflictError } from "../src/index.js";
import { addressToHex, formatAddress, loadPayment, savePayment } from "../src/index.js";
import { Trust, verifyBlock } from "../src/index.js";
import { forge, forgeBlock } from "./forge.js";
import { derive, Network } from "./network.js";

const network = new Network();
const spender = (index: number) => new AccountKey(derive("account", index));
const stranger = (index: number) => derive("address", 1_000_000 + index);
const address = addressToHex(spender(0).address);

/** A way to the nodes that rewrites the good answers of one route. */
function lying(route: string, lie: (answer: any) => unknown): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!response.ok || !`${url}`.includes(route)) return response;
    return Response.json(await lie(await response.json()));
  };
}

function askLiar(lie: (answer: AccountAnswer) => unknown, about = address) {
  return network.client({ fetch: lying("/accounts/", lie) }).account(about, { minHeight: 1 });
}

describe("a real network", () => {
  before(() => network.start());
  after(() => network.stop());

  test("a client waits out the start, a dead node and retryable refusals", async () => {
    const { height } = await network.client().account(address, { minHeight: 1 });
    let refusals = 0;
    const counting: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (response.status === 503) refusals++;
      return response;
    };
    const client = network.client({ url: ["http://127.0.0.1:2", network.url(4)], fetch: counting });
    const never = { minHeight: 1_000_000, signal: AbortSignal.timeout(300) };
    await assert.rejects(client.account(address, never), { code: "timeout" });
    for (let ahead = height + 2; refusals === 0; ahead *= 2) {
      assert.ok((await client.account(address, { minHeight: ahead })).height >= ahead);
    }
  });

  test("a validator and a follower both show that an answer is recent", async () => {
    for (const node of [0, 4]) {
      const client = network.client({ url: network.url(node) });
      assert.ok((await client.recentAccount(address, { minHeight: 1 })).height >= 1);
    }
  });

  test("a payment becomes final, and turns an absence into a balance", async () => {
    const client = network.client({ url: network.url(4) });
    assert.equal((await client.account(stranger(0))).exists, false);
    const transfer = await client.prepare(spender(1), formatAddress(stranger(0)), 300n);
    const receipt = await client.send(transfer);
    assert.equal((await client.account(stranger(0))).balance, 300n);
    const { balance, nonce } = await client.account(transfer.from);
    assert.deepEqual({ balance, nonce }, { balance: 999_999_700n, nonce: 1n });
    assert.deepEqual(await client.send(transfer), receipt);
    await assert.rejects(client.send({ ...transfer, nonce: 1n }), { code: "bad_signature" });
  });

  test("of two transfers with one nonce, one is final and the other provably lost", async () => {
    // Neither is posted until both have seen the nonce unused.
    let release = () => {};
    const both = new Promise<void>((resolve) => (release = resolve));
    let posts = 0;
    const client = network.client({
      fetch: async (url, init) => {
        if (init?.body) await (++posts === 2 ? release() : both);
        return fetch(url, init);
      },
    });
    const rivals = await Promise.all([1n, 2n].map((it) => client.prepare(spender(2), address, it)));
    const outcomes = await Promise.all(rivals.map((it) => client.send(it).catch((error) => error)));
    assert.equal(outcomes.filter((it) => it instanceof ConflictError).length, 1);
    assert.equal(outcomes.filter((it) => it.id).length, 1);
    assert.equal(outcomes[0].height, outcomes[1].height);
  });

  test("equal payments made at once get as many receipts as are paid", async () => {
    const clients = [network.client(), network.client({ url: network.url(2) })];
    const twins = await Promise.all(
      [0, 0, 1].map((it) => clients[it]!.prepare(spender(5), stranger(5), 1n)),
    );
    const outcomes = await Promise.all(
      twins.map((it, index) => clients[index >> 1]!.send(it).catch((error) => error)),
    );
    assert.equal(outcomes.filter((it) => it.id).length, 1);
    assert.equal(outcomes.filter((it) => it instanceof ConflictError).length, 2);
    assert.equal((await clients[0]!.account(stranger(5))).balance, 1n);
  });

  test("a saved payment is paid once, also where no node recalls its id", async () => {
    const saved = savePayment(await network.client().prepare(spender(6), stranger(6), 1n));
    const receipt = await network.client().send(loadPayment(saved));
    const forgetful = lying("/transfers/", () => ({ status: "dropped" }));
    const client = network.client({ fetch: forgetful });
    assert.deepEqual(await client.send(loadPayment(saved)), receipt);
    assert.equal((await client.account(stranger(6))).balance, 1n);
  });

  test("a payroll gives each row's outcome, through a node with little room and again from its file", async () => {
    const orders = Array.from({ length: 300 }, (_, at) => ({
      to: stranger(100 + at),
      amount: BigInt(at + 1),
    }));
    const cramped: typeof fetch = async (url, init) =>
      init?.body instanceof Uint8Array && init.body.length > 100 * 144
        ? Response.json({ code: "mempool_full", retryable: true }, { status: 429 })
        : fetch(url, init);
    const client = network.client({ fetch: cramped });
    const payments = await client.prepareAll(spender(10), orders);
    const spoiled = payments.map((it, at) => (at === 200 ? { ...it, amount: 9n } : it));
    await assert.rejects(client.sendAll(spoiled), { code: "bad_signature", message: /index 200/ });
    await assert.rejects(
      client.prepareAll(spender(10), [...orders, { to: address, amount: 999_999_999n }]),
      { code: "insufficient_funds" },
    );
    await client.send(await client.prepare(spender(10), address, 1n));

    const outcomes = await client.sendAll(payments);
    const statuses = outcomes.map((it) => it.status);
    assert.deepEqual(statuses, ["never", ...Array(299).fill("paid")]);
    const forgetful = network.client({
      fetch: lying("/transfers/", () => ({ status: "dropped" })),
    });
    const again = await forgetful.sendAll(payments.map(savePayment).map(loadPayment).reverse());
    assert.deepEqual(again.reverse(), outcomes);

    const accounts = await client.accounts(orders.map((it) => it.to));
    assert.deepEqual(
      accounts.map((it) => it.balance),
      orders.map((it, at) => (at ? it.amount : 0n)),
    );
    const before = await client.accounts(
      orders.map((it) => it.to),
      { height: payments[0]!.unusedAt },
    );
    assert.ok(before.every((it) => !it.exists && it.height === payments[0]!.unusedAt));
  });

  test("hundreds of calls at once share their requests, and an error says if a payment can still happen", async () => {
    let posts = 0;
    const client = network.client({
      fetch: (url, init) => (init?.body && posts++, fetch(url, init)),
    });
    const pay = (nonce: number) =>
      spender(11).signUnique(network.genesis.chain_id, {
        to: address,
        amount: 1n,
        nonce: BigInt(nonce),
      });
    const receipts = await Promise.all(
      Array.from({ length: 400 }, (_, at) => client.send(pay(399 - at))),
    );
    assert.equal(new Set(receipts.map((it) => it.id)).size, 400);
    assert.ok(posts < 400, `${posts} requests`);
    const read = await Promise.all(receipts.map(() => client.account(spender(11).address)));
    assert.ok(read.every((it) => it.nonce === 400n));

    const gap = client.send(pay(401), { signal: AbortSignal.timeout(300) });
    await assert.rejects(gap, { code: "timeout", mayBePaid: true, message: /same one again/ });
  });

  test("a client rejects a list of accounts that is changed, short, or of another height", async () => {
    const { height } = await network.client().account(address, { minHeight: 2 });
    const addresses = [address, stranger(99)];
    const ask = (fetch: typeof globalThis.fetch) =>
      network.client({ fetch }).accounts(addresses, { height });
    for (const change of [(it: unknown[]) => it.reverse(), (it: unknown[]) => it.slice(0, 1)]) {
      const liar = lying("/accounts", (it) => ({ ...it, accounts: change(it.accounts) }));
      await assert.rejects(ask(liar), /differs from its proof/);
    }
    const body = JSON.stringify({ addresses, height: height - 1, proof: true });
    await assert.rejects(
      ask((url, init) => fetch(url, { ...init, body })),
      /another height/,
    );
  });

  test("a client believes neither a false loss nor a false finality", async () => {
    const lost = lying("/transfers/", () => ({ status: "dropped", reason: "conflict" }));
    const transfer = await network.client().prepare(spender(3), address, 1n);
    const { height } = await network.client({ fetch: lost }).send(transfer);

    const final = lying("/transfers/", () => ({ status: "final", height }));
    const unfunded = spender(3).sign(network.genesis.chain_id, { ...transfer, nonce: 9n });
    await assert.rejects(network.client({ fetch: final }).send(unfunded), /not in the block/);
    const emptied = lying("/blocks/", (block) => ({ ...block, transfers: [] }));
    await assert.rejects(network.client({ fetch: emptied }).block(height), /not the block's/);
  });

  test("a client gets past nodes that lie, or that swallow a transfer and call it pending", async () => {
    const url = [network.url(0), network.url(1)];
    const first =
      (liar: typeof fetch): typeof fetch =>
      (to, init) =>
        (`${to}`.startsWith(url[0]!) ? liar : fetch)(to, init);
    const faults: string[] = [];
    const onFault = (url: string, fault: Error) => faults.push(`${url} ${fault.name}`);
    const inflating = first(lying("/accounts/", (it) => ({ ...it, balance: "1" })));
    const { balance } = await network
      .client({ url, fetch: inflating, onFault })
      .account(spender(9).address);
    assert.deepEqual([balance, faults], [1_000_000_000n, [`${url[0]} VerificationError`]]);

    // True, and signed by every validator, but an hour old.
    const { set } = network.client().checkpoint;
    const old = first(
      lying("/accounts/", () =>
        forge(network.genesis, address, { height: 1, set, signers: 4, ageMs: 3_600_000 }),
      ),
    );
    const heightFrom = async (url: string[]) =>
      (await network.client({ url, fetch: old }).account(address)).height;
    assert.equal(await heightFrom([url[0]!, "http://127.0.0.1:2"]), 1);
    assert.ok((await heightFrom(url)) > 1);

    const key = AccountKey.generate();
    assert.equal(new AccountKey(key.exportSecret()).address, key.address);
    const lies = [
      { rejected: [], status: "pending" },
      { rejected: [], status: "final", height: 1 },
      { rejected: [{ code: "bad_signature" }] },
    ];
    for (const lie of lies) {
      const liar = first(async (to, init) =>
        `${to}`.includes("/v1/transfers") ? Response.json(lie) : fetch(to, init),
      );
      const client = network.client({ url, fetch: liar });
      await client.send(await client.prepare(spender(8), key.address, 1n));
    }
  });

  test("a client tells its caller's mistakes from lies", async () => {
    const client = network.client();
    const { genesis } = network;
    const payment = await client.prepare(spender(9), address, 1n);
    const mistakes = [
      () => new Client({ url: "localhost:9000", genesis }),
      () => new Client({ url: network.url(0), genesis: { ...genesis, epoch_blocks: 5 } }),
      () => new AccountKey("00"),
      () => loadPayment("{}"),
      () => client.account(address.slice(1)),
      () => client.account(address, { minHeight: -1 }),
      () => client.block(0),
      () => client.watch(["kes1"], 1),
      () => client.prepare(spender(9), address, 0n),
      () => client.prepare(AccountKey.generate(), address, 1n),
      () => client.send({ ...payment, amount: 2n }),
      () => client.send({ ...payment, signature: "x" }),
    ];
    for (const mistake of mistakes) {
      await assert.rejects(async () => mistake(), { name: "InputError" }, `${mistake}`);
    }
    const garbled = network.client({
      fetch: lying("/accounts/", (it) => ({ ...it, proof: { headers: 1, certificate: 2 } })),
    });
    await assert.rejects(garbled.account(address), { name: "VerificationError" });
  });

  test("a client rejects a changed balance", async () => {
    await assert.rejects(
      askLiar((it) => ({ ...it, balance: "1" })),
      /differs from its proof/,
    );
    // The value of 1,000,000,000 with nonce 0, and of one more.
    const raise = (it: AccountAnswer) => {
      const path = it.proof.path.replace("068094ebdc0300", "068194ebdc0300");
      return { ...it, balance: "1000000001", proof: { ...it.proof, path } };
    };
    await assert.rejects(askLiar(raise, spender(9).address), /does not lead to the state root/);
  });

  test("a client rejects a stub read as absence", async () => {
    const absent = (it: AccountAnswer, path: string) => {
      return { ...it, exists: false, balance: "0", nonce: "0", proof: { ...it.proof, path } };
    };
    await assert.rejects(
      askLiar((it) => absent(it, `80${it.state_root}`)),
      /ends in a stub/,
    );

    // A true proof of an absence in the other half of the trie.
    const half = (address: string) => hash(fromHex(address)) < "8";
    let index = 1;
    while (half(toHex(uint(32, index))) === half(address)) index++;
    const elsewhere: typeof fetch = (url, init) => {
      return fetch(`${url}`.replace(address, toHex(uint(32, index))), init);
    };
    await assert.rejects(network.client({ fetch: elsewhere }).account(address), /ends in a stub/);
  });

  test("a client rejects a certificate short of a quorum", async () => {
    const { set } = network.client().checkpoint;
    const signedBy = (signers: number) =>
      forge(network.genesis, address, { height: 2, set, signers });
    assert.equal((await askLiar(() => signedBy(3))).balance, 127n, "the forger must be sound");
    await assert.rejects(
      askLiar(() => signedBy(2)),
      /short of a quorum/,
    );

    const padded = signedBy(2);
    padded.proof.certificate = padded.proof.certificate!.replace(/03(.{96})$/, "07$1");
    await assert.rejects(
      askLiar(() => padded),
      /signature does not hold/,
    );
  });

  test("a client follows changes of the set, from genesis and from a checkpoint", async () => {
    const client = network.client();
    const reach = async (serial: number) => {
      for (let height = 0; client.checkpoint.set.serial < serial;) {
        ({ height } = await client.account(address, { minHeight: height + 1 }));
      }
    };
    await network.promoteFollower();
    await reach(1);
    const midway = client.checkpoint;
    assert.equal(midway.set.validators.length, 5);
    await network.govern(`remove ${network.genesis.validators[0].mesh_key} --force`);
    await reach(2);

    const checkpoint = JSON.parse(await network.cli("validator checkpoint --home net/node1"));
    for (const start of [undefined, midway, checkpoint]) {
      const fresh = network.client({ checkpoint: start });
      await Promise.all([fresh.account(address), fresh.account(stranger(1))]);
      assert.deepEqual(fresh.checkpoint, checkpoint);
    }
    await client.send(await client.prepare(spender(4), stranger(1), 1n));

    const skipping = lying("/handovers", (it) => ({ handovers: it.handovers.slice(1) }));
    await assert.rejects(network.client({ fetch: skipping }).account(address), /unknown/);
  });

  test("a client rejects a certificate from a retired set", async () => {
    const { set } = network.client().checkpoint;
    let height = 1000;
    const retired = lying("/accounts/", () => {
      return forge(network.genesis, address, { height, set, signers: 4 });
    });
    const client = network.client({ fetch: retired });
    await client.sync();
    await assert.rejects(client.account(address), /retired set/);
    const pinned = network.client({ fetch: retired, checkpoint: client.checkpoint });
    await assert.rejects(pinned.account(address), /unknown validator set/);

    // Nor does it help to forge a height that this set once did sign.
    height = 2;
    await assert.rejects(client.account(address), /older than was asked for/);
    await assert.rejects(pinned.account(address), /older than the checkpoint/);
  });

  test("a retired set can forge neither a receipt nor a conflict", async () => {
    const { set } = network.client().checkpoint;
    const payment = await network.client().prepare(spender(7), stranger(7), 1n);
    const rival = spender(7).sign(network.genesis.chain_id, { ...payment, amount: 2n });
    for (const shown of [payment, rival]) {
      const forged = forgeBlock(network.genesis, shown, { height: 2, set, signers: 4 });
      const liar: typeof fetch = async (url, init) => {
        if (init?.body) return Response.json({ accepted: 1, rejected: [] });
        if (`${url}`.includes("/transfers/")) return Response.json({ status: "final", height: 2 });
        if (!`${url}`.includes("/blocks/")) return fetch(url, init);
        return Response.json(forged);
      };
      const client = network.client({ fetch: liar });
      await client.sync();
      const sound = verifyBlock(new Trust(network.genesis), 2, forged);
      assert.equal(sound.transfers.length, 1, "the forger must be sound");
      await assert.rejects(client.block(2), { name: "VerificationError" });
      await assert.rejects(client.send(payment), /not in the block/);
    }
  });
});
