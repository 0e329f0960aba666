// Getting past a node that hangs behind a proxy. Its requests would soon hold all the places of `gate.ts`.
//
// A request that is repeated costs a connection. So none is, until one has had no reply for longer than
// a node holds any, though a later one has.

/** Time is counted in these, so that a program which is itself slow still reads its sockets in between. */
const TICK_MS = 100;
const HUNG_TICKS = 30;
/** From then on, a request that is overtaken has so long, and each of its repeats so much more. */
const HASTY_TICKS = 2;
const HASTY_MS = 30_000;
/** A poll has so much longer, since it waits for a quorum. */
const POLL_TICKS = 10;
/** A body has one more for each such part, since the link may be slow. */
const BYTES_A_TICK = 1024;

export function pastHung(send: typeof fetch): typeof fetch {
  /** The requests so far, and the latest of them that a proxy has answered. */
  let [begun, answered, hastyUntil] = [0, 0, 0];
  return async (url, init) => {
    const { body, signal } = init as { body?: string | Uint8Array; signal: AbortSignal };
    const more = `${url}`.includes("/v1/poll")
      ? POLL_TICKS
      : Math.floor((body?.length ?? 0) / BYTES_A_TICK);
    // A healthy node too can have a block or a page of headers wait for its turn.
    const mayBeSlow = more > 0 || /\/v1\/(blocks|headers)/.test(`${url}`);
    for (let tries = 1; ; tries++) {
      signal.throwIfAborted();
      const [own, number] = [new AbortController(), ++begun];
      const abort = () => own.abort();
      const tick = (count: number) => {
        const isOvertaken = answered > number;
        if (isOvertaken && count >= HUNG_TICKS && !mayBeSlow)
          hastyUntil = performance.now() + HASTY_MS;
        if (isOvertaken && count >= tries * (HASTY_TICKS + more) && performance.now() < hastyUntil)
          abort();
        else if (!signal.aborted) timer = setTimeout(tick, TICK_MS, count + 1);
      };
      let timer = setTimeout(tick, TICK_MS, 1);
      signal.addEventListener("abort", abort);
      try {
        const response = await send(url, { ...init, signal: own.signal });
        if (response.ok && response.headers.has("server")) answered = Math.max(answered, number);
        return response;
      } catch (error) {
        if (!own.signal.aborted) throw error;
      } finally {
        clearTimeout(timer);
        signal.removeEventListener("abort", abort);
      }
    }
  };
}
