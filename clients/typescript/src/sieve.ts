// Keeps abandoned blocks out of a watch, although they are certified.
//
// Old blocks must be readable on a halted chain, and beside liars. So a block is refused only on proof
// that the chain has gone on without it, and the time for that proof is limited.

import { type Named, PAGE } from "./ancestors.js";
import { decodeHeader, type Header } from "./header.js";
import { type Http, insist, sleep } from "./http.js";
import { anyVouches, LONGEST_PROOF_MS, page } from "./lineage.js";
import { type Nodes, TURN_MS } from "./nodes.js";
import type { Verifier } from "./verifier.js";

/** No chain is restored in so short a time. */
const FRESH_MS = 5000;
/**
 * Each URL is asked for so many accounts at once, since a balancer may choose its node by the path. They
 * differ in the last digit alone, so that haproxy's hashes of them are in a row.
 */
const PATHS = 4;
const PROOF_MS = 10_000;
/** For so long a current block is used, or the lack of one is put up with. */
const KEPT_MS = 60_000;

type Current = {
  sought: number;
  /** When the chain was last seen to have the head. */
  seen: number;
  head: Header | undefined;
  /** The last blocks of pages from which the head is known to descend, by height. */
  tops: Map<number, Named>;
};

export class Sieve {
  readonly #nodes: Nodes;
  readonly #verifier: Verifier;
  #current: Current = { sought: -Infinity, seen: -Infinity, head: undefined, tops: new Map() };

  constructor(nodes: Nodes, verifier: Verifier) {
    [this.#nodes, this.#verifier] = [nodes, verifier];
  }

  /** The same for a block that was refused, perhaps on a liar's word. That stands until a current node has it. */
  stillRefuses(header: Header, signal: AbortSignal): Promise<boolean> {
    this.#verifier.lineage.forgetWords();
    this.#current.sought = -Infinity;
    return this.refuses(header, signal, true);
  }

  /** Also true if the signal has cut the check short. */
  async refuses(header: Header, signal: AbortSignal, wasRefused = false): Promise<boolean> {
    const before = this.#current;
    const isKept =
      performance.now() - before.sought < KEPT_MS &&
      (before.head?.height ?? Infinity) >= header.height;
    if (!isKept || (before.head && performance.now() - before.seen >= FRESH_MS)) {
      if (Math.abs(Date.now() - header.timestamp) < FRESH_MS) return false;
      const head = await this.#currentHead(signal);
      // The kept head may have been abandoned, and stays only if the new one descends from it.
      const stays =
        isKept &&
        head &&
        (await within(TURN_MS, signal, (signal) =>
          this.#verifier.lineage.leadsTo(this.#nodes, head, before.head!, signal, LONGEST_PROOF_MS),
        ));
      if (signal.aborted) return true;
      const now = performance.now();
      if (stays) before.seen = now;
      else this.#current = { sought: now, seen: now, head, tops: new Map() };
    }
    const current = this.#current;
    const { head, tops } = current;
    if (!head || header.height > head.height) return wasRefused;
    const stands = await within(PROOF_MS, signal, async (signal) => {
      const leadsTo = (from: Named, to: Named) =>
        this.#verifier.lineage.leadsTo(this.#nodes, from, to, signal, LONGEST_PROOF_MS);
      // If the nodes' word must be taken, one for the page's last block serves all of it.
      const top = header.height - (header.height % PAGE) + PAGE - 1;
      if (head.height > top + PAGE && !tops.has(top)) {
        const { digest } = await this.#nodes.askAny(signal(), async (node, signal) =>
          decodeHeader((await page(node, top, top, signal))[0]!),
        );
        const last = { height: top, digest };
        tops.set(top, (await leadsTo(head, last)) ? last : head);
      }
      return leadsTo(tops.get(top) ?? head, header);
    });
    if (stands === undefined && signal.aborted) return true;
    if (stands === undefined) current.head = undefined;
    // A liar's denial can force a walk that is too long, so another node's word will do.
    if (stands === undefined && wasRefused)
      return !(await within(PROOF_MS, signal, () => anyVouches(this.#nodes, head, header)));
    if (stands !== false || current !== before) return stands === false;
    // The kept head may be what was abandoned.
    current.sought = -Infinity;
    return this.refuses(header, signal, wasRefused);
  }

  /** If the newest set gives none, one of an earlier set will do. That can only keep blocks out. */
  async #currentHead(signal: AbortSignal): Promise<Header | undefined> {
    let rival: Header | undefined;
    const head = await within(TURN_MS, signal, (signal) => {
      const askAll = (node: Http) => {
        let asked = 0;
        const anyone = () => (asked++).toString(16).padStart(64, "0");
        const ask = () =>
          this.#verifier.currentHead(node, anyone(), signal(), (it) => (rival = it));
        return Array.from({ length: PATHS }, () => insist(ask));
      };
      return Promise.any(this.#nodes.all().flatMap(askAll));
    });
    return head ?? rival;
  }
}

/** The result of `work`, unless that fails. The signals that it draws end after `ms`, or with `outer`. */
async function within<T>(
  ms: number,
  outer: AbortSignal,
  work: (signal: () => AbortSignal) => Promise<T>,
): Promise<T | undefined> {
  // Each request has its own, because Node.js warns of a signal with over ten listeners.
  const overs = [new AbortController()];
  const { signal } = overs[0]!;
  const draw = () =>
    signal.aborted ? signal : overs[overs.push(new AbortController()) - 1]!.signal;
  const result = await Promise.race([work(draw).catch(() => {}), sleep(ms, outer, signal)]);
  for (const over of overs) over.abort();
  return result ?? undefined;
}
