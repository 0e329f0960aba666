// Which block the chain has at an old height. A block's own certificate cannot tell, since an abandoned
// block keeps that. So headers, which outlast their blocks, are followed down from a current one.

import { type Named, PAGE } from "./ancestors.js";
import type { Hex } from "./bytes.js";
import { ApiError, check } from "./errors.js";
import { decodeHeader } from "./header.js";
import { type Http, insist, POOL_MS, POOL_TRIES, sleep } from "./http.js";
import type { Nodes } from "./nodes.js";
import { spell } from "./spelling.js";

/**
 * After so long, a node that shows a linked header is believed if it agrees about the wanted block, and no
 * other disagrees. A year's headers are 10 GB.
 */
export const LONGEST_PROOF_MS = 2000;
/** Each request is for twice as many as the last, until one is slow. */
const FIRST_HEADERS = 4;
const SLOW_MS = 1000;
/** One URL may be several nodes, so its word must hold in so many rounds of so many requests at once. */
const [ROUNDS, AT_ONCE] = [4, 8];
const KEPT_LINKS = 1 << 16;

/** What it keeps holds in any history, so all calls of a client share it. */
export class Lineage {
  readonly #parents = new Map<Hex, Hex>();
  /** For a block, one that the nodes say descends from it. */
  readonly #descendants = new Map<Hex, Hex>();

  learn({ digest, parent }: { digest: Hex; parent: Hex }): void {
    keep(this.#parents, digest, parent);
  }

  /** Keeps only what is proven. */
  forgetWords(): void {
    this.#descendants.clear();
  }

  /** Whether `head` is `wanted` or descends from it. Each step has a `signal` of its own. */
  async leadsTo(
    nodes: Nodes,
    head: Named,
    wanted: Named,
    signal: () => AbortSignal,
    proofMs: number,
  ): Promise<boolean> {
    let [{ height, digest }, count] = [head, FIRST_HEADERS];
    let [asksFrom, vouched] = [performance.now() + proofMs, new Promise<true>(() => {})];
    for (;;) {
      for (let parent; height > wanted.height; [height, digest] = [height - 1, parent]) {
        if (this.#descendants.get(wanted.digest) === digest) return true;
        if (!(parent = this.#parents.get(digest))) break;
      }
      if (height <= wanted.height) return digest === wanted.digest;
      const [top, began] = [{ height, digest }, performance.now()];
      if (began >= asksFrom && height - wanted.height > FIRST_HEADERS) {
        asksFrom = Infinity;
        vouched = new Promise(async (resolve) => {
          const word = await wordOfAll(nodes, top, wanted);
          if (word) resolve(true);
          // A denial is followed to its end.
          else if (word === undefined) asksFrom = performance.now() + LONGEST_PROOF_MS;
        });
      }
      const bottom = Math.max(height - count, wanted.height) + 1;
      const step = nodes.askAny(signal(), async (node, signal) => {
        // Another node behind the same URL may have the abandoned headers.
        const deadline = performance.now() + POOL_MS;
        for (let tries = 0; this.#descendants.get(wanted.digest) !== head.digest; tries++) {
          const headers = await insist(() => page(node, top.height, bottom, signal));
          // Another call may have taken the same page.
          if (this.#parents.has(top.digest) || this.#descend(top, bottom, headers)) return false;
          const goesOn = tries < POOL_TRIES && performance.now() < deadline;
          check(goesOn, "the headers do not lead down from the current block");
        }
        return true;
      });
      if (await Promise.race([vouched, step])) {
        keep(this.#descendants, wanted.digest, head.digest);
        return true;
      }
      if (performance.now() - began < SLOW_MS) count = Math.min(2 * count, PAGE);
    }
  }

  /** False unless they are the whole page. */
  #descend({ height, digest }: Named, bottom: number, page: Hex[]): boolean {
    const count = Math.min(height - bottom, height % PAGE) + 1;
    const headers = page.slice(0, count).map(decodeHeader);
    const isLinked = headers.every((it, at) => it.digest === (headers[at - 1]?.parent ?? digest));
    if (headers.length < count || !isLinked) return false;
    for (const header of headers) this.learn(header);
    return true;
  }
}

function keep(links: Map<Hex, Hex>, from: Hex, to: Hex): void {
  if (links.set(from, to).size > KEPT_LINKS)
    for (const oldest of [...links.keys()].slice(0, KEPT_LINKS / 2)) links.delete(oldest);
}

/** With the `nth` spelling of the height, since a balancer may choose its node by the path. */
export async function page(
  node: Http,
  top: number,
  bottom: number,
  signal: AbortSignal,
  nth = 0,
): Promise<Hex[]> {
  const path = `/v1/headers/${spell(top, nth)}?down_to=${bottom}`;
  return (await node.json<{ headers: Hex[] }>(path, signal)).headers;
}

/** False if one node denies the block, and true if one agrees. The others then have a second to deny it. */
function wordOfAll(nodes: Nodes, linked: Named, wanted: Named): Promise<boolean | undefined> {
  const over = new AbortController();
  return new Promise<boolean | undefined>((resolve) => {
    const ask = async (node: Http) => {
      const word = await wordOf(node, linked, wanted).catch(() => undefined);
      if (word === false) resolve(false);
      if (word) void sleep(SLOW_MS, over.signal).then(() => resolve(true));
      return word;
    };
    void Promise.all(nodes.all().map(ask)).then((words) => resolve(words.find(Boolean)));
  }).finally(() => over.abort());
}

/** Resolves once a URL that has the linked block agrees about the wanted one, whatever the others say. */
export function anyVouches(nodes: Nodes, linked: Named, wanted: Named): Promise<boolean> {
  const ask = async (node: Http) => (await wordOf(node, linked, wanted)) || Promise.reject();
  return Promise.any(nodes.all().map(ask));
}

/** What one URL says of the wanted block, if it has the linked one. It throws if a request is refused. */
async function wordOf(node: Http, linked: Named, wanted: Named): Promise<boolean | undefined> {
  const { signal } = new AbortController();
  const has = async ({ height, digest }: Named, nth = 0) => {
    const [first] = await page(node, height, height, signal, nth);
    return decodeHeader(first!).digest === digest;
  };
  // A node whose chain ends below the wanted block is not the one that has the linked one.
  const unlessBehind = (error: unknown) => {
    if (!(error instanceof ApiError && error.searched)) throw error;
  };
  if (!(await insist(() => has(linked)))) return undefined;
  let agrees: true | undefined;
  for (let round = 0; round < ROUNDS; round++) {
    const asked = Array.from({ length: AT_ONCE }, (_, at) =>
      has(wanted, round * AT_ONCE + at).catch(unlessBehind),
    );
    const words = await Promise.all(asked);
    if (words.includes(false)) return false;
    if (words.includes(true)) agrees = true;
  }
  return agrees;
}
