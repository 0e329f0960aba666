// From orders to signed payments, and from a lost payment to its successor. No I/O.

import { randomBytes } from "@noble/hashes/utils.js";
import {
  checkParts,
  encodeUnit,
  type Part,
  partsOf,
  signBundle,
  type Unit,
  unitOf,
} from "../bundle.js";
import { fromHex, type Hex, toHex } from "../bytes.js";
import { about, given, InputError } from "../errors.js";
import { type Deadline, NO_DEADLINE, termsOf } from "../records.js";
import { type AccountKey, loadPayment, type Payment, savePayment } from "../transfer.js";

/** A payment to be made: one part, or a split of up to 16, of which all are paid or none. */
export type Order = Part | Part[];

/** The parts of each. It throws an `InputError` unless all may be paid. */
export function partsOfAll(orders: Order[]): Part[][] {
  return orders.map((order, at) => {
    try {
      const parts = Array.isArray(order) ? order : [order];
      checkParts(parts);
      return parts;
    } catch (error) {
      throw about(error, at, orders.length);
    }
  });
}

export function hasTerms(parts: Part[]): boolean {
  return parts.length > 1 || Boolean(parts[0]!.reference);
}

/** When a payment that is wanted so soon is due. That counts from the call, since a poll can wait out a halt. */
export function dueAt(withinMs?: number): number | undefined {
  if (withinMs === undefined) return undefined;
  if (typeof withinMs === "number" && withinMs > 0 && withinMs < 1e15) return Date.now() + withinMs;
  throw new InputError(`${withinMs} is not a number of milliseconds`);
}

/** At one block a second from a polled height. */
export function deadlineAt(height: number, due?: number): Deadline {
  if (due === undefined) return NO_DEADLINE;
  const blocks = Math.ceil((due - Date.now()) / 1000);
  if (blocks <= 0)
    throw new InputError("the deadline passed before anything was signed", "too_late");
  return { lastHeight: BigInt(height + blocks), lastSecond: BigInt(Math.floor(due / 1000)) };
}

export function newSalt(): Hex {
  return toHex(randomBytes(8));
}

export function paymentOf(unit: Unit, unusedAt: number): Payment {
  return { ...unit[0]!, ...(unit.length > 1 && { bundle: encodeUnit(unit) }), unusedAt };
}

/** With a signature or a salt that no other call gives. */
export function signParts(
  key: AccountKey,
  chainId: Hex,
  nonce: bigint,
  parts: Part[],
  deadline: Deadline,
): Unit {
  if (deadline === NO_DEADLINE && !hasTerms(parts))
    return [key.signUnique(chainId, { ...parts[0]!, nonce })];
  return signBundle(key, chainId, { nonce, parts, ...deadline, salt: newSalt() });
}

/** The same payment with another nonce. All who hold it and the key sign the same bytes. */
export function successorOf(key: AccountKey, chainId: Hex, lost: Unit, nonce: bigint): Unit {
  const first = lost[0]!;
  const salt = termsOf(first.signature)?.salt;
  if (!salt) return [key.signUnique(chainId, { ...first, nonce }, fromHex(first.signature))];
  return signBundle(key, chainId, { nonce, parts: partsOf(lost), ...NO_DEADLINE, salt });
}

/** Its first and its last. */
export function noncesOf(payment: Parameters<typeof unitOf>[0]): [bigint, bigint] {
  return [payment.nonce, payment.nonce + BigInt(partsOf(unitOf(payment)).length - 1)];
}

const PAYMENTS = new WeakMap<Run, Payment[]>();

/**
 * Payments that `Client.pay` makes once each, also if other transfers take their nonces. Which nonces those
 * then get depends on all of them, so a run is saved and paid only as a whole.
 */
export class Run {
  private constructor(payments: Payment[]) {
    PAYMENTS.set(this, payments);
  }

  /** @internal */
  static of(payments: Payment[]): Run {
    return new Run(payments);
  }

  static load(saved: string): Run {
    const load = (it: object) => loadPayment(JSON.stringify(it));
    return given("not a saved run", () => new Run(JSON.parse(saved).run.map(load)));
  }

  save(): string {
    return `{"run":[${paymentsOf(this).map(savePayment).join()}]}`;
  }
}

export function paymentsOf(run: Run): Payment[] {
  const payments = PAYMENTS.get(run);
  if (payments) return payments;
  throw new InputError("not a run from `prepareRun` or `Run.load`");
}
