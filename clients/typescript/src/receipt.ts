// Receipts, which lead from one record to its block's leaf in the state. No I/O.

import {
  decode,
  fromHex,
  hash,
  type Hex,
  join,
  list,
  type Reader,
  text,
  toHex,
  uint,
} from "./bytes.js";
import { check } from "./errors.js";
import { type Fees, feesOf } from "./genesis.js";
import { readProof } from "./header.js";
import { type FinalTransfer, finalTransfer, MARK } from "./records.js";
import { TRANSFER_BYTES } from "./transfer.js";
import { lookUp } from "./trie.js";
import type { Trust } from "./trust.js";

export const FEES_KEY = hash(text("kestrel/fees/v1"));

/** A transfer with its block. */
export interface FinalPayment extends FinalTransfer {
  height: number;
  /** The proposer's clock, in milliseconds since 1970. */
  timestamp: number;
}

export interface ProvenReceipt {
  payment: FinalPayment;
  /** That of its block: this chain, or one that it continues. */
  chainId: Hex;
  /** What proves it, as `kestrel receipt` writes that. */
  file: Uint8Array;
}

/** The way from a final header to some keys of its state, in the API's JSON. */
export interface StateProof {
  path: Hex;
  headers: Hex[];
  certificate?: Hex;
}

/** A receipt without the proof of its block's leaf. */
export type Claim = ReturnType<typeof readClaim>;

function readClaim(reader: Reader) {
  const start = reader.offset;
  const [chainId, height, timestamp] = [reader.hex(32), reader.uint(8), reader.uint(8)];
  const [count, place, bits] = [reader.uint(2), reader.uint(2), reader.uint(1)];
  const page = reader.list(8, () => reader.take(TRANSFER_BYTES));
  const path = reader.list(13, () => reader.take(32));
  const key = hash(text("kestrel/block/v1"), fromHex(chainId), uint(8, height));
  return {
    chainId,
    height,
    timestamp,
    count,
    place,
    bits,
    page,
    path,
    key,
    encoded: reader.since(start),
  };
}

export function decodeClaim(encoded: Hex): Claim {
  return decode(fromHex(encoded), readClaim);
}

/** `leaf` is the proven value at the claim's key. */
export function paymentIn(claim: Claim, leaf: Uint8Array | null, fees: Fees): FinalPayment {
  const { height, timestamp, count, place, bits, page } = claim;
  let [at, width] = [place >> 3, (count + 7) >> 3];
  check(place < count && page.length === Math.min(8, count - 8 * at), "the receipt has no place");
  let node = fromHex(hash(uint(1, 0), uint(2, at), uint(1, bits), ...page));
  const path = [...claim.path];
  for (; width > 1; [at, width] = [at >> 1, (width + 1) >> 1]) {
    if ((at ^ 1) >= width) continue;
    const other = path.shift();
    check(other, "the receipt's path is too short");
    node = fromHex(hash(uint(1, 1), ...(at & 1 ? [other, node] : [node, other])));
  }
  const isFinal = leaf && toHex(leaf) === hash(uint(8, timestamp), uint(2, count), node);
  check(isFinal && path.length === 0, "the receipt is not of a final block");
  const transfer = finalTransfer(page[place & 7]!, place, fees, Boolean((bits >> (place & 7)) & 1));
  check(transfer.from !== MARK, "the receipt is for no payment");
  return { ...transfer, height, timestamp };
}

export function receiptFile({ encoded }: Claim, { headers, certificate, path }: StateProof) {
  const finality = join(list(headers.map((it) => fromHex(it))), fromHex(certificate!));
  return join(encoded, finality, uint(2, path.length / 2), fromHex(path));
}

export function readFile(file: Uint8Array) {
  return decode(file, (it) => ({
    claim: readClaim(it),
    ...readProof(it),
    path: it.take(it.uint(2)),
  }));
}

/**
 * Checks a receipt without any node. The newest set of `trust` must have signed its proof. That cannot
 * know of a refounding that has lost the block, as `Client.renew` does.
 */
export function verifyReceipt(trust: Trust, file: Uint8Array): ProvenReceipt {
  const { claim, headers, certificate, path } = readFile(file);
  const { height, stateRoot } = trust.verifyFinal(headers, certificate);
  check(height >= trust.firstHeight, "its set has retired, so the receipt needs renewing");
  const payment = paymentIn(claim, lookUp(stateRoot, path, claim.key), feesOf(trust.genesis));
  return { payment, chainId: claim.chainId, file };
}
