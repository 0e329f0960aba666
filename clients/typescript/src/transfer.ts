// Keys and the transfers that they sign.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Address, addressToHex, checkRecipient, formatAddress } from "./address.js";
import { frame, fromHex, hash, type Hex, join, text, toHex, uint } from "./bytes.js";
import { holds, timesBase } from "./curve.js";
import { check, given, givenHeight, InputError } from "./errors.js";

export const PAYLOAD_BYTES = 80;
export const TRANSFER_BYTES = 144;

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
  /** All the records of a bundle. The other fields are then those of its first transfer. */
  bundle?: Hex;
}

type Expanded = ReturnType<typeof ed25519.utils.getExtendedPublicKey>;
type Terms = { to: Address; amount: bigint; nonce: bigint };

/** An account's secret. It is a private field, so that no log or JSON shows it. */
export class AccountKey {
  /** With a checksum. */
  readonly address: Address;
  /** The same in hex. */
  get publicKey(): Hex {
    return this.#publicKey;
  }
  readonly #publicKey: Hex;
  readonly #secret: Uint8Array;
  readonly #expanded: Expanded;

  /** From the 32 bytes of a key file. */
  constructor(secret: Uint8Array | Hex) {
    this.#secret = given("a key", () =>
      fromHex(typeof secret === "string" ? secret.trim() : toHex(secret), 32),
    );
    this.#expanded = ed25519.utils.getExtendedPublicKey(this.#secret);
    this.#publicKey = toHex(this.#expanded.pointBytes);
    this.address = formatAddress(this.#publicKey);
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
    return this.#sign(chainId, terms, (message) => this.signMessage(message));
  }

  /** Plain Ed25519. */
  signMessage(message: Uint8Array): Uint8Array {
    return signWith(this.#expanded.prefix, message, this.#expanded);
  }

  /**
   * With a signature that no other call gives, so that a block shows which call was paid. The `hedge` is added to
   * the secret from which a signature derives its nonce. Verifiers see no difference, and a weak one cannot reveal the key.
   */
  signUnique(chainId: Hex, terms: Terms, hedge: Uint8Array = randomBytes(32)): Transfer {
    const prefix = fromHex(hash(text("kestrel/hedge/v1"), this.#expanded.prefix, hedge));
    return this.#sign(chainId, terms, (message) => signWith(prefix, message, this.#expanded));
  }

  #sign(
    chainId: Hex,
    { to, amount, nonce }: Terms,
    sign: (message: Uint8Array) => Uint8Array,
  ): Transfer {
    checkAmount(amount);
    checkRecipient(to);
    const unsigned = {
      from: this.#publicKey,
      to: addressToHex(to),
      amount,
      nonce,
    };
    return { ...unsigned, signature: toHex(sign(signed(chainId, unsigned))) };
  }
}

export function checkAmount(amount: bigint): void {
  if (typeof amount !== "bigint" || amount < 1n || amount >> 64n)
    throw new InputError("an amount is a bigint of at least 1");
}

/** Whether its sender has signed a transfer for this chain. */
export function isSigned(chainId: Hex, transfer: Transfer): boolean {
  return holds(transfer.from, signed(chainId, transfer), fromHex(transfer.signature, 64));
}

/** The message that a transfer's signature is of. */
function signed(chainId: Hex, transfer: Omit<Transfer, "signature">): Uint8Array {
  return given("a transfer", () =>
    frame([text("kestrel/transfer/v1"), fromHex(chainId, 32)], payload(transfer)),
  );
}

/** RFC 8032's signature with this secret `prefix`, from a key that is already expanded. */
function signWith(
  prefix: Uint8Array,
  message: Uint8Array,
  { scalar, pointBytes }: Expanded,
): Uint8Array {
  const { Fn } = ed25519.Point;
  const toScalar = (...parts: Uint8Array[]) => Fn.create(bytesToNumberLE(sha512(join(...parts))));
  const r = toScalar(prefix, message);
  const commitment = timesBase(r);
  const s = Fn.add(r, Fn.mul(toScalar(commitment, pointBytes, message), scalar));
  return join(commitment, Fn.toBytes(s));
}

/** A payment as JSON, in the form that the Rust client reads and writes too. */
export function savePayment({
  from,
  to,
  amount,
  nonce,
  signature,
  bundle,
  unusedAt,
}: Payment): string {
  const transfer = { from, to, amount: `${amount}`, nonce: `${nonce}`, signature };
  return JSON.stringify({ transfer, bundle, unused_at: unusedAt });
}

export function loadPayment(saved: string): Payment {
  return given("not a saved payment", () => {
    const { transfer, bundle, unused_at: unusedAt } = JSON.parse(saved);
    return {
      ...readTransfer(transfer),
      ...(bundle && { bundle }),
      unusedAt: givenHeight(unusedAt),
    };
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

/** Records that are back to back. */
export function decodeTransfers(bytes: Uint8Array): Transfer[] {
  check(bytes.length % TRANSFER_BYTES === 0, "not whole records");
  const numbers = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  return Array.from({ length: bytes.length / TRANSFER_BYTES }, (_, place) => {
    const at = place * TRANSFER_BYTES;
    const hex = (start: number, end: number) => toHex(bytes.subarray(at + start, at + end));
    const [amount, nonce] = [numbers.getBigUint64(at + 64), numbers.getBigUint64(at + 72)];
    return { from: hex(0, 32), to: hex(32, 64), amount, nonce, signature: hex(80, 144) };
  });
}

function payload({ from, to, amount, nonce }: Omit<Transfer, "signature">): Uint8Array {
  if (typeof nonce !== "bigint") throw new InputError("a nonce is a bigint");
  return join(fromHex(from, 32), fromHex(to, 32), uint(8, amount), uint(8, nonce));
}
