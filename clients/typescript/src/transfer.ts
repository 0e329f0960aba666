// Keys and the transfers that they sign.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Address, addressToHex, checkRecipient, formatAddress } from "./address.js";
import { frame, fromHex, hash, type Hex, join, text, toHex, uint } from "./bytes.js";
import { check, given, givenHeight, InputError } from "./errors.js";
import type { Genesis } from "./genesis.js";

export const PAYLOAD_BYTES = 80;
export const TRANSFER_BYTES = 144;
/** From so many transfers on, it pays to have the platform check their signatures, so many at a time. */
const MANY = 16;
const CHECKS_AT_ONCE = 256;

export interface Transfer {
  from: Hex;
  to: Hex;
  amount: bigint;
  nonce: bigint;
  signature: Hex;
}

/** A transfer from `Client.prepare`. It holds no secret. */
export interface Payment extends Transfer {
  /** A height at which its nonce was unused, so that only later blocks can hold it. */
  unusedAt: number;
}

type Expanded = ReturnType<typeof ed25519.utils.getExtendedPublicKey>;
type Terms = { to: Address; amount: bigint; nonce: bigint };

/** An account's secret. It is a private field, so that no log or JSON shows it. */
export class AccountKey {
  /** With a checksum. */
  readonly address: Address;
  readonly #secret: Uint8Array;
  readonly #expanded: Expanded;

  /** From the 32 bytes of a key file. */
  constructor(secret: Uint8Array | Hex) {
    this.#secret = given("a key", () =>
      fromHex(typeof secret === "string" ? secret.trim() : toHex(secret), 32),
    );
    this.#expanded = ed25519.utils.getExtendedPublicKey(this.#secret);
    this.address = formatAddress(toHex(this.#expanded.pointBytes));
  }

  /** A new key from the system's randomness. Save its secret before anyone is told its address. */
  static generate(): AccountKey {
    return new AccountKey(randomBytes(32));
  }

  /** The secret, as a key file holds it. */
  exportSecret(): Hex {
    return toHex(this.#secret);
  }

  /** The same terms give the same bytes, and so one payment. */
  sign(chainId: Hex, terms: Terms): Transfer {
    return this.#sign(chainId, terms, (message) => ed25519.sign(message, this.#secret));
  }

  /** With a signature that no other call gives, so that a block shows which call was paid. */
  signUnique(chainId: Hex, terms: Terms): Transfer {
    return this.#sign(chainId, terms, (message) => signHedged(message, this.#expanded));
  }

  #sign(
    chainId: Hex,
    { to, amount, nonce }: Terms,
    sign: (message: Uint8Array) => Uint8Array,
  ): Transfer {
    checkAmount(amount);
    checkRecipient(to);
    const unsigned = {
      from: toHex(this.#expanded.pointBytes),
      to: addressToHex(to),
      amount,
      nonce,
    };
    return { ...unsigned, signature: toHex(sign(signed(chainId, unsigned))) };
  }
}

export function checkAmount(amount: bigint): void {
  if (typeof amount !== "bigint" || amount < 1n)
    throw new InputError("an amount is a bigint of at least 1");
}

/** For each transfer, an error unless every node of the chain must accept its form. */
export async function flawsOf(genesis: Genesis, transfers: Transfer[]): Promise<unknown[]> {
  const keys = new Map<Hex, Promise<CryptoKey>>();
  // It is ten times as quick, but stricter than the chain and not on every platform. So only its yes counts.
  const holdsNatively = async (transfer: Transfer) => {
    const { from, signature } = transfer;
    if (!keys.has(from))
      keys.set(
        from,
        crypto.subtle.importKey("raw", fromHex(from, 32).slice(), "Ed25519", false, ["verify"]),
      );
    const [key, message] = [await keys.get(from)!, signed(genesis.chain_id, transfer).slice()];
    return crypto.subtle.verify("Ed25519", key, fromHex(signature, 64).slice(), message);
  };
  const checkOne = async (transfer: Transfer) => {
    checkAmount(transfer?.amount);
    const holds = transfers.length >= MANY && (await holdsNatively(transfer).catch(() => false));
    if (!holds) checkSignature(genesis, transfer);
  };
  const flaws = [];
  for (let at = 0; at < transfers.length; at += CHECKS_AT_ONCE) {
    const some = transfers.slice(at, at + CHECKS_AT_ONCE);
    flaws.push(...(await Promise.all(some.map((it) => checkOne(it).catch((error) => error)))));
  }
  return flaws;
}

function checkSignature({ chain_id, continues }: Genesis, transfer: Transfer): void {
  const isFor = (chainId: Hex) => given("a transfer", () => isSigned(chainId, transfer));
  if (isFor(chain_id)) return;
  const ancestor = continues?.ancestors.find((it) => isFor(it.chain_id));
  if (!ancestor) throw new InputError("the transfer is not signed for this chain", "bad_signature");
  const { height } = ancestor;
  throw new InputError(
    `the transfer is signed for chain ${ancestor.chain_id}, which this one continues from height ${height}, and may be paid there. ` +
      "Ask a node that has that chain's blocks, with its genesis and `acceptStale`. " +
      `It is unpaid if \`account(from, { minHeight: ${height} })\` has a nonce of at most ${transfer.nonce}. Otherwise \`send\` it there: ` +
      `it is paid if the receipt's height is at most ${height}, and unpaid after a higher one or a ConflictError. ` +
      "Prepare it anew only if it is unpaid, and only once",
    "earlier_chain",
  );
}

/** Whether its sender has signed a transfer for this chain. */
export function isSigned(chainId: Hex, transfer: Transfer): boolean {
  const [signature, key] = [fromHex(transfer.signature, 64), fromHex(transfer.from, 32)];
  return ed25519.verify(signature, signed(chainId, transfer), key, { zip215: true });
}

/** The message that a transfer's signature is of. */
function signed(chainId: Hex, transfer: Omit<Transfer, "signature">): Uint8Array {
  return given("a transfer", () =>
    frame([text("kestrel/transfer/v1"), fromHex(chainId, 32)], payload(transfer)),
  );
}

/**
 * RFC 8032's signature, with random bytes added to the secret prefix and the message from which it
 * derives its nonce. Verifiers see no difference, and weak randomness cannot reveal the key.
 */
function signHedged(message: Uint8Array, { prefix, scalar, pointBytes }: Expanded): Uint8Array {
  const { BASE, Fn } = ed25519.Point;
  const toScalar = (...parts: Uint8Array[]) => Fn.create(bytesToNumberLE(sha512(join(...parts))));
  const hedged = fromHex(hash(text("kestrel/hedge/v1"), prefix, randomBytes(32)));
  const r = toScalar(hedged, message);
  const commitment = BASE.multiply(r).toBytes();
  const s = Fn.add(r, Fn.mul(toScalar(commitment, pointBytes, message), scalar));
  return join(commitment, Fn.toBytes(s));
}

/** A payment as JSON, in the form that the Rust client reads and writes too. */
export function savePayment({ from, to, amount, nonce, signature, unusedAt }: Payment): string {
  const transfer = { from, to, amount: `${amount}`, nonce: `${nonce}`, signature };
  return JSON.stringify({ transfer, unused_at: unusedAt });
}

export function loadPayment(saved: string): Payment {
  return given("not a saved payment", () => {
    const { transfer, unused_at: unusedAt } = JSON.parse(saved);
    return { ...readTransfer(transfer), unusedAt: givenHeight(unusedAt) };
  });
}

/** From the API's JSON. */
export function readTransfer(json: Record<keyof Transfer, string>): Transfer {
  return {
    from: toHex(fromHex(json?.from, 32)),
    to: toHex(fromHex(json.to, 32)),
    amount: decimal(json.amount),
    nonce: decimal(json.nonce),
    signature: toHex(fromHex(json.signature, 64)),
  };
}

export function decimal(digits: string): bigint {
  check(/^\d{1,20}$/.test(digits) && BigInt(digits) < 1n << 64n, "not a u64");
  return BigInt(digits);
}

export function transferId(transfer: Transfer): Hex {
  return hash(payload(transfer));
}

export function encodeTransfer(transfer: Transfer): Uint8Array {
  return join(payload(transfer), fromHex(transfer.signature, 64));
}

function payload({ from, to, amount, nonce }: Omit<Transfer, "signature">): Uint8Array {
  if (typeof nonce !== "bigint") throw new InputError("a nonce is a bigint");
  return join(fromHex(from, 32), fromHex(to, 32), uint(8, amount), uint(8, nonce));
}
