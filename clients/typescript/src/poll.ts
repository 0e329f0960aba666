// A quorum's word that the chain had gone no further than some height when a nonce was drawn. Nothing
// else shows that a block is recent: its timestamp is the word of one leader.

import { ed25519 } from "@noble/curves/ed25519.js";
import { frame, fromHex, hash, type Hex, join, text, uint } from "./bytes.js";
import { ApiError, check } from "./errors.js";
import type { Trust } from "./trust.js";
import { quorum } from "./validators.js";

/** No node passes on more levels than this, or more nonces in one. */
const MAX_LEVELS = 5;
const MAX_NONCES = 4096;

/** One validator's signed statement that it knows of nothing final above `height`. */
export interface Attestation {
  validator: Hex;
  height: number;
  blank: boolean;
  signature: Hex;
}

export interface Poll {
  /** Lists of nonces. The first holds the asker's, and each other the hash of the one before. */
  levels: Hex[][];
  attestations: Attestation[];
}

/** The least height for which all the attestations count. */
export function pollHeight({ attestations }: Poll): number {
  const areHeights = attestations.every(({ height }) => Number.isSafeInteger(height));
  check(areHeights, "an attestation has no height");
  return attestations.reduce((highest, { height }) => Math.max(highest, height), 0);
}

/**
 * Checks that a quorum of the newest set, f + 1 of them not blank, knew of nothing final above
 * `height` at some time after `nonce` was drawn.
 */
export function verifyPoll(trust: Trust, poll: Poll, nonce: Hex, height: number): void {
  const { chain_id: chainId, set } = trust.checkpoint;
  const isSmall =
    poll.levels.length <= MAX_LEVELS && poll.levels.every((it) => it.length <= MAX_NONCES);
  check(isSmall, "the poll is too large");
  let signed = nonce;
  for (const level of poll.levels) {
    check(
      Array.isArray(level) && level.includes(signed),
      "the poll was not taken for this request",
    );
    signed = hash(text("kestrel/poll/v1"), ...level.map((it) => fromHex(it, 32)));
  }
  const byKey = new Map(poll.attestations.map((it) => [it.validator, it]));
  const counted = set.validators
    .flatMap((member) => byKey.get(member.mesh_key) ?? [])
    .filter((it) => it.height <= height);
  for (const it of counted) {
    const namespace = text(it.blank ? "kestrel/blank-head/v1" : "kestrel/head/v1");
    const message = join(fromHex(chainId, 32), fromHex(signed, 32), uint(8, it.height));
    const [signature, key] = [fromHex(it.signature, 64), fromHex(it.validator, 32)];
    const holds = ed25519.verify(signature, frame([namespace], message), key, { zip215: true });
    check(holds, "an attestation's signature does not hold");
  }
  const faults = set.validators.length - quorum(set);
  const notBlank = counted.filter((it) => !it.blank).length;
  // The handover to this set is a final block, whatever its members know.
  if (height + 1 >= trust.firstHeight && counted.length >= quorum(set) && notBlank > faults) return;
  // That need be no lie: the set may have changed since the poll.
  const complaint = "too few validators attest that this is the newest block";
  throw new ApiError("not_yet_available", complaint, true);
}
