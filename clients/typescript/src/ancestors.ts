// The blocks that hashes link to one that a validator set has certified. No I/O.
//
// It keeps one digest for each page of headers, and all those of the last page. So reading a run of
// old blocks upwards fetches each header twice, and takes little memory however long the run is.

import type { Hex } from "./bytes.js";
import { check } from "./errors.js";
import { decodeHeader } from "./header.js";

/** A page of `GET /v1/headers/HEIGHT` ends at a multiple of this. */
export const PAGE = 1024;
export const UNLINKED = "no headers link the retired set's block to the newest set";

export interface Named {
  height: number;
  digest: Hex;
}

export class Ancestors {
  /** The lowest block that the set is known to have certified. */
  start?: Named;
  readonly #pageTops = new Map<number, Hex>();
  #lowestTop = Infinity;
  #lastPage = new Map<number, Hex>();

  /** `set` is the first height of that set. */
  constructor(readonly set: number) {}

  /** Takes a verified block, if it is of that set. */
  startAt(block: Named): void {
    if (block.height >= this.set && block.height < (this.start?.height ?? Infinity)) {
      this.start = block;
    }
  }

  /** The block at `height` if it is linked, or else the one above it from which to go on. */
  nearest(height: number): Named | undefined {
    const digest = this.#lastPage.get(height);
    if (digest) return { height, digest };
    const top = Math.max(height - (height % PAGE) + PAGE - 1, this.#lowestTop);
    const atTop = this.#pageTops.get(top);
    return atTop ? { height: top, digest: atTop } : this.start;
  }

  /** Checks the page of `headers` from a block that `nearest` gave, towards `bottom`. */
  descend(top: Named, bottom: number, headers: Hex[]): void {
    const count = top.height - Math.max(bottom, top.height - (top.height % PAGE)) + 1;
    check(Array.isArray(headers) && headers.length === count, UNLINKED);
    const page = new Map([[top.height, top.digest]]);
    headers.map(decodeHeader).forEach(({ digest, parent }, at) => {
      check(digest === page.get(top.height - at), UNLINKED);
      page.set(top.height - at - 1, parent);
    });
    const below = top.height - count;
    if ((below + 1) % PAGE === 0) {
      this.#pageTops.set(below, page.get(below)!);
      this.#lowestTop = Math.min(this.#lowestTop, below);
    }
    this.#lastPage = page;
  }
}
