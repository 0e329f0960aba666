// How much of a long list goes in one request to one node. A request has a fixed time, so on a slow
// link it must be smaller.

import { ApiError } from "./errors.js";

/** A request that fails after so long may have been too large. */
const LATE_MS = 5000;
/** After one that is answered sooner, twice as much has time to spare. */
const QUICK_MS = 2500;
/** Each failure takes a third of a call's time, so halving would be too slow. */
const SHRINK = 8;

export class Portion {
  size: number;
  readonly #most: number;

  constructor(most: number) {
    this.size = this.#most = most;
  }

  /** Makes a request with `count` items, and learns from how it ends. */
  async measure<T>(count: number, request: () => Promise<T>): Promise<T> {
    const began = performance.now();
    try {
      const answer = await request();
      if (performance.now() - began < QUICK_MS)
        this.size = Math.min(Math.max(this.size, 2 * count), this.#most);
      return answer;
    } catch (error) {
      const isLate =
        performance.now() - began >= LATE_MS ||
        (error instanceof ApiError && error.code === "timeout");
      if (isLate && count > 1) this.size = Math.min(this.size, Math.ceil(count / SHRINK));
      throw error;
    }
  }
}
