// Following the payments to and from some addresses, with no gap and no repeat.
//
// A header commits to its block's transfers as a whole, so only the whole block can show that none
// was left out. This therefore reads every block and picks the transfers itself. A node can hold it
// up, but can neither add a payment nor hide one, and does not learn the addresses.

import { type Address, addressToHex } from "./address.js";
import type { RawBlock } from "./answers.js";
import { hash, type Hex, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { PAYLOAD_BYTES, TRANSFER_BYTES } from "./transfer.js";
import type { Checkpoint, Trust } from "./trust.js";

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

export interface FinalTransfer {
  /** No other final transfer has it. */
  id: Hex;
  from: Hex;
  to: Hex;
  /** What the recipient got. The sender paid the fees on top of it. */
  amount: bigint;
  nonce: bigint;
}

/** From `Client.watch`. Read it with one `for await` at a time. After an error, a new loop goes on. */
export class Watch {
  readonly #addresses = new Set<Hex>();
  readonly #trust: Trust;
  readonly #getBlock: (height: number) => Promise<RawBlock>;
  #height: number;
  /** The hash of the block that was given last. */
  #parent?: Hex;

  constructor(trust: Trust, height: number, getBlock: (height: number) => Promise<RawBlock>) {
    [this.#trust, this.#height, this.#getBlock] = [trust, height, getBlock];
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
      check(
        follows,
        `two different blocks are certified at height ${height - 1}, so trust neither`,
      );
      [this.#height, this.#parent] = [height + 1, digest];
      yield { height, hash: digest, timestamp, transfers: this.#pick(body) };
    }
  }

  #pick(body: Uint8Array): FinalTransfer[] {
    const numbers = new DataView(body.buffer, body.byteOffset, body.length);
    const picked = [];
    for (let at = 0; at < body.length; at += TRANSFER_BYTES) {
      const from = toHex(body.subarray(at, at + 32));
      const to = toHex(body.subarray(at + 32, at + 64));
      if (!this.#addresses.has(from) && !this.#addresses.has(to)) continue;
      const [amount, nonce] = [numbers.getBigUint64(at + 64), numbers.getBigUint64(at + 72)];
      picked.push({ id: hash(body.subarray(at, at + PAYLOAD_BYTES)), from, to, amount, nonce });
    }
    return picked;
  }
}
