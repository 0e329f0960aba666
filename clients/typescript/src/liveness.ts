// The poll rule: nothing is called final unless the chain was seen to be alive within the last minute.
//
// After a disaster, a new chain goes on from a backup's state. The old chain's later blocks keep their
// certificates, but count for nothing. Its validators no longer sign for it, so it passes no poll.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Block } from "./answers.js";
import { type Hex, toHex } from "./bytes.js";
import { ApiError, InputError, VerificationError } from "./errors.js";
import type { Http } from "./http.js";
import type { Nodes } from "./nodes.js";
import { type Poll, pollHeight, verifyPoll } from "./poll.js";
import type { Transfer } from "./transfer.js";
import type { Trust } from "./trust.js";
import type { Verifier } from "./verifier.js";

/** For how long a poll counts, from the drawing of its nonce. */
const COUNTS_MS = 60_000;
/** So many of the transfers that were just signed are remembered. Forgetting one costs a poll. */
const KEPT_TRANSFERS = 1024;

/** A time on two clocks: the steady one may stop while the machine sleeps, and the other may be set. */
class Moment {
  readonly #steady = performance.now();
  readonly #wall = Date.now();

  get ageMs(): number {
    return Math.max(performance.now() - this.#steady, Math.abs(Date.now() - this.#wall));
  }
}

/** A nonce that no poll can have been taken on before it was drawn. */
export class Drawn {
  readonly at = new Moment();
  readonly nonce = toHex(randomBytes(32));

  ask(node: Http, signal: AbortSignal): Promise<Poll> {
    return node.json<Poll>(`/v1/poll?nonce=${this.nonce}`, signal);
  }
}

export class Liveness {
  readonly #trust: Trust;
  readonly #nodes: Nodes;
  readonly #verifier: Verifier;
  readonly #acceptsStale: boolean;
  /** A quorum has signed something since then. */
  #since?: Moment;
  /** The signatures of transfers that no block could hold before that time. */
  readonly #signed = new Map<Hex, Moment>();
  /** Ends the waits of the calls that share a poll, while one is under way. */
  #waiting: Set<() => void> | undefined;

  constructor(trust: Trust, nodes: Nodes, verifier: Verifier, acceptsStale: boolean) {
    [this.#trust, this.#nodes, this.#verifier] = [trust, nodes, verifier];
    this.#acceptsStale = acceptsStale;
  }

  get #isShown(): boolean {
    return this.#acceptsStale || (this.#since?.ageMs ?? Infinity) < COUNTS_MS;
  }

  /** Resolves once a verified poll is under a minute old, and takes one if need be. */
  async ensurePolled(signal: AbortSignal): Promise<void> {
    while (!this.#isShown) {
      const others = this.#waiting;
      if (others && !signal.aborted) {
        await woken(others, signal);
        continue;
      }
      const own = others ? undefined : (this.#waiting = new Set());
      await this.poll(signal).finally(() => {
        if (own) this.#waiting = undefined;
        own?.forEach((wake) => wake());
      });
    }
  }

  /** The height above which a quorum knew of nothing final. A lying validator can raise it. */
  async poll(signal: AbortSignal): Promise<number> {
    if (this.#acceptsStale) return Infinity;
    const question = async (node: Http, signal: AbortSignal) => {
      const drawn = new Drawn();
      const poll = await drawn.ask(node, signal);
      const height = pollHeight(poll);
      try {
        this.check(poll, drawn, height);
      } catch (error) {
        if (!(error instanceof ApiError)) throw await this.#verifier.explain(node, error, signal);
        // It may be of a set that this client has yet to learn.
        await this.#verifier.sync(node, signal);
        this.check(poll, drawn, height);
      }
      return height;
    };
    this.#trust.checkAge();
    return this.#nodes.askAnyPatiently(signal, question).catch((error) => {
      if (error instanceof InputError || error instanceof VerificationError) throw error;
      const why = "the chain has halted, or a new genesis file continues it";
      throw new ApiError("unpolled", `no quorum of validators answers: ${why} (${error})`, true);
    });
  }

  /** Throws unless the poll shows that nothing was final above `height`. It then counts. */
  check(poll: Poll, drawn: Drawn, height: number): void {
    verifyPoll(this.#trust, poll, drawn.nonce, height);
    this.#count(drawn.at);
  }

  /** Takes note of a transfer that was signed just now, with a random signature. */
  justSigned({ signature }: Transfer): void {
    if (this.#signed.set(signature, new Moment()).size > KEPT_TRANSFERS)
      this.#signed.delete(this.#signed.keys().next().value!);
  }

  /** A verified block that holds such a transfer was certified since, and so counts as a poll. */
  noteBlock({ transfers }: Block): void {
    if (this.#isShown) return;
    for (const { signature } of transfers) this.#count(this.#signed.get(signature));
  }

  #count(moment?: Moment): void {
    if (moment && moment.ageMs < (this.#since?.ageMs ?? Infinity)) this.#since = moment;
  }
}

/** Ends when its member of `waiting` is called, or with the signal. */
function woken(waiting: Set<() => void>, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      waiting.delete(wake);
      signal.removeEventListener("abort", wake);
      resolve();
    };
    waiting.add(wake);
    signal.addEventListener("abort", wake);
  });
}
