// Replays clients/vectors/, whose README has the format. No network runs.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { holdingOf } from "../src/answers.js";
import {
  encodeUnit,
  idOf,
  isCancel,
  isSignedUnit,
  partsOf,
  toOneself,
  unitAt,
  unitOf,
} from "../src/bundle.js";
import { fromHex, hash, type Hex, join, list, toHex, uint } from "../src/bytes.js";
import { expectSignatures } from "../src/curve.js";
import { feesOf } from "../src/genesis.js";
import {
  AccountKey,
  Client,
  type FinalPayment,
  loadProposal,
  makePolicy,
  type Proposal,
  proposalMessage,
} from "../src/index.js";
import {
  saveProposal,
  sealProposal,
  signProposal,
  Trust,
  VerificationError,
  verifyReceipt,
} from "../src/index.js";
import { successorOf } from "../src/payment/signing.js";
import { decodeClaim, FEES_KEY, paymentIn, type StateProof } from "../src/receipt.js";
import { MARK, termsOf, trailerOf } from "../src/records.js";
import { type Page, Walk } from "../src/statement.js";
import { decodeTransfers, encodeTransfer } from "../src/transfer.js";
import { lookUpAll } from "../src/trie.js";

const [three, paying] = ["protocol-3", "paying"].map((it) =>
  JSON.parse(readFileSync(`../vectors/${it}.json`, "utf8")),
);
const [trust, fees, [chain]] = [new Trust(paying.genesis), feesOf(paying.genesis), three.chains];
const key = new AccountKey(paying.secrets[0]);
const words = (text: string) => text.split(" ").filter(Boolean);
const decoded = (hex: Hex) => decodeTransfers(fromHex(hex));
const records = (numbers: string) =>
  decoded(
    words(numbers)
      .map((it) => three.records[it])
      .join(""),
  );

function unitsOf(body: string) {
  const [all, units] = [records(body), []] as [
    ReturnType<typeof records>,
    ReturnType<typeof records>[],
  ];
  for (let at = 0; all[at] && all[at]!.from !== MARK; at += units.at(-1)!.length)
    units.push(unitAt(all, at));
  return units;
}

for (const [library, count] of [
  ["noble", 0],
  ["libsodium", 1000],
] as const) {
  test(`with ${library}, bundles, cancels and successors are signed to the very bytes`, async () => {
    await expectSignatures(count);
    for (const it of three.bundles) {
      const unit = records(it.records);
      const { from, nonce, signature } = unit[0]!;
      const policy = it.threshold ? { policy: makePolicy(it.threshold, it.keys) } : {};
      const draft = { from, nonce, parts: partsOf(unit), ...termsOf(signature)!, ...policy };
      let proposal: Proposal = { chainId: three.chain_id, ...draft, unusedAt: 0, signatures: {} };
      for (const secret of it.secrets) proposal = signProposal(proposal, new AccountKey(secret));
      assert.deepEqual([unitOf(sealProposal(proposal)), idOf(unit)], [unit, it.id]);
    }
    const { chain_id } = paying.genesis;
    const [cancel] = toOneself(key, chain_id, paying.cancel.nonces.map(BigInt));
    assert.deepEqual([encodeUnit(cancel!), isCancel(cancel!)], [paying.cancel.records, true]);
    assert.ok(!isCancel(toOneself(key, chain_id, [0n, 0n], "unused nonce")[0]!));
    for (const { lost, nonce, records } of [paying.successor, paying.plain_successor])
      assert.equal(encodeUnit(successorOf(key, chain_id, decoded(lost), BigInt(nonce))), records);
  });

  test(`with ${library}, only a sound and signed unit counts as a rival`, async () => {
    await expectSignatures(count);
    for (const { body, ids } of chain.blocks) {
      assert.equal(hash(...unitsOf(body).map((it) => fromHex(idOf(it)))), ids);
      assert.ok(unitsOf(body).every((it) => isSignedUnit(three.chain_id, it)));
    }
    const sound = (height: number, count: number) =>
      [...Array(count).keys()].filter((at) =>
        isSignedUnit(three.chain_id, records(chain.blocks[height - 1].candidates[at])),
      );
    // The first candidates are flawed bundles. One that is too late is sound all the same, and ZIP 215
    // takes a plain transfer from a key of small order.
    assert.deepEqual([sound(1, 12), sound(2, 30)], [[11], [11, 26]]);
  });
}

test("the command's proposals are read, written and sealed", () => {
  for (const it of paying.proposals) {
    const proposal = loadProposal(JSON.stringify(it.proposal));
    assert.deepEqual(JSON.parse(saveProposal(proposal)), it.proposal);
    assert.equal(toHex(proposalMessage(proposal)), it.message);
    assert.equal(sealProposal(proposal).bundle, it.records);
    assert.throws(() => sealProposal({ ...proposal, nonce: 9n }), /has not signed/);
  }
});

/** The receipts of a block's payments, and its leaf. */
function receiptsOf(height: number, { body, timestamp }: { body: string; timestamp: number }) {
  const [own, made] = [unitsOf(body).flat(), trailerOf(fromHex(encodeUnit(records(body))))!];
  const pages = Array.from({ length: Math.ceil(own.length / 8) }, (_, j) => {
    const page = own.slice(8 * j, 8 * j + 8).map(encodeTransfer);
    return {
      page,
      bits: uint(
        1,
        page.reduce((bits, _, at) => bits | (+made(8 * j + at) << at), 0),
      ),
    };
  });
  const levels = [
    pages.map(({ page, bits }, j) => fromHex(hash(uint(1, 0), uint(2, j), bits, ...page))),
  ];
  for (let last; (last = levels.at(-1)!).length > 1;) {
    const pair = (it: Uint8Array, other?: Uint8Array) =>
      other ? fromHex(hash(uint(1, 1), it, other)) : it;
    levels.push(last.flatMap((it, at, all) => (at % 2 ? [] : [pair(it, all[at + 1])])));
  }
  const dated = join(uint(8, timestamp), uint(2, own.length));
  const receipts = own.flatMap(({ from }, place) => {
    const { page, bits } = pages[place >> 3]!;
    const path = levels.flatMap((it, up) => it[((place >> 3) >> up) ^ 1] ?? []);
    const head = join(fromHex(three.chain_id), uint(8, height), dated, uint(2, place), bits);
    return from === MARK ? [] : [join(head, list(page), list(path))];
  });
  return { receipts, leaf: fromHex(hash(dated, ...levels.at(-1)!)) };
}

type Value = { height: number; balance: bigint; nonce: bigint };

function isComplete(address: Hex, [opening, closing]: Value[], rows: FinalPayment[]): boolean {
  const { height, balance, nonce } = opening!;
  const anchor = { chain_id: "", address, height, balance: `${balance}`, nonce: `${nonce}` };
  const now = { ...closing!, exists: true, timestamp: 0 };
  const [walk, newest] = [
    new Walk(trust, address, now, { fromHeight: height + 1 }, [anchor]),
    [...rows].reverse(),
  ];
  try {
    if (walk.next) walk.take({ payments: newest } as unknown as Page, newest);
  } catch (error) {
    if (error instanceof VerificationError) return false;
    throw error;
  }
  assert.ok(walk.statement().completeAbove! <= height);
  return walk.statement().lines.length === rows.length;
}

test("receipts and statements have the verdicts of the model", () => {
  const rows: FinalPayment[] = chain.blocks.flatMap((block: any, at: number) => {
    const { receipts, leaf } = receiptsOf(at + 1, block);
    const proven = receipts.map((it) => paymentIn(decodeClaim(toHex(it)), leaf, fees));
    assert.deepEqual(
      [hash(...receipts), proven.map((it) => it.fee).join(" ")],
      [block.receipts, block.fees],
    );
    return proven;
  });
  for (const { address, between, rows: named, complete } of chain.statements) {
    const valueAt = (height: number) => {
      const first = chain.state[hash(fromHex(address))];
      let { balance, nonce } = holdingOf(first ? fromHex(first) : null);
      for (const { from, to, amount, fee } of rows.filter((it) => it.height <= height)) {
        if (to === address) balance += amount;
        if (from === address) [balance, nonce] = [balance - amount - fee!, nonce + 1n];
      }
      return { height, balance, nonce };
    };
    const own = words(named).map((name) => rows.find((it) => `${it.height}.${it.place}` === name)!);
    assert.equal(isComplete(address, words(between).map(Number).map(valueAt), own), complete);
  }
});

test("a receipt checks offline, and no byte of its record or its block can change", () => {
  const file = fromHex(paying.receipt.file);
  const strings = (it: object) => Object.entries(it).map(String).sort();
  assert.deepEqual(strings(verifyReceipt(trust, file).payment), strings(paying.receipt.payment));
  for (let at = 0; at < 199; at++) {
    const changed = file.map((byte, place) => (place === at ? byte ^ 4 : byte));
    assert.throws(() => verifyReceipt(trust, changed), VerificationError);
  }
});

test("the genesis shows that a receipt's block is lost", async () => {
  const file = new URL("../../../../docs/ledger-vectors.json", import.meta.url);
  const genesis = JSON.parse(readFileSync(file, "utf8")).genesis_that_continues;
  const fetch = async () =>
    Response.json({ code: "not_found", message: "", retryable: false }, { status: 404 });
  const client = new Client({ url: "http://node.invalid", genesis, fetch });
  for (const { chain_id, height } of genesis.continues.ancestors) {
    const rest = fromHex(paying.receipt.file).subarray(40);
    const renew = (at: number) => client.renew(join(fromHex(chain_id), uint(8, at), rest));
    await assert.rejects(renew(height + 1), { name: "InputError", code: "lost" });
    await assert.rejects(renew(height), { code: "not_found" });
  }
});

test("a page of a real node is complete only with every row", () => {
  const values = ({ headers, certificate, path }: StateProof, keys: Hex[]) =>
    lookUpAll(trust.verifyFinal(headers, certificate!).stateRoot, fromHex(path), keys);
  assert.equal(
    holdingOf(values(paying.fees.proof, [FEES_KEY])[0]!).balance,
    BigInt(paying.fees.total),
  );
  const claims = (paying.page.receipts as Hex[]).map(decodeClaim).reverse();
  const leaves = values(
    paying.page.proof,
    claims.map((it) => it.key),
  );
  const anchors = paying.anchors.map((it: any) => ({
    height: it.height,
    balance: BigInt(it.balance),
    nonce: BigInt(it.nonce),
  }));
  const rows = claims
    .map((it, at) => paymentIn(it, leaves[at]!, fees))
    .filter((it) => it.height > anchors[0].height);
  assert.ok(isComplete(key.publicKey, anchors, rows));
  for (const row of rows)
    assert.ok(
      !isComplete(
        key.publicKey,
        anchors,
        rows.filter((it) => it !== row),
      ),
    );
  // A missing debit shows without an anchor too.
  const gap = rows.filter((it) => it.nonce !== 3n).reverse();
  const walk = new Walk(trust, key.publicKey, anchors[1], { fromHeight: 6 }, []);
  assert.throws(() => walk.take({ payments: gap } as unknown as Page, gap), VerificationError);
});
