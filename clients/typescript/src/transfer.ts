// Keys and the transfers that they sign.

import { ed25519 } from "@noble/curves/ed25519.js";
import { frame, fromHex, hash, type Hex, join, text, toHex, uint } from "./bytes.js";

export interface Transfer {
  from: Hex;
  to: Hex;
  amount: bigint;
  nonce: bigint;
  signature: Hex;
}

/** An account's secret. It is a private field, so that no log or JSON shows it. */
export class AccountKey {
  readonly address: Hex;
  readonly #secret: Uint8Array;

  /** From the 32 bytes of a key file. */
  constructor(secret: Uint8Array | Hex) {
    this.#secret = typeof secret === "string" ? fromHex(secret.trim(), 32) : secret.slice();
    this.address = toHex(ed25519.getPublicKey(this.#secret));
  }

  sign(chainId: Hex, payment: Pick<Transfer, "to" | "amount" | "nonce">): Transfer {
    const { to, amount, nonce } = payment;
    if (amount < 1n) throw new RangeError("an amount is at least 1");
    const unsigned = { from: this.address, to: to.toLowerCase(), amount, nonce };
    const message = frame([text("kestrel/transfer/v1"), fromHex(chainId, 32)], payload(unsigned));
    return { ...unsigned, signature: toHex(ed25519.sign(message, this.#secret)) };
  }
}

export function transferId(transfer: Transfer): Hex {
  return hash(payload(transfer));
}

export function encodeTransfer(transfer: Transfer): Uint8Array {
  return join(payload(transfer), fromHex(transfer.signature, 64));
}

function payload({ from, to, amount, nonce }: Omit<Transfer, "signature">): Uint8Array {
  return join(fromHex(from, 32), fromHex(to, 32), uint(8, amount), uint(8, nonce));
}
