// What a block's records say under protocol 3: the terms of transfers, their fees, and the trailer.

import { fromHex, hash, type Hex, text, toHex } from "./bytes.js";
import type { Fees } from "./genesis.js";
import { decodeTransfers, PAYLOAD_BYTES, TRANSFER_BYTES } from "./transfer.js";

/** The sender of every note. */
export const MARK = toHex(text("kestrel/note/v1")).padEnd(64, "0");
export const REFERENCE = /^[ -~]{0,38}$/;

/** No block above `lastHeight` can hold it. Honest leaders also go by the second. */
export interface Deadline {
  lastHeight: bigint;
  lastSecond: bigint;
}

export const NO_DEADLINE: Deadline = { lastHeight: 2n ** 64n - 1n, lastSecond: 2n ** 64n - 1n };

export interface FinalTransfer {
  /** No other final transfer has it. */
  id: Hex;
  from: Hex;
  to: Hex;
  /** What the recipient got. The sender paid the fees on top of it. */
  amount: bigint;
  nonce: bigint;
  /** Among the block's records, from 0. */
  place: number;
  /** What the sender paid on top. It is left out if a block from before protocol 3 does not show that. */
  fee?: bigint;
  /** The payer's text, if there is any. It may repeat. */
  reference?: string;
}

/** What the last 64 bytes of a payment say, unless they are the signature of a plain transfer. */
export function termsOf(tail: Hex) {
  if (!/ff$/i.test(tail)) return undefined;
  const bytes = fromHex(tail, 64);
  return {
    lastHeight: BigInt(`0x${tail.slice(0, 16)}`),
    lastSecond: BigInt(`0x${tail.slice(16, 32)}`),
    salt: tail.slice(32, 48),
    seals: bytes[24]!,
    reference: String.fromCharCode(...bytes.subarray(25, 63)).replace(/\0+$/, ""),
  };
}

/** `madeAccount` is undefined in a block without a trailer. */
export function finalTransfer(
  record: Uint8Array,
  place: number,
  fees: Fees,
  madeAccount?: boolean,
): FinalTransfer {
  const { signature, ...transfer } = decodeTransfers(record)[0]!;
  const { seals = 0, reference } = termsOf(signature) ?? {};
  const fee = fees.transfer * BigInt(1 + seals) + (madeAccount ? fees.account : 0n);
  const isShown = madeAccount !== undefined || !fees.account || transfer.from === transfer.to;
  const id = hash(record.subarray(0, PAYLOAD_BYTES));
  return { id, ...transfer, place, ...(isShown && { fee }), ...(reference && { reference }) };
}

/** Whether the record at a place made an account, if the block has a trailer to say so. */
export function trailerOf(body: Uint8Array): ((place: number) => boolean) | undefined {
  const last = body.length - TRANSFER_BYTES;
  if (last < 0 || toHex(body.subarray(last, last + 32)) !== MARK) return undefined;
  const first =
    last - TRANSFER_BYTES * Number(`0x${toHex(body.subarray(last + 72, last + PAYLOAD_BYTES))}`);
  return (place) => {
    // The bits follow the timestamp, 64 bytes to a note.
    const at = 8 + (place >> 3);
    return Boolean(
      (body[first + TRANSFER_BYTES * (at >> 6) + PAYLOAD_BYTES + (at & 63)]! >> (place & 7)) & 1,
    );
  };
}
