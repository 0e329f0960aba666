// Finding the final block that used a nonce, also where the nodes lack some blocks. No I/O.

import { ApiError, InputError, VerificationError } from "../errors.js";
import type { Nonces, Open, Sighting, World } from "./world.js";

/** No block shows what used the open nonces `below` this one. */
export interface Miss {
  below: bigint;
  why: unknown;
}

export class Search {
  /** The last block that was read, and the sender's nonces in it. */
  height = 0;
  #nonces: Nonces | null = null;
  /** Why the search that is under way has missed blocks. */
  #gap: unknown;
  readonly #world: World;
  readonly #depth: number;

  constructor(world: World, depth = Infinity) {
    [this.#world, this.#depth] = [world, depth];
  }

  /**
   * Reads blocks upwards until the last has used the nonce, which was seen unused at `seenAt`. A node's word
   * only decides which is read first.
   */
  async find(
    { nonce, unusedAt }: Open,
    seenAt: number | undefined,
    sender: Sighting,
  ): Promise<Miss | undefined> {
    if (this.#hasRead(nonce) && this.height > (unusedAt ?? 0)) return;
    const [least, top] = [Math.max(unusedAt ?? 0, seenAt ?? 0) + 1, sender.height];
    if (await this.#readLocated(nonce, least, top, false)) return;
    this.#gap = undefined;
    if ((unusedAt ?? seenAt) !== undefined) return this.#readUpwards(nonce, least, sender);
    // With no height to search from, only a node can find it.
    if (await this.#readLocated(nonce, least, top, true)) return;
    const stale = "its nonce was used earlier, perhaps by itself";
    return { below: nonce + 1n, why: this.#gap ?? new ApiError("stale_nonce", stale, false) };
  }

  async #readUpwards(nonce: bigint, least: number, sender: Sighting): Promise<Miss | undefined> {
    let [height, below] = [least, sender.nonce];
    for (const top = sender.height; height <= top;) {
      const isFirstGap = !this.#gap;
      if (!(await this.#read(height, false))) {
        if (isFirstGap && (await this.#readLocated(nonce, height, top, true))) return;
        height = await this.#endOfGap(Math.max(height, top - this.#depth), top);
      } else if (this.#hasRead(nonce)) {
        return;
      } else if (this.#nonces && this.#nonces[0] > nonce) {
        below = this.#nonces[0];
        break;
      } else {
        height++;
      }
    }
    if (this.#gap) return { below, why: this.#gap };
    // Its own `unusedAt` is wrong, which says nothing of the others.
    const why = new InputError("the payment's nonce was used at or before its `unusedAt`");
    return { below: nonce + 1n, why };
  }

  #hasRead(nonce: bigint): boolean {
    return this.#nonces !== null && this.#nonces[0] <= nonce && nonce <= this.#nonces[1];
  }

  /** False if the block cannot be had. */
  async #read(height: number, isHasty: boolean): Promise<boolean> {
    try {
      [this.#nonces, this.height] = [await this.#world.read(height, isHasty), height];
      return true;
    } catch (error) {
      this.#widen(error);
      return false;
    }
  }

  /** Whether a node names the block that used the nonce, between these heights. */
  async #readLocated(nonce: bigint, least: number, top: number, asksAll: boolean) {
    for (const height of await this.#world.locate(nonce, asksAll)) {
      const isPossible = least <= height && height <= top;
      if (isPossible && (await this.#read(height, false)) && this.#hasRead(nonce)) return true;
    }
    return false;
  }

  /** The first height above `missing` whose block can be had, or `top + 1`. Its steps double, and then halve. */
  async #endOfGap(missing: number, top: number): Promise<number> {
    let [kept, step] = [top + 1, 1];
    while (missing + 1 < kept) {
      const height = kept > top ? Math.min(missing + step, top) : Math.floor((missing + kept) / 2);
      if (await this.#read(height, true)) kept = height;
      else [missing, step] = [height, 2 * step];
    }
    return kept;
  }

  /** Keeps the first error of the greatest weight. */
  #widen(error: unknown): void {
    if (!this.#gap || (weight(error) > weight(this.#gap) && !(this.#gap instanceof InputError)))
      this.#gap = error;
  }
}

/** A block that may yet come counts for most, then a lie, and a block that is gone for least. */
function weight(error: unknown): number {
  if (error instanceof ApiError && error.retryable) return 2;
  return Number(error instanceof VerificationError);
}
