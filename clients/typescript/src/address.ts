// An address's two forms in text. People get Bech32m behind the prefix `kes`, whose checksum catches
// typing mistakes. The API answers in bare hex.

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bech32m } from "@scure/base";
import { fromHex, type Hex, toHex } from "./bytes.js";
import { InputError } from "./errors.js";

const PREFIX = "kes";
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map(yOf));

/** An address with a checksum, or in bare hex. */
export type Address = string;

/** The form to show to people. */
export function formatAddress(address: Address): string {
  return bech32m.encode(PREFIX, bech32m.toWords(fromHex(addressToHex(address))));
}

/** Reads what a person typed, and throws an `InputError` unless it has a checksum that holds. */
export function parseAddress(typed: string): Hex {
  const decoded = bech32m.decodeUnsafe(`${typed}`);
  const bytes =
    decoded && decoded.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  if (!bytes || bytes.length !== 32) {
    throw new InputError(`${typed} is not an address with a checksum that holds`);
  }
  return toHex(bytes);
}

/** Reads either form. Bare hex is for programs: any mistake in it is another address. */
export function addressToHex(address: Address): Hex {
  return /^[0-9a-f]{64}$/i.test(address) ? address.toLowerCase() : parseAddress(address);
}

/** Whether it is a point of small order, as that of all zeros is. Anyone can spend from those. */
export function isAnyones(address: Address): boolean {
  return SMALL_ORDER.has(yOf(addressToHex(address)));
}

/** Of an encoded point, which need not be in its shortest form. It decides the point's order. */
function yOf(point: Hex): bigint {
  return ed25519.Point.Fp.create(BigInt.asUintN(255, bytesToNumberLE(fromHex(point))));
}

/** Throws an `InputError` unless the address is one that may be paid. */
export function checkRecipient(address: Address): void {
  if (isAnyones(address)) throw new InputError(`anyone can spend from ${address}, without a key`);
}
