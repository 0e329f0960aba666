// A bound on the calls that are under way, so that a client does not time itself out with its own work.

import { sleep } from "./http.js";

const PLACES = 256;
/** After so long a call gives up its place, since it may be waiting for one that is behind it. */
const HOLD_MS = 5000;
/** If no call has ended for so many of those times, they are waiting for something else than each other. */
const IDLE_HOLDS = 3;

export class Queue {
  #free = PLACES;
  #ended = 0;
  /** In the order in which they came. */
  readonly #waiting = new Set<() => void>();
  readonly #isCrowded: () => boolean;

  /** While `isCrowded`, calls are slow because of each other, and so keep their places. */
  constructor(isCrowded: () => boolean) {
    this.#isCrowded = isCrowded;
  }

  /** Runs a call in its turn, or as soon as its signal has ended it. */
  async run<T>(signal: AbortSignal | undefined, call: () => Promise<T>): Promise<T> {
    if (this.#free <= 0 && !signal?.aborted) await this.#turn(signal);
    else this.#free--;
    const over = new AbortController();
    void sleep(HOLD_MS, over.signal).then(async () => {
      for (let idle = 1; idle < IDLE_HOLDS && !over.signal.aborted && this.#isCrowded();) {
        const ended = this.#ended;
        await sleep(HOLD_MS, over.signal);
        idle = this.#ended === ended ? idle + 1 : 0;
      }
      if (++this.#free > 0) this.#waiting.values().next().value?.();
    });
    return call().finally(() => {
      this.#ended++;
      over.abort();
    });
  }

  #turn(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const begin = () => {
        this.#free--;
        this.#waiting.delete(begin);
        signal?.removeEventListener("abort", begin);
        resolve();
      };
      this.#waiting.add(begin);
      signal?.addEventListener("abort", begin);
    });
  }
}
