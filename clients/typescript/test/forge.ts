// What an attacker who holds the validators' keys can make.

import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { frame, fromHex, hash, join, text, toHex, uint } from "../src/bytes.js";
import type { AccountAnswer, BlockAnswer, Genesis, Transfer, ValidatorSet } from "../src/index.js";
import { encodeTransfer } from "../src/transfer.js";
import { setDigest } from "../src/validators.js";
import { derive } from "./network.js";

const scheme = bls.shortSignatures;

const secrets = new Map(
  [0, 1, 2, 3, 4].map((node) => {
    const field = { p: bls.fields.Fr.ORDER, m: 1, k: 128, expand: "xmd", hash: sha256 } as const;
    const seed = fromHex(derive("node", node));
    const secret = uint(
      32,
      hash_to_field(seed, 1, { ...field, DST: "kestrel/vote-key/v1" })[0]![0]!,
    );
    return [scheme.getPublicKey(secret).toHex(), secret];
  }),
);

/** A made-up block at `height`, which the first `signers` of `set` sign. */
type Forgery = { height: number; set: ValidatorSet; signers: number; ageMs?: number };

/** An answer that `address` holds 127. */
export function forge(genesis: Genesis, address: string, forgery: Forgery): AccountAnswer {
  const [key, value] = [hash(fromHex(address)), "7f00"];
  const root = hash(fromHex(`00${key}${value}`));
  const { header, certificate } = certify(genesis, forgery, root, hash());
  const proof = { path: `40${key}02${value}`, headers: [header], certificate };
  const { height } = forgery;
  return { height, state_root: root, exists: true, balance: "127", nonce: "0", proof };
}

/** A block that holds `transfer`. */
export function forgeBlock(genesis: Genesis, transfer: Transfer, forgery: Forgery): BlockAnswer {
  const body = hash(text("kestrel/body/v1"), encodeTransfer(transfer));
  const { header, certificate } = certify(genesis, forgery, hash(), body);
  const transfers = [{ ...transfer, amount: `${transfer.amount}`, nonce: `${transfer.nonce}` }];
  return { header, certificate: { encoded: certificate, headers: [] }, transfers };
}

function certify(
  genesis: Genesis,
  { height, set, signers, ageMs = 0 }: Forgery,
  root: string,
  body: string,
) {
  const epoch = Math.floor(height / genesis.epoch_blocks);
  const zeros = (length: number) => new Uint8Array(length);
  const header = join(
    ...[uint(8, height), zeros(32), uint(8, Date.now() - ageMs), fromHex(root), fromHex(body)],
    ...[fromHex(setDigest(set)), uint(8, epoch), zeros(150)],
  );

  const digest = fromHex(hash(text("kestrel/header/v1"), header));
  const varint = epoch < 128 ? [epoch] : [epoch | 128, epoch >> 7];
  const proposal = join(Uint8Array.of(...varint, 1, 0), digest, zeros(68));
  const namespace = [text("kestrel/consensus/v1"), fromHex(genesis.chain_id), text("_FINALIZE")];
  const dst = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  const message = scheme.hash(frame(namespace, proposal), dst);
  const votes = set.validators
    .slice(0, signers)
    .map((signer) => scheme.sign(message, secrets.get(signer.vote_key)!));
  const bitmap = join(uint(8, set.validators.length), uint(1, 2 ** signers - 1));
  const certificate = toHex(join(proposal, bitmap, scheme.aggregateSignatures(votes).toBytes()));
  return { header: toHex(header), certificate };
}
