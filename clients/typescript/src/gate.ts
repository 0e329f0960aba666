// A bound on the requests that are under way to one URL. A proxy refuses an address that has too many,
// and a client that only tried again would spend its time on refusals.

/** `deploy/nginx.conf` allows 16. It may still count a few that the client has given up. */
const PLACES = 12;
/** If requests wait so long for a place, more calls at once would only make each one slower. */
const CROWDED_MS = 2000;

export class Gate {
  #open = 0;
  /** Until an answer shows otherwise. */
  #isProxy = true;
  #crowdedUntil = 0;
  /** The lines take turns. In each, requests go in the order in which they came. */
  readonly #lines = new Map<string, Set<() => void>>();

  /** Whether the URL answers, and yet requests wait long for it. */
  get isCrowded(): boolean {
    return performance.now() < this.#crowdedUntil;
  }

  /** Makes a request in its turn in a `line`. It fails if the signal ends the wait. */
  async pass<T>(line: string, signal: AbortSignal, request: () => Promise<readonly [Response, T]>) {
    const began = performance.now();
    await this.#turn(line, signal);
    const waited = performance.now() - began;
    try {
      const reply = await request();
      // Proxies name themselves, and a node does not.
      if (reply[0].ok) this.#isProxy = reply[0].headers.has("server");
      if (waited > CROWDED_MS) this.#crowdedUntil = performance.now() + CROWDED_MS;
      return reply;
    } finally {
      this.#open--;
      this.#admit();
    }
  }

  #turn(line: string, signal: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const waiting = this.#lines.get(line) ?? new Set();
      const leave = () => {
        waiting.delete(begin);
        reject(signal.reason);
      };
      const begin = () => {
        signal.removeEventListener("abort", leave);
        resolve();
      };
      signal.addEventListener("abort", leave);
      this.#lines.set(line, waiting.add(begin));
      this.#admit();
    });
  }

  #admit(): void {
    for (const [line, waiting] of this.#lines) {
      if (this.#isProxy && this.#open >= PLACES) return;
      const [begin] = waiting;
      this.#lines.delete(line);
      if (!begin) continue;
      waiting.delete(begin);
      if (waiting.size > 0) this.#lines.set(line, waiting);
      this.#open++;
      begin();
    }
  }
}
