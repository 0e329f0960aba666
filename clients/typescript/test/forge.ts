// What an attacker who holds the validators' keys can make.

import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { frame, fromHex, hash, join, list, text, toHex, uint } from "../src/bytes.js";
import { type Ancestor, encodeAncestor } from "../src/genesis.js";
import type { AccountAnswer, BlockAnswer, Genesis, Transfer, ValidatorSet } from "../src/index.js";
import { encodeTransfer } from "../src/transfer.js";
import { encodeGovernance, encodeValidator, setDigest } from "../src/validators.js";
import { derive } from "./network.js";

const scheme = bls.shortSignatures;
const zeros = (length: number) => new Uint8Array(length);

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
type Forgery = {
  height: number;
  set: ValidatorSet;
  signers: number;
  ageMs?: number;
  parent?: string;
  /** The header's encoded list of changes. */
  changes?: Uint8Array;
};

/** A genesis of four validators whose keys are known here. No node runs it. */
export function forgeGenesis(
  periodS: number,
  state_root = hash(),
  ancestors?: Ancestor[],
): Genesis {
  const validators = [...secrets.keys()].slice(0, 4).map((vote_key, node) => {
    const places = { mesh_address: `a:${node + 1}`, state_address: `b:${node + 1}` };
    const mesh_key = toHex(ed25519.getPublicKey(fromHex(derive("mesh", node))));
    return { mesh_key, vote_key, ...places, possession: "00".repeat(48) };
  });
  const governance = { threshold: 1, keys: [hash()] };
  const trusting = { period_s: periodS, since_ms: Date.now() };
  const chain_id = hash(
    ...[text("kestrel/genesis/v1"), fromHex(state_root), uint(8, 4), encodeGovernance(governance)],
    list(validators.map((it) => join(encodeValidator(it), fromHex(it.possession)))),
    ...[uint(1, 2), uint(8, trusting.period_s), uint(8, trusting.since_ms)],
    ...(ancestors ? [uint(1, 3), list(ancestors.map(encodeAncestor)), zeros(32)] : []),
  );
  const continues = ancestors && { continues: { ancestors, salt: toHex(zeros(32)) } };
  return { chain_id, state_root, epoch_blocks: 4, governance, validators, trusting, ...continues };
}

/** An answer that `address` holds `balance`. That and `nonce` must be below 128. */
export function forge(
  genesis: Genesis,
  address: string,
  forgery: Forgery,
  nonce = 0,
  balance = 127,
): AccountAnswer {
  const leaf = leafOf(address, nonce, balance);
  return leaf.answer(forgery.height, certify(genesis, forgery, leaf.root));
}

type Certified = { header: string; certificate: string };

function leafOf(address: string, nonce: number, balance: number) {
  const [key, value] = [hash(fromHex(address)), toHex(Uint8Array.of(balance, nonce))];
  const root = hash(fromHex(`00${key}${value}`));
  const answer = (height: number, { header, certificate }: Certified): AccountAnswer => ({
    height,
    state_root: root,
    exists: true,
    balance: `${balance}`,
    nonce: `${nonce}`,
    proof: { path: `40${key}02${value}`, headers: [header], certificate },
  });
  return { root, answer };
}

/**
 * A chain from the height of `first` on, with a block for each of `transfers`. It answers a request for a
 * block, for headers, or for the account of `sender`, which is as of `newest`.
 */
export function forgeChain(
  genesis: Genesis,
  sender: string,
  transfers: Transfer[],
  first: Forgery,
) {
  let [forgery, nonce] = [first, 0];
  const links = transfers.map((transfer) => {
    const leaf = leafOf(sender, (nonce += Number(transfer.from === sender)), 127);
    const [own, header] = [forgery, headerOf(genesis, forgery, leaf.root, bodyOf(transfer))];
    forgery = { ...own, height: own.height + 1, parent: hash(text("kestrel/header/v1"), header) };
    let signed: Certified | undefined;
    const certified = () => (signed ??= sign(genesis, own, header));
    return { leaf, transfer, header: toHex(header), certified };
  });
  const at = (height: number) => links[height - first.height]!;
  return (url: string, newest = forgery.height - 1) => {
    const [, route, height] = url.match(/\/v1\/(\w+)\/(\d*)/) ?? [];
    const top = Number(height);
    if (route === "accounts") return at(newest).leaf.answer(newest, at(newest).certified());
    if (route === "blocks") return blockOf(at(top).transfer, at(top).certified());
    if (route !== "headers") return undefined;
    const length = top - Math.max(parseInt(url.split("down_to=")[1]!), first.height) + 1;
    return { headers: Array.from({ length }, (_, below) => at(top - below).header) };
  };
}

/** What a validator of `forgeGenesis` answers to a poll on `nonce`. */
export function attest(
  genesis: Genesis,
  node: number,
  nonce: string,
  height: number,
  blank = false,
) {
  const namespace = text(blank ? "kestrel/blank-head/v1" : "kestrel/head/v1");
  const message = frame([namespace], join(fromHex(genesis.chain_id + nonce), uint(8, height)));
  const signature = toHex(ed25519.sign(message, fromHex(derive("mesh", node))));
  return { validator: genesis.validators[node]!.mesh_key, height, blank, signature };
}

/** A block that holds `transfer`. */
export function forgeBlock(genesis: Genesis, transfer: Transfer, forgery: Forgery): BlockAnswer {
  return blockOf(transfer, certify(genesis, forgery, hash(), bodyOf(transfer)));
}

/** The same as the answer of `/v1/blocks/HEIGHT/raw?proof=true`. */
export function rawOf({ header, certificate }: BlockAnswer, transfer: Transfer): Uint8Array {
  const proof = join(list([fromHex(header)]), fromHex(certificate.encoded));
  return join(proof, fromHex(header), list([encodeTransfer(transfer)]));
}

function bodyOf(transfer: Transfer): string {
  return hash(text("kestrel/body/v1"), encodeTransfer(transfer));
}

function blockOf(transfer: Transfer, { header, certificate }: Certified): BlockAnswer {
  const transfers = [{ ...transfer, amount: `${transfer.amount}`, nonce: `${transfer.nonce}` }];
  return { header, certificate: { encoded: certificate, headers: [] }, transfers };
}

export function certify(genesis: Genesis, forgery: Forgery, root = hash(), body = hash()) {
  return sign(genesis, forgery, headerOf(genesis, forgery, root, body));
}

function headerOf(
  genesis: Genesis,
  { height, set, ageMs = 0, parent = "00".repeat(32), changes = list([]) }: Forgery,
  root: string,
  body: string,
) {
  const epoch = Math.floor(height / genesis.epoch_blocks);
  return join(
    ...[uint(8, height), fromHex(parent), uint(8, Date.now() - ageMs)],
    ...[fromHex(root), fromHex(body)],
    ...[fromHex(setDigest(set)), uint(8, epoch), zeros(148), changes],
  );
}

function sign(genesis: Genesis, { height, set, signers }: Forgery, header: Uint8Array): Certified {
  const epoch = Math.floor(height / genesis.epoch_blocks);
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
