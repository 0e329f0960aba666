// The genesis file, from which all trust follows.

import { fromHex, hash, type Hex, join, list, text, uint } from "./bytes.js";
import { check } from "./errors.js";
import { encodeGovernance, encodeValidator, sorted } from "./validators.js";
import type { Governance, Validator, ValidatorSet } from "./validators.js";

/** `genesis.json`, parsed. It must come from someone you trust, and not from the node you ask. */
export interface Genesis {
  chain_id: Hex;
  state_root: Hex;
  epoch_blocks: number;
  governance: Governance;
  validators: (Validator & { possession: Hex })[];
  /** Decimal strings. Left out when both are zero. */
  fees?: { transfer: string; account: string };
  /** That of the first block, by default 1. The chain id does not cover it. */
  protocol?: number;
  /** How long a genesis or a checkpoint may be believed, and when the chain was founded. */
  trusting?: { period_s: number; since_ms: number };
  /** The chains whose state this one took over after a disaster, oldest first. */
  continues?: { ancestors: Ancestor[]; salt: Hex };
}

/** A chain that has ended, and the last of its blocks that counts. */
export interface Ancestor {
  chain_id: Hex;
  height: number;
  digest: Hex;
}

/** What a transfer costs its sender on top of the amount. Both are burned. */
export interface Fees {
  /** For every transfer. */
  transfer: bigint;
  /** In addition, for a transfer to an address that has no account yet, or an empty one. */
  account: bigint;
}

export function feesOf({ fees }: Genesis): Fees {
  return { transfer: BigInt(fees?.transfer ?? 0), account: BigInt(fees?.account ?? 0) };
}

export function encodeAncestor({ chain_id, height, digest }: Ancestor): Uint8Array {
  return join(fromHex(chain_id, 32), uint(8, height), fromHex(digest, 32));
}

/** The first validator set. Throws unless the file's contents give its chain id. */
export function firstSet(genesis: Genesis): ValidatorSet {
  const { governance, validators, trusting, continues } = genesis;
  const fees = feesOf(genesis);
  const chainId = hash(
    text("kestrel/genesis/v1"),
    fromHex(genesis.state_root, 32),
    uint(8, genesis.epoch_blocks),
    encodeGovernance(governance),
    list(validators.map((it) => join(encodeValidator(it), fromHex(it.possession, 48)))),
    ...(fees.transfer || fees.account
      ? [uint(1, 1), uint(8, fees.transfer), uint(8, fees.account)]
      : []),
    ...(trusting ? [uint(1, 2), uint(8, trusting.period_s), uint(8, trusting.since_ms)] : []),
    ...(continues
      ? [uint(1, 3), list(continues.ancestors.map(encodeAncestor)), fromHex(continues.salt, 32)]
      : []),
  );
  check(chainId === genesis.chain_id, "the genesis file does not match its chain id");
  const members = validators.map(({ possession: _, ...validator }) => validator);
  return { first_epoch: 0, serial: 0, validators: sorted(members) };
}
