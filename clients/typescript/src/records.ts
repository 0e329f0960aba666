// The records that protocol 3 adds to a block: transfers with terms, the notes that seal them, and the trailer.

import { ed25519 } from "@noble/curves/ed25519.js";
import { frame, fromHex, hash, type Hex, text, toHex } from "./bytes.js";
import {
  encodeTransfer,
  isSigned,
  PAYLOAD_BYTES,
  type Transfer,
  TRANSFER_BYTES,
} from "./transfer.js";

/** The sender of every note. */
export const MARK = toHex(text("kestrel/note/v1")).padEnd(64, "0");
const BUNDLE = text("kestrel/bundle/v1");

/** What the last 64 bytes of a payment say. A plain transfer has no seals and no reference. */
export function termsOf(tail: Uint8Array): { seals: number; reference: string } | undefined {
  if (tail[63] !== 0xff) return undefined;
  return {
    seals: tail[24]!,
    reference: String.fromCharCode(...tail.subarray(25, 63)).replace(/\0+$/, ""),
  };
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

/** Whether the key that is its sender has signed the record at a `place` of a block, alone or in a bundle. */
export function isSignedIn(chainId: Hex, records: Transfer[], place: number): boolean {
  const sealsAt = (at: number) => {
    const record = records[at];
    return record && record.from !== MARK ? termsOf(fromHex(record.signature))?.seals : undefined;
  };
  if (sealsAt(place) === undefined) return isSigned(chainId, records[place]!);
  let [first, last] = [place, place];
  while (sealsAt(first - 1) === 0) first--;
  while (sealsAt(last) === 0) last++;
  const seal = records[last + 1];
  if (sealsAt(last) !== 1 || !seal) return false;
  const digest = fromHex(hash(BUNDLE, ...records.slice(first, last + 1).map(encodeTransfer)));
  const message = frame([BUNDLE, fromHex(chainId, 32)], digest);
  return ed25519.verify(fromHex(seal.signature), message, fromHex(records[place]!.from), {
    zip215: true,
  });
}
