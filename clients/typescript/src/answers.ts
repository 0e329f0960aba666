// Turns the API's answers into proven facts, or throws. No I/O.

import { sha256 } from "@noble/hashes/sha2.js";
import { type Address, addressToHex } from "./address.js";
import { decode, fromHex, hash, type Hex, text, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { type Header, readHeader, readProof } from "./header.js";
import { encodeTransfer, readTransfer, TRANSFER_BYTES, type Transfer } from "./transfer.js";
import { lookUpAll } from "./trie.js";
import type { Trust } from "./trust.js";

const MAX_TRANSFERS = 65_535;

/** The JSON of `GET /v1/accounts/ADDRESS?proof=true`. */
export type AccountAnswer = Omit<AccountsAnswer, "accounts"> & AccountsAnswer["accounts"][number];

/** The JSON of `POST /v1/accounts`, with a proof. */
export interface AccountsAnswer {
  height: number;
  state_root: Hex;
  accounts: { exists: boolean; balance: string; nonce: string }[];
  proof: { path: Hex; headers: Hex[]; certificate: Hex | null };
}

/** An account, or its absence, proven for a final height. */
export interface Account {
  height: number;
  /** That block's time in milliseconds since 1970, which tells how recent this is. 0 at genesis. */
  timestamp: number;
  exists: boolean;
  balance: bigint;
  nonce: bigint;
}

/**
 * Throws unless the answer is what its proof shows, and the newest set of `trust` has signed it.
 * Whether it is recent is for the caller.
 */
export function verifyAccount(trust: Trust, address: Address, answer: AccountAnswer): Account {
  return verifyAccounts(trust, [address], { ...answer, accounts: [answer] })[0]!;
}

/** The same for an answer about many. The results are in the order of `addresses`. */
export function verifyAccounts(
  trust: Trust,
  addresses: Address[],
  answer: AccountsAnswer,
): Account[] {
  const accounts = accountsByOwnSet(trust, addresses, answer);
  checkInOffice(trust, answer.height);
  return accounts;
}

function checkInOffice(trust: Trust, height: number): void {
  check(height >= trust.firstHeight, "its set has retired, so only a `Client` can prove it");
}

/** The same on the word of the set of that height, retired or not. */
export function accountsByOwnSet(
  trust: Trust,
  addresses: Address[],
  answer: AccountsAnswer,
): Account[] {
  // An answer for height 0 has no certificate, whose check would do this.
  trust.checkAge();
  check(answer?.proof, "the answer has no proof");
  const { path, headers, certificate } = answer.proof;
  const { height, timestamp, stateRoot } = certificate
    ? trust.verifyFinal(headers, certificate)
    : { height: 0, timestamp: 0, stateRoot: trust.genesis.state_root };
  check(
    answer.height === height && answer.state_root === stateRoot,
    "the proof is of another block",
  );

  check(answer.accounts?.length === addresses.length, "the answer differs from its proof");
  const keys = addresses.map((address) => hash(fromHex(addressToHex(address))));
  return lookUpAll(stateRoot, fromHex(path), keys).map((value, at) => {
    const { balance, nonce } = holdingOf(value);
    const [said, exists] = [answer.accounts[at], value !== null];
    check(
      said?.exists === exists && said.balance === `${balance}` && said.nonce === `${nonce}`,
      "the answer differs from its proof",
    );
    return { height, timestamp, exists, balance, nonce };
  });
}

export function holdingOf(value: Uint8Array | null) {
  if (!value) return { balance: 0n, nonce: 0n };
  return decode(value, (reader) => ({ balance: reader.varint(), nonce: reader.varint() }));
}

/** The part of the JSON of `GET /v1/blocks/HEIGHT` from which the rest follows. */
export interface BlockAnswer {
  header: Hex;
  certificate: { encoded: Hex; headers: Hex[] };
  transfers: Record<keyof Transfer, string>[];
}

/** A block that is proven final. */
export interface Block {
  header: Header;
  transfers: Transfer[];
}

/**
 * Throws unless the answer is the final block at `height`, with just its transfers. It also throws
 * if `trust` knows that the set of that height has retired. For such a block, use `Client.block`.
 */
export function verifyBlock(trust: Trust, height: number, answer: BlockAnswer): Block {
  const block = blockByOwnSet(trust, height, answer);
  checkInOffice(trust, height);
  return block;
}

/** The same on the word of the set of that height, retired or not. */
export function blockByOwnSet(trust: Trust, height: number, answer: BlockAnswer): Block {
  return readBlock(height, answer, (headers, certificate) =>
    trust.verifyFinal(headers, certificate),
  );
}

/** Takes a block's header from its proof. */
type HeaderOf = (headers: Hex[], certificate: Hex) => Header;

/** Checks only that the block fits the header which `headerOf` gives. */
export function readBlock(height: number, answer: BlockAnswer, headerOf: HeaderOf): Block {
  check(Array.isArray(answer?.certificate?.headers) && Array.isArray(answer.transfers), "no block");
  const { encoded, headers } = answer.certificate;
  const header = headerOf([answer.header, ...headers], encoded);
  check(header.height === height, "the block is of another height");

  check(answer.transfers.length <= MAX_TRANSFERS, "the block has too many transfers");
  const transfers = answer.transfers.map(readTransfer);
  const body = sha256.create().update(text("kestrel/body/v1"));
  for (const transfer of transfers) body.update(encodeTransfer(transfer));
  check(toHex(body.digest()) === header.body, "the transfers are not the block's");
  return { header, transfers };
}

/** A block that is proven final, with its transfers back to back as they are encoded. */
export interface RawBlock {
  header: Header;
  body: Uint8Array;
}

/** The same for the answer of `/v1/blocks/HEIGHT/raw?proof=true`, in a tenth of the time. */
export function verifyRawBlock(trust: Trust, height: number, answer: Uint8Array): RawBlock {
  return readRawBlock(height, answer, (headers, certificate) =>
    trust.verifyFinal(headers, certificate),
  );
}

/** Checks only that the block fits the header which `headerOf` takes from its proof. */
export function readRawBlock(height: number, answer: Uint8Array, headerOf: HeaderOf): RawBlock {
  return decode(answer, (reader) => {
    const { headers, certificate } = readProof(reader);
    const header = headerOf(headers, certificate);
    check(header.height === height, "the block is of another height");
    check(readHeader(reader).digest === header.digest, "the proof is of another block");
    const body = reader.take(reader.uint(2) * TRANSFER_BYTES);
    check(hash(text("kestrel/body/v1"), body) === header.body, "the transfers are not the block's");
    return { header, body };
  });
}
