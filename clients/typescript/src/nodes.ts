// Several nodes, and which of them to ask next. A client stays with one until that fails, lies or is
// slow. The node then goes behind the others, for longer the more time it has wasted.

import { ApiError, InputError, UnfinishedError, VerificationError } from "./errors.js";
import { type Downloads, Http, sleep } from "./http.js";

/** With slower answers, a client that is behind would not get through four blocks a second. */
const SLOW_MS = 250;
/** A node goes behind the others for this many times as long as it kept the client waiting. */
const PENALTY_FACTOR = 8;
/** And for so long after a lie, or a refusal that is not retryable. Less than a call's 30 s. */
const PENALTY_MS = 20_000;
/** All other nodes are asked before one is asked again, except those with more penalty left than this. */
const SHORT_PENALTY_MS = 10_000;
/** Those are asked too, once a call has gone so long without them. */
const PATIENCE_MS = 5000;
/** A node that has not answered for so long, when another does, has failed. */
const HUNG_MS = 2000;
/** How long a node has to answer, or to get a transfer final, before the others are asked too. */
export const TURN_MS = 3000;

export type Fault = ApiError | VerificationError;

/** A true answer whose time is far from this clock. Either clock may be wrong, so nobody is told. */
export class SeemsOld extends ApiError {
  constructor(height: number) {
    super("old", `block ${height} is old by this clock`, false);
  }
}

export class Nodes {
  /** With the time at which each one's penalty ends. The one whose ends first is asked first. */
  readonly #nodes: { http: Http; penalty: number }[];
  readonly #onFault: (url: string, fault: Fault) => void;
  /** The node for which `ask` is waiting, by the signal that it was given. */
  readonly #awaited = new WeakMap<AbortSignal, { http: Http; began: number }>();

  constructor(urls: string[], send: typeof fetch, onFault: (url: string, fault: Fault) => void) {
    if (urls.length === 0) throw new InputError("no node to ask");
    const blocks: Downloads = new Map();
    this.#nodes = urls.map((url) => ({ http: new Http(url, send, blocks), penalty: 0 }));
    this.#onFault = onFault;
  }

  /**
   * Puts a question to one node after another, until one answers it, none can, or the signal ends
   * it. Every route of the API is safe to repeat. While `isLastRound`, no node is asked again.
   */
  async ask<T>(
    signal: AbortSignal,
    question: (node: Http) => Promise<T>,
    isLastRound = () => false,
    slowMs = SLOW_MS,
  ): Promise<T> {
    const [out, justAsked] = [new Map<Http, Fault>(), new Set<Http>()];
    let [pause, last]: [number, unknown] = [50, undefined];
    const [callBegan, lastEnded] = [performance.now(), new Map<Http, number>()];
    while (!signal.aborted) {
      if (out.size === this.#nodes.length) {
        const faults = [...out.values()];
        throw faults.find((fault) => fault instanceof VerificationError) ?? faults[0];
      }
      // A question may last for hours, so even a node that has lied is asked again after a while.
      const now = performance.now();
      const able = this.#ranked().filter((it) => !out.has(it.http) || it.penalty < now);
      const isDue = ({ http, penalty }: (typeof able)[number]) =>
        penalty < now + SHORT_PENALTY_MS || now - (lastEnded.get(http) ?? callBegan) > PATIENCE_MS;
      const node = able.find((it) => !justAsked.has(it.http) && isDue(it)) ?? able[0]!;
      if (justAsked.has(node.http)) {
        await sleep(pause * (0.5 + Math.random()), signal);
        pause = Math.min(2 * pause, 250);
        justAsked.clear();
        continue;
      }
      const began = performance.now();
      const penalize = (least: number) => {
        const now = performance.now();
        node.penalty = now + Math.max(least, PENALTY_FACTOR * (now - began));
      };
      this.#awaited.set(signal, { http: node.http, began });
      try {
        const answer = await question(node.http);
        if (performance.now() - began > slowMs) penalize(0);
        else node.penalty = Math.min(node.penalty, began);
        return answer;
      } catch (error) {
        if (error instanceof InputError && error.code === "expired") throw error;
        const fault = asFault(error);
        const isLast = isLastRound() && !(fault instanceof UnfinishedError);
        const isOut = isLast || !(fault instanceof ApiError && fault.retryable);
        penalize(isOut ? PENALTY_MS : 0);
        if (signal.aborted) break;
        if (isOut) out.set(node.http, fault);
        else out.delete(node.http);
        justAsked.add(node.http);
        lastEnded.set(node.http, performance.now());
        last = fault;
        this.#tell(node.http, fault);
      } finally {
        this.#awaited.delete(signal);
      }
    }
    throw new ApiError("timeout", `gave up: ${last ?? signal.reason}`, true);
  }

  /** Like `ask`, for a question that is small enough to put to all nodes at once. */
  askAny<T>(
    signal: AbortSignal,
    question: (node: Http, signal: AbortSignal) => Promise<T>,
    isLastRound?: () => boolean,
  ): Promise<T> {
    const inTurn = (signal: AbortSignal) =>
      this.ask(signal, (node) => question(node, signal), isLastRound);
    return this.orAnyNode(signal, inTurn, question);
  }

  /** The same for a question that takes every node a while, so that its time says nothing of one. */
  askAnyPatiently<T>(
    signal: AbortSignal,
    question: (node: Http, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const inTurn = (signal: AbortSignal) =>
      this.ask(signal, (node) => question(node, signal), undefined, TURN_MS);
    return this.orAnyNode(signal, inTurn, question);
  }

  /**
   * The outcome of `main`, which asks one node at a time and so can be held up by those that hang.
   * From one turn on, each node is also asked on its own, once a turn. A result from
   * any of them ends the wait too, so `ofNode` must give only what is proven.
   */
  async orAnyNode<T>(
    signal: AbortSignal,
    main: (signal: AbortSignal) => Promise<T>,
    ofNode: (node: Http, signal: AbortSignal) => Promise<T | undefined>,
  ): Promise<T> {
    // Each node has its own, because Node.js warns of a signal with over ten listeners.
    const [over, nodes] = [new AbortController(), this.all()];
    const overs = nodes.map(() => new AbortController());
    const end = () => [over, ...overs].forEach((it) => it.abort(signal.reason));
    if (signal.aborted) end();
    signal.addEventListener("abort", end);
    return new Promise<T>((resolve, reject) => {
      main(over.signal).then(resolve, reject);
      const askInTurns = async (node: Http, at: number) => {
        const { signal } = overs[at]!;
        for (; !signal.aborted; await sleep(TURN_MS, signal)) {
          await ofNode(node, signal).then(
            (result) => result !== undefined && resolve(result),
            (error) => this.blame(node, error, signal),
          );
        }
      };
      sleep(TURN_MS, over.signal)
        .then(() => Promise.all(nodes.map(askInTurns)))
        .catch(reject);
    }).finally(() => {
      signal.removeEventListener("abort", end);
      end();
      if (!signal.aborted) this.#overtake(over.signal);
    });
  }

  /** Takes note of what went wrong with a question that was put to a node outside `ask`. */
  blame(http: Http, error: unknown, signal?: AbortSignal): void {
    if (error instanceof InputError) return;
    // A request that was ended has not failed, but a lie counts even if it is found out late.
    if (signal?.aborted && !(error instanceof VerificationError)) return;
    const [node, fault] = [this.#nodes.find((it) => it.http === http)!, asFault(error)];
    if (fault instanceof VerificationError)
      node.penalty = Math.max(node.penalty, performance.now() + PENALTY_MS);
    this.#tell(http, fault);
  }

  /** Another request has the answer for which `ask` is waiting under this signal. */
  #overtake(signal: AbortSignal): void {
    const awaited = this.#awaited.get(signal);
    if (!awaited || performance.now() - awaited.began < HUNG_MS) return;
    this.#tell(awaited.http, new ApiError("unreachable", "no answer from the node in time", true));
  }

  #tell(http: Http, fault: Fault): void {
    const isEarly = fault instanceof ApiError && fault.code === "not_yet_available";
    if (!isEarly && !(fault instanceof SeemsOld)) this.#onFault(http.url, fault);
  }

  /** All of the nodes, for what one node's silence must not decide. */
  all(): Http[] {
    return this.#nodes.map((node) => node.http);
  }

  /** The node that is asked first. */
  best(): Http {
    return this.#ranked()[0]!.http;
  }

  #ranked() {
    return [...this.#nodes].sort((one, other) => one.penalty - other.penalty);
  }
}

/** The caller's input is checked before any node is asked, so all else comes of an answer. */
function asFault(error: unknown): Fault {
  if (error instanceof ApiError || error instanceof VerificationError) return error;
  return new VerificationError(`the answer is malformed: ${error}`);
}
