// Bundles: up to 16 transfers with terms, and the notes that seal them. No I/O.

import { type Address, addressToHex, checkRecipient, formatAddress, isAnyones } from "./address.js";
import { frame, fromHex, hash, type Hex, join, list, Reader, text, toHex, uint } from "./bytes.js";
import { holds } from "./curve.js";
import { check, given, InputError } from "./errors.js";
import { MARK, NO_DEADLINE, REFERENCE, type Deadline, termsOf } from "./records.js";
import { type AccountKey, checkAmount, decodeTransfers, encodeTransfer } from "./transfer.js";
import { isSigned, type Transfer, transferId } from "./transfer.js";

/** The most transfers in a bundle, and the most keys in a policy. */
export const MAX_PARTS = 16;
const BUNDLE = text("kestrel/bundle/v1");

/** What one recipient gets. */
export interface Part {
  to: Address;
  amount: bigint;
  /** Up to 38 printable ASCII characters, which anyone can read. */
  reference?: string | undefined;
}

/** The records of a plain transfer or of a bundle, which a block holds whole or not at all. */
export type Unit = Transfer[];

/** Who may pay from a shared account, as `kestrel policy` prints it. */
export interface Policy {
  address: Address;
  threshold: number;
  keys: Address[];
}

/** The shared account of any `threshold` of up to 16 keys. Keep it with each of them. */
export function makePolicy(threshold: number, signers: Address[]): Policy {
  const keys = given("the keys", () => signers.map(addressToHex).sort());
  const fits = Number.isInteger(threshold) && threshold > 0 && threshold <= keys.length;
  if (!fits || keys.length > MAX_PARTS || new Set(keys).size < keys.length || keys.some(isAnyones))
    throw new InputError("a policy has 1 to 16 different keys, and a threshold up to their number");
  const address = formatAddress(accountOf(encodePolicy({ threshold, keys })));
  return { address, threshold, keys: keys.map(formatAddress) };
}

export function encodePolicy({ threshold, keys }: Omit<Policy, "address">): Uint8Array {
  return join(uint(1, threshold), list(keys.map((it) => fromHex(addressToHex(it)))));
}

function accountOf(policy: Uint8Array): Hex {
  return hash(text("kestrel/policy/v1"), policy);
}

/** Throws an `InputError` unless one payment may have these parts. */
export function checkParts(parts: Part[]): void {
  if (!Array.isArray(parts) || parts.length < 1 || parts.length > MAX_PARTS)
    throw new InputError("a payment has 1 to 16 parts");
  for (const part of parts) {
    checkAmount(part?.amount);
    checkRecipient(part.to);
    const { reference = "" } = part;
    if (typeof reference !== "string" || !REFERENCE.test(reference))
      throw new InputError("a reference has up to 38 printable ASCII characters");
  }
}

export interface Draft extends Deadline {
  from: Hex;
  nonce: bigint;
  parts: Part[];
  salt: Hex;
}

/** The transfers of a bundle that will have so many seals. */
export function withTerms(draft: Draft, seals: number): Transfer[] {
  const { from, nonce, parts, lastHeight, lastSecond, salt } = draft;
  checkParts(parts);
  const start = toHex(join(uint(8, lastHeight), uint(8, lastSecond), fromHex(salt, 8)));
  return parts.map(({ to, amount, reference = "" }, at) => {
    const rest = toHex(join(uint(1, at === parts.length - 1 ? seals : 0), text(reference)));
    const signature = `${start}${rest.padEnd(78, "0")}ff`;
    return { from, to: addressToHex(to), amount, nonce: nonce + BigInt(at), signature };
  });
}

function digestOf(transfers: Transfer[]): Hex {
  return hash(BUNDLE, ...transfers.map(encodeTransfer));
}

/** What each signer of these transfers signs. */
export function messageOf(chainId: Hex, transfers: Transfer[]): Uint8Array {
  return frame([BUNDLE, fromHex(chainId, 32)], fromHex(digestOf(transfers)));
}

export function seal(transfers: Transfer[], authority: Uint8Array): Unit {
  const to = digestOf(transfers);
  const notes = toHex(authority)
    .match(/.{1,128}/g)!
    .map((data, at) => {
      return { from: MARK, to, amount: 0n, nonce: BigInt(at), signature: data.padEnd(128, "0") };
    });
  return [...transfers, ...notes];
}

/** A bundle from a key's own account. */
export function signBundle(key: AccountKey, chainId: Hex, draft: Omit<Draft, "from">): Unit {
  const transfers = withTerms({ ...draft, from: key.publicKey }, 1);
  return seal(transfers, key.signMessage(messageOf(chainId, transfers)));
}

/** Bundles that use up nonces, by paying 1 to oneself with each. Without a reference they are cancels. */
export function toOneself(
  key: AccountKey,
  chainId: Hex,
  [nonce, last]: [bigint, bigint],
  reference?: string,
): Unit[] {
  const units = [];
  for (; nonce <= last; nonce += BigInt(MAX_PARTS)) {
    const length = Math.min(MAX_PARTS, Number(last - nonce) + 1);
    const parts = Array.from({ length }, () => ({ to: key.publicKey, amount: 1n, reference }));
    units.push(signBundle(key, chainId, { nonce, parts, ...NO_DEADLINE, salt: "00".repeat(8) }));
  }
  return units;
}

/** The records of a payment. */
export function unitOf(payment: Transfer & { bundle?: Hex }): Unit {
  return payment.bundle === undefined ? [payment] : decodeTransfers(fromHex(payment.bundle));
}

/** Those that move money. */
export function transfersOf(unit: Unit): Transfer[] {
  return unit.filter((it) => it.from !== MARK);
}

export function partsOf(unit: Unit): Part[] {
  return transfersOf(unit).map(({ to, amount, signature }) => {
    return { to, amount, reference: termsOf(signature)?.reference || undefined };
  });
}

/** That of a plain transfer, or of a bundle's first seal. */
export function idOf(unit: Unit): Hex {
  return transferId(unit.find((it) => it.from === MARK) ?? unit[0]!);
}

/** The height above which no block can hold it, if it has a deadline. */
export function lastHeightOf(unit: Unit): number | undefined {
  const heights = transfersOf(unit).flatMap(({ signature }) => {
    const { lastHeight, lastSecond } = termsOf(signature) ?? NO_DEADLINE;
    return (lastHeight & lastSecond) === NO_DEADLINE.lastHeight ? [] : Number(lastHeight);
  });
  return heights.length > 0 ? Math.min(...heights) : undefined;
}

/** Whether it is its sender's word that the payments with its nonces are called off. */
export function isCancel(unit: Unit): boolean {
  const isIdle = (it: Part) => it.to === unit[0]!.from && it.amount === 1n && !it.reference;
  return unit.length > 1 && partsOf(unit).every(isIdle) && lastHeightOf(unit) === undefined;
}

/** The unit that begins at a place, as far as its terms say. Only `isSignedUnit` checks its form. */
export function unitAt(records: Transfer[], place: number): Unit {
  const sealsAt = (at: number) => records[at] && termsOf(records[at].signature)?.seals;
  let last = place;
  while (sealsAt(last) === 0 && last - place < MAX_PARTS - 1) last++;
  return records.slice(place, last + 1 + (sealsAt(last) ?? 0));
}

/** Whether its form is sound, and its sender has signed it for this chain. */
export function isSignedUnit(chainId: Hex, unit: Unit): boolean {
  const [{ from, nonce, signature }, transfers] = [unit[0]!, transfersOf(unit)];
  if (!termsOf(signature)) return unit.length === 1 && isSigned(chainId, unit[0]!);
  const seals = unit.slice(transfers.length);
  const isSound = transfers.every((it, at) => {
    const terms = termsOf(it.signature);
    const isSealed = terms?.seals === (at === transfers.length - 1 ? seals.length : 0);
    const follows = it === unit[at] && it.from === from && it.nonce === nonce + BigInt(at);
    return isSealed && follows && it.amount > 0n && REFERENCE.test(terms.reference);
  });
  if (!isSound || !transfers.length || transfers.length > MAX_PARTS) return false;
  try {
    const reader = new Reader(fromHex(seals.map((it) => it.signature).join("")));
    const [keys, message] = [
      seals.length > 1 ? readSigners(reader, from) : [from],
      messageOf(chainId, transfers),
    ];
    const areSigned = keys.every((key) => !isAnyones(key) && holds(key, message, reader.take(64)));
    return areSigned && areEqual(unit, seal(transfers, reader.since(0)));
  } catch {
    return false;
  }
}

/** Whether they are the same records, of which the `other` is in lower case. */
export function areEqual(one: Transfer[], other: Transfer[]): boolean {
  const isEqual = (it: Transfer, { from, to, amount, nonce, signature }: Transfer) =>
    it.amount === amount &&
    it.nonce === nonce &&
    (it.from + it.to + it.signature).toLowerCase() === from + to + signature;
  return one.length === other.length && one.every((it, at) => isEqual(it, other[at]!));
}

export function encodeUnit(unit: Unit): Hex {
  return unit.map((it) => toHex(encodeTransfer(it))).join("");
}

/** The keys that have signed for a shared account. */
function readSigners(reader: Reader, account: Hex): Hex[] {
  const [threshold, keys] = [reader.uint(1), reader.list(MAX_PARTS, () => reader.hex(32))];
  const isSorted = keys.every((key, at) => at === 0 || keys[at - 1]! < key);
  check(isSorted && accountOf(reader.since(0)) === account, "not the account's policy");
  const bits = reader.uint(2);
  const signers = keys.filter((_, at) => (bits >> at) & 1);
  check(
    threshold > 0 && signers.length === threshold && bits >> keys.length === 0,
    "other signers",
  );
  return signers;
}
