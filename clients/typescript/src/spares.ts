// Getting past a connection that hangs, as one does that a balancer has given to a dead machine.
//
// Every request may be repeated. So one that has no reply for longer than a node holds any is sent again beside
// itself, as a *spare*. A URL has one spare at a time, since the cause may be an overload.
// At a proxy, `hung.ts` sees to a request that a later one has overtaken, and `gate.ts` bounds their number.

/** Longer than a node holds a query. */
const SPARE_AFTER_MS = 1500;
/** A body has so much more for each byte, since the link may be slow. */
const BYTE_MS = 0.1;
/** How often a request looks whether the spare is free. */
const TURN_MS = 100;
/** With so many requests under way, a proxy gets no spare. */
const CROWD = 8;

/** Gives the first reply, unless that is a spare's and only says that the node is busy. */
export function withSpares(send: typeof fetch): typeof fetch {
  let isTaken = false;
  /** The requests so far, those under way, and the latest that a proxy has answered. */
  let [begun, open, byProxy] = [0, 0, 0];
  return (url, init) =>
    new Promise((resolve, reject) => {
      const { body, signal } = init as { body?: string | Uint8Array; signal: AbortSignal };
      const patience = SPARE_AFTER_MS + BYTE_MS * (body?.length ?? 0);
      const [first, number] = [new AbortController(), ++begun];
      const answer = (response: Response) => {
        if (response.ok && response.headers.has("server")) byProxy = Math.max(byProxy, number);
        resolve(response);
      };
      let spare: AbortController | undefined;
      const dropSpare = () => {
        if (spare) isTaken = false;
        spare?.abort();
        spare = undefined;
      };
      const end = () => {
        clearTimeout(timer);
        dropSpare();
      };
      const sendSpare = () => {
        const hadItsTurn = spare !== undefined;
        dropSpare();
        if (signal.aborted) return;
        const waits = isTaken || hadItsTurn || byProxy > number || (byProxy > 0 && open >= CROWD);
        timer = setTimeout(sendSpare, waits ? TURN_MS : patience);
        if (waits) return;
        const own = (spare = new AbortController());
        isTaken = true;
        const take = (response: Response) => {
          if (spare !== own) return;
          if (response.status >= 500 || [408, 429].includes(response.status)) return;
          [spare, isTaken] = [undefined, false];
          answer(response);
          end();
          first.abort();
        };
        signal.addEventListener("abort", () => own.abort(), { signal: own.signal });
        (async () => take(await send(url, { ...init, signal: own.signal })))().catch(() => {});
      };
      let timer = setTimeout(sendSpare, patience);
      if (signal.aborted) first.abort();
      signal.addEventListener("abort", () => (first.abort(), end()));
      open++;
      (async () => answer(await send(url, { ...init, signal: first.signal })))()
        .catch(reject)
        .finally(() => (open--, end()));
    });
}
