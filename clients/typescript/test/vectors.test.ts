// The worked examples of docs/protocol.md and docs/ledger-vectors.json.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decode, fromHex, toHex } from "../src/bytes.js";
import { AccountKey, encodeTransfer, transferId, Trust, VerificationError } from "../src/index.js";
import { formatAddress, parseAddress } from "../src/index.js";
import { lookUp } from "../src/trie.js";

const file = new URL("../../../../docs/ledger-vectors.json", import.meta.url);
const vectors = JSON.parse(readFileSync(file, "utf8"));
const { genesis, blocks, sets } = vectors;

test("a transfer is signed to the very bytes", () => {
  const key = new AccountKey(vectors.accounts[0].secret);
  const payment = { to: vectors.transfer.json.to, amount: 300n, nonce: 0n };
  const transfer = key.sign(genesis.chain_id, payment);
  assert.equal(toHex(encodeTransfer(transfer)), vectors.transfer.bytes);
  assert.equal(transferId(transfer), vectors.transfer.id);
  assert.throws(() => key.sign(genesis.chain_id, { ...payment, amount: 1n << 64n }), RangeError);
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { address: vectors.accounts[0].checksummed });
});

test("an address has the node's checksum, which no wrong character passes", () => {
  for (const { address, checksummed } of vectors.accounts) {
    assert.equal(formatAddress(address), checksummed);
    assert.equal(parseAddress(checksummed.toUpperCase()), address);
    assert.throws(() => parseAddress(address), RangeError);
  }
  const [{ secret, checksummed }] = vectors.accounts;
  const key = new AccountKey(secret);
  for (let place = 0; place < checksummed.length; place++) {
    const wrong = checksummed[place] === "q" ? "p" : "q";
    const to = checksummed.slice(0, place) + wrong + checksummed.slice(place + 1);
    assert.throws(() => key.sign(genesis.chain_id, { to, amount: 1n, nonce: 0n }), RangeError);
  }
});

test("a varint has one form", () => {
  const read = (hex: string) => decode(fromHex(hex), (it) => [it.varint(), it.varint()].join());
  for (const { value, balance, nonce } of vectors.account_values) {
    assert.equal(read(value), `${balance},${nonce}`);
  }
  for (const bad of ["800000", "ffffffffffffffffff0200", "00", "000000"]) {
    assert.throws(() => read(bad), VerificationError);
  }
});

test("paths prove accounts and absences, and no bit of them can change", () => {
  for (const account of vectors.accounts) {
    const path = fromHex(account.path_at_height_1);
    const read = (path: Uint8Array) => lookUp(blocks[1].state_root, path, account.key);
    assert.equal(read(path) === null, account === vectors.accounts.at(-1));
    for (let bit = 0; bit < 8 * path.length; bit++) {
      const flipped = path.map((byte, index) =>
        index === bit >> 3 ? byte ^ (1 << (bit % 8)) : byte,
      );
      assert.throws(() => read(flipped), VerificationError);
    }
  }
});

test("a block is final through its own certificate or a descendant's", () => {
  const trust = new Trust(genesis);
  const { headers, certificate } = vectors.block_1_through_block_2;
  const own = vectors.certificate_of_block_1.bytes;
  assert.equal(trust.verifyFinal([blocks[1].header], own).digest, blocks[1].digest);
  assert.equal(trust.verifyFinal(headers, certificate).digest, blocks[1].digest);
  assert.throws(
    () => trust.verifyFinal([blocks[0].header, headers[1]], certificate),
    /not a chain/,
  );
  assert.throws(() => trust.verifyFinal(headers, own), /another block/);
  for (const signature of ["c0" + "00".repeat(47), "ff".repeat(48), certificate.slice(-96)]) {
    const forged = own.slice(0, -96) + signature;
    assert.throws(() => trust.verifyFinal([blocks[1].header], forged), /does not hold/);
  }
});

test("a handover leads to the next set, and retires the last", () => {
  const trust = new Trust(genesis);
  const verify = (it: typeof vectors) => trust.verifyFinal([it.header], it.certificate);
  assert.deepEqual(trust.checkpoint.set, sets[0].set);
  assert.throws(() => verify(vectors.after_handover), { name: "UnknownSetError" });
  trust.advance(vectors.handover);
  assert.deepEqual(trust.checkpoint.set, sets[1].set);
  assert.equal(verify(vectors.after_handover).height, 8);
  assert.throws(() => trust.advance(vectors.handover), /older/);
  assert.throws(() => verify(vectors.must_fail.retired_set_after_handover), /retired/);
  assert.throws(() => verify(vectors.must_fail.short_of_a_quorum), /short of a quorum/);
});

test("trust passes through a new key, new governors and a switch of protocol", () => {
  const trust = new Trust(genesis);
  const { handover, set, after_handover: after } = vectors.amendments;
  [vectors.handover, handover].forEach((it) => trust.advance(it));
  assert.deepEqual(trust.checkpoint.set, set.set);
  assert.equal(trust.verifyFinal([after.header], after.certificate).height, 16);
});

test("the id of a chain that continues others covers each of them, and the salt", () => {
  const later = vectors.genesis_that_continues;
  assert.equal(new Trust(later).checkpoint.chain_id, later.chain_id);
  const { ancestors, salt } = later.continues;
  for (const continues of [
    undefined,
    { ancestors, salt: later.chain_id },
    { ancestors: ancestors.map((it: object) => ({ ...it, height: 999 })), salt },
  ])
    assert.throws(() => new Trust({ ...later, continues }), /chain id/);
});

test("a changed genesis and another chain's checkpoint are refused", () => {
  assert.throws(() => new Trust({ ...genesis, epoch_blocks: 9 }), /chain id/);
  const checkpoint = { chain_id: "00".repeat(32), set: sets[1].set };
  assert.throws(() => new Trust(genesis, checkpoint), /another chain/);
});
