// A bound on the requests that are under way to one URL. A proxy refuses an address that has too many,
// and a client that only tried again would spend its time on refusals.

/** `deploy/nginx.conf` allows 16. It may still count a few that the client has given up. */
const PLACES = 12;
/** Other clients may share the address, so a refusal halves the places, down to so many. */
const LEAST_PLACES = 2;
/** So many answers bring back one place. */
const ANSWERS_A_PLACE = 32;
/** A request that a proxy has refused, or that was given up, keeps its place for at least so long. */
const REFUSED_MS = 500;
/** If requests wait so long for a place, more calls at once would only make each one slower. */
const CROWDED_MS = 2000;

export class Gate {
  #open = 0;
  /** How many requests have begun. */
  #begun = 0;
  /**
   * That number at the end of each request that was given up. A proxy that has stalled still counts
   * those, so each keeps a place until a later request is answered.
   */
  #givenUp: number[] = [];
  #places = PLACES;
  /** Until an answer shows otherwise. */
  #isProxy = true;
  #crowdedUntil = 0;
  /** The lines take turns. Each request has the height that it waits for. */
  readonly #lines = new Map<string, Map<() => void, number>>();

  /** Whether the URL answers, and yet requests wait long for it. */
  get isCrowded(): boolean {
    return performance.now() < this.#crowdedUntil;
  }

  /** Makes a request in its turn in a `line`, where the lowest `height` goes first. It fails if the signal ends the wait. */
  async pass<T>(
    line: string,
    signal: AbortSignal,
    request: () => Promise<readonly [Response, T]>,
    height = 0,
  ) {
    const began = performance.now();
    await this.#turn(line, height, signal);
    const waited = performance.now() - began;
    const number = ++this.#begun;
    let rests = false;
    try {
      const reply = await request();
      this.#givenUp = this.#givenUp.filter((it) => it >= number);
      // Proxies name themselves, and a node does not.
      const { ok, status, headers } = reply[0];
      if (ok) this.#isProxy = headers.has("server");
      // A node's own refusals are JSON.
      const isRefused =
        (status === 429 || status === 503) && !headers.get("content-type")?.includes("json");
      rests = isRefused && headers.has("server");
      this.#places = isRefused
        ? Math.max(this.#places / 2, LEAST_PLACES)
        : Math.min(this.#places + 1 / ANSWERS_A_PLACE, PLACES);
      if (waited > CROWDED_MS) this.#crowdedUntil = performance.now() + CROWDED_MS;
      return reply;
    } finally {
      const [isGivenUp, begun] = [signal.aborted, this.#begun];
      const leave = () => {
        this.#open--;
        if (isGivenUp) this.#givenUp = [...this.#givenUp.slice(-PLACES), begun];
        this.#admit();
      };
      if (rests || isGivenUp) setTimeout(leave, REFUSED_MS);
      else leave();
    }
  }

  #turn(line: string, height: number, signal: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const waiting = this.#lines.get(line) ?? new Map();
      const leave = () => {
        waiting.delete(begin);
        reject(signal.reason);
      };
      const begin = () => {
        signal.removeEventListener("abort", leave);
        resolve();
      };
      signal.addEventListener("abort", leave);
      this.#lines.set(line, waiting.set(begin, height));
      this.#admit();
    });
  }

  #admit(): void {
    for (const [line, waiting] of this.#lines) {
      const places = Math.max(this.#places - this.#givenUp.length, LEAST_PLACES);
      if (this.#isProxy && this.#open + 1 > places) return;
      let [begin, lowest] = [undefined as (() => void) | undefined, Infinity];
      for (const [it, height] of waiting) if (height < lowest) [begin, lowest] = [it, height];
      this.#lines.delete(line);
      if (!begin) continue;
      waiting.delete(begin);
      if (waiting.size > 0) this.#lines.set(line, waiting);
      this.#open++;
      begin();
    }
  }
}
