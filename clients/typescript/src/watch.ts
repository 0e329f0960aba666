// Following the payments to and from some addresses, with no gap and no repeat.
//
// A header commits to its block's transfers as a whole, so only the whole block can show that none
// was left out. This therefore reads every block and picks the transfers itself. A node can hold it
// up, but can neither add a payment nor hide one, and does not learn the addresses.

import { type Address, addressToHex } from "./address.js";
import type { RawBlock } from "./answers.js";
import { fromHex, type Hex, toHex } from "./bytes.js";
import { check, given, InputError } from "./errors.js";
import { feesOf, type Genesis } from "./genesis.js";
import { type FinalTransfer, finalTransfer, MARK, trailerOf } from "./records.js";
import { TRANSFER_BYTES } from "./transfer.js";
import type { Checkpoint, Trust } from "./trust.js";

/** So many blocks may be final above the height of a poll, since their certificates are on their way. */
const UNATTESTED_BLOCKS = 10;

/** What one final block holds for the addresses that are watched. */
export interface BlockPayments {
  /** One more than that of the block before it. */
  height: number;
  hash: Hex;
  /** The proposer's clock, in milliseconds since 1970. */
  timestamp: number;
  /** Those to or from a watched address, each once, in the block's order. */
  transfers: FinalTransfer[];
}

/**
 * What a watch's first height refers to. A chain that `continues` another has the same heights as that, so
 * there a watch that begins above 1 needs one of these. If they do not fit, it throws `bad_resume`.
 */
export interface Resume {
  /** The hash of the block before the first. */
  after?: Hex | undefined;
  /** The id of the chain, for a height that is not from an earlier watch. */
  chain?: Hex | undefined;
}

/** The hash that the first block must build on, if any. Throws if its height may be of another chain. */
export function parentOfFirst(genesis: Genesis, first: number, { after, chain }: Resume) {
  const read = (hex?: Hex) =>
    hex === undefined ? hex : given("a hash", () => toHex(fromHex(hex, 32)));
  const [parent, named] = [read(after), read(chain)];
  if (named && named !== genesis.chain_id)
    throw badResume(`the height is of the chain ${named}, and the genesis is of another`);
  const end = genesis.continues?.ancestors.at(-1)?.digest;
  if (end && !parent && !named && first > 1)
    throw badResume(
      "this chain continues another that had the same heights: name the hash of the last block " +
        "that you have dealt with (`after`), or the chain that the height is of (`chain`)",
    );
  if (parent !== end || !end) return parent;
  if (first === 1) return undefined;
  throw badResume(
    `block ${first - 1} is the last of the chain that this one continues: go on from height 1`,
  );
}

/** Throws if a chain that a poll has found at `polled` cannot have had a block at `height`. */
export function checkReached(polled: number, height: number): void {
  if (polled + UNATTESTED_BLOCKS < height) throw otherBlock(height);
}

function otherBlock(height: number): InputError {
  return badResume(
    `this chain has no block ${height} with that hash, which may be of a chain that has ended`,
  );
}

function badResume(complaint: string): InputError {
  return new InputError(complaint, "bad_resume");
}

/** From `Client.watch`. Read it with one `for await` at a time. After an error, a new loop goes on. */
export class Watch {
  readonly #addresses = new Set<Hex>();
  readonly #trust: Trust;
  readonly #getBlock: (height: number) => Promise<RawBlock>;
  #height: number;
  /** The hash of the block that was given last, also by an earlier watch. */
  #parent: Hex | undefined;
  #hasBegun = false;

  constructor(
    trust: Trust,
    height: number,
    getBlock: (height: number) => Promise<RawBlock>,
    parent?: Hex,
  ) {
    [this.#trust, this.#height, this.#getBlock, this.#parent] = [trust, height, getBlock, parent];
  }

  /** The address counts from the next block that is given. So add it before anyone is told of it. */
  add(address: Address): void {
    this.#addresses.add(addressToHex(address));
  }

  /** The set of the next block, or the newest if that one is not trusted. A new watch can go on from either. */
  get checkpoint(): Checkpoint {
    return this.#trust.checkpointAt(this.#trust.canVerify(this.#height) ? this.#height : Infinity);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<BlockPayments> {
    for (;;) {
      const { header, body } = await this.#getBlock(this.#height);
      const { height, digest, timestamp, parent } = header;
      const follows = (this.#parent ?? parent) === parent;
      if (!follows && !this.#hasBegun) throw otherBlock(height - 1);
      check(
        follows,
        `two different blocks are certified at height ${height - 1}, so trust neither`,
      );
      [this.#height, this.#parent, this.#hasBegun] = [height + 1, digest, true];
      yield { height, hash: digest, timestamp, transfers: this.#pick(body) };
    }
  }

  #pick(body: Uint8Array): FinalTransfer[] {
    const [picked, fees] = [[] as FinalTransfer[], feesOf(this.#trust.genesis)];
    const madeAccount = trailerOf(body);
    for (let at = 0; at < body.length; at += TRANSFER_BYTES) {
      const from = toHex(body.subarray(at, at + 32));
      const to = toHex(body.subarray(at + 32, at + 64));
      if (from === MARK || (!this.#addresses.has(from) && !this.#addresses.has(to))) continue;
      const [record, place] = [body.subarray(at, at + TRANSFER_BYTES), at / TRANSFER_BYTES];
      picked.push(finalTransfer(record, place, fees, madeAccount?.(place)));
    }
    return picked;
  }
}
