// The two slow steps of Ed25519. Long lists have libsodium's WebAssembly do them, with the same results.

import { ed25519 } from "@noble/curves/ed25519.js";
import { fromHex, type Hex } from "./bytes.js";

/** From so many signatures on, libsodium is worth the time that it takes to load. */
const MANY = 128;

let sodium: typeof import("libsodium-wrappers-sumo").default | undefined;

/** Gets ready for so many signatures. Where WebAssembly is barred, as by a page's policy, they stay slow. */
export async function expectSignatures(count: number): Promise<void> {
  if (sodium || count < MANY) return;
  sodium = await import("libsodium-wrappers-sumo")
    .then(async ({ default: loaded }) => loaded.ready.then(() => loaded))
    .catch(() => undefined);
}

/** The encoded multiple of the base point by a secret scalar. */
export function timesBase(scalar: bigint): Uint8Array {
  const { BASE, Fn } = ed25519.Point;
  return (
    sodium?.crypto_scalarmult_ed25519_base_noclamp(Fn.toBytes(scalar)) ??
    BASE.multiply(scalar).toBytes()
  );
}

/** By ZIP 215, as on the chain. libsodium is stricter, so only its yes counts. */
export function holds(signer: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  const key = fromHex(signer, 32);
  return (
    sodium?.crypto_sign_verify_detached(signature, message, key) ||
    ed25519.verify(signature, message, key, { zip215: true })
  );
}
