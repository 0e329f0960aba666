// What the state machine acts on: real nodes, and the bytes of one sender's payments.

import type { Block } from "../answers.js";
import { type Hex, toHex } from "../bytes.js";
import { ApiError, check, ConflictError, leavingOpen, VerificationError } from "../errors.js";
import { type Http, POOL_MS, POOL_TRIES, sleep } from "../http.js";
import type { Liveness } from "../liveness.js";
import { type Nodes, TURN_MS } from "../nodes.js";
import { isSignedIn } from "../records.js";
import { encodeTransfer, type Transfer, transferId } from "../transfer.js";
import type { Trust } from "../trust.js";
import type { Verifier } from "../verifier.js";
import type { Outcome } from "./outcome.js";
import { lookUp, submit } from "./requests.js";
import { Settler } from "./settler.js";
import { type Nonces, type Open, placeOf, type Sighting, type World } from "./world.js";

/** A node that takes longer to say whether it holds a payment counts as not holding it. */
const HOLDS_MS = 2000;
const ADVICE =
  "The payment may be made or may yet be: send the same one again, and never a new one";

/** The parts of a client that paying needs. */
export interface Parts {
  trust: Trust;
  nodes: Nodes;
  verifier: Verifier;
  liveness: Liveness;
  /** A signal for one step. Each has a timeout of its own, or a long list would never end. */
  signal: () => AbortSignal;
  /** The nodes that held payments which stayed open. New ones go to the others first. */
  suspects: Set<Http>;
}

export class Courier implements World {
  readonly #parts: Parts;
  readonly #from: Hex;
  readonly #transfers: (Transfer & Open)[];
  readonly #tell: (outcome: Outcome) => void;
  /** How many outcomes have been told. */
  #told = 0;
  #seen?: Sighting;
  /** The last block that was read, and the newest set then, until the poll rule has been applied to it. */
  #unpolled: { block: Block; set: number } | undefined;
  /** What that block proves, by nonce. */
  #proven = new Map<bigint, Outcome>();
  /** The node that took the last submission. */
  #holder?: Http;
  /** A node that was caught lying about a payment loses its next turn to be given it. */
  readonly #lies = new Map<Http, VerificationError>();
  readonly #offers = new Set<AbortController>();

  /** The transfers are well signed, of one sender, and their nonces rise. `tell` gets their outcomes in order. */
  constructor(parts: Parts, transfers: Transfer[], tell: (outcome: Outcome) => void) {
    [this.#parts, this.#transfers, this.#tell] = [parts, transfers, tell];
    this.#from = transfers[0]!.from.toLowerCase();
  }

  /** Runs the machine. Whatever it fails with leaves the remaining payments open. */
  async deliver(patienceMs: number): Promise<void> {
    const [{ nodes, suspects }, open] = [this.#parts, this.#transfers];
    try {
      await Settler.run(this, { open, nodes: nodes.all().length, patienceMs });
    } catch (error) {
      // It may have swallowed them, and the caller may never wait for long enough to doubt its word.
      if (this.#holder && suspects.add(this.#holder).size === nodes.all().length) suspects.clear();
      this.giveUp([open[this.#told]!.nonce, open.at(-1)!.nonce], error);
    }
    for (const offer of this.#offers) offer.abort();
  }

  now(): number {
    return performance.now();
  }

  async account(minHeight: number): Promise<Sighting> {
    const { trust, nodes, verifier, signal } = this.#parts;
    const [seen, began, synced] = [this.#seen, this.now(), new Set<Http>()];
    // Retired keys may have made up the height before, and then the next would never come.
    const hasRetired = () => seen !== undefined && seen.signers !== trust.firstHeight;
    const question = async (node: Http, signal: AbortSignal) => {
      const ask = (least: number) => verifier.account(node, this.#from, least, signal);
      if (hasRetired()) return ask(0);
      return ask(minHeight).catch(async (error) => {
        if (seen && this.now() - began > TURN_MS && !synced.has(node) && !signal.aborted) {
          synced.add(node);
          await verifier.sync(node, signal);
        }
        if (hasRetired()) return ask(0);
        throw error;
      });
    };
    // An old answer is true too. To ask every node for a newer one, as `Client.account` does,
    // could use up the call's time, and would at each call if this clock is wrong.
    const { account, set } = await nodes[seen ? "askAnyPatiently" : "askAny"](signal(), question);
    return (this.#seen = { height: account.height, nonce: account.nonce, signers: set });
  }

  /** The caller has saved the payments, and `prepare` has checked the funds. */
  async admit(): Promise<void> {}

  async submit(nonces: Nonces, canSpare: boolean): Promise<bigint | null> {
    const [{ nodes, signal }, batch, busy] = [this.#parts, this.#batch(nonces), new Set<Http>()];
    const skipped = new Set(this.#parts.suspects);
    const give = async (node: Http, signal: AbortSignal) => {
      if (skipped.delete(node)) throw new ApiError("not_yet_available", "others come first", true);
      const lie = this.#lies.get(node);
      if (this.#lies.delete(node)) throw lie;
      busy.add(node);
      return { node, last: await submit(node, batch, signal).finally(() => busy.delete(node)) };
    };
    const ifFull = (error: unknown) => {
      if (canSpare && error instanceof ApiError && error.code.endsWith("_full")) return null;
      throw error;
    };
    const taken = await nodes.orAnyNode(
      signal(),
      (signal) => nodes.ask(signal, (node) => give(node, signal).catch(ifFull)),
      async (node, signal) => {
        const isHeld = await lookUp(node, batch[0]!, signal).catch(() => undefined);
        if (isHeld) return batch.length === 1 ? { node, last: nonces[0] } : undefined;
        return signal.aborted || busy.has(node) ? undefined : give(node, signal);
      },
    );
    if (taken) this.#holder = taken.node;
    return taken && taken.last;
  }

  offer(place: number, nonces: Nonces, times: number): void {
    const { nodes, signal } = this.#parts;
    if (signal().aborted) return;
    const [node, batch, over] = [nodes.all()[place]!, this.#batch(nonces), new AbortController()];
    const repeat = async () => {
      while (times-- > 0 && !over.signal.aborted) await submit(node, batch, over.signal);
    };
    this.#offers.add(over);
    repeat()
      .catch(() => {})
      .finally(() => this.#offers.delete(over));
  }

  async holds(nonce: bigint): Promise<boolean> {
    const node = this.#holder!;
    const fate = await this.#lookUp(node, nonce, HOLDS_MS);
    if (typeof fate !== "number" || fate > this.#seen!.height) return fate !== undefined;
    // The nonce is proven unused at that height.
    this.#lies.set(
      node,
      new VerificationError("the transfer is not in the block that the node named"),
    );
    return false;
  }

  async locate(nonce: bigint, asksAll: boolean): Promise<number[]> {
    const { nodes, signal } = this.#parts;
    // With no height to search from, all rests on this, and one URL may be several nodes.
    const tries = asksAll && this.#transfer(nonce).unusedAt === undefined ? 2 * POOL_TRIES : 1;
    const ask = async (node: Http) => {
      for (let [left, deadline] = [tries, this.now() + POOL_MS]; left-- > 0;) {
        const fate = await this.#lookUp(node, nonce, asksAll ? 2 * POOL_MS : TURN_MS);
        if (typeof fate === "number") return [fate];
        if (this.now() > deadline) break;
      }
      return [];
    };
    const named = await Promise.all((asksAll ? nodes.all() : [nodes.best()]).map(ask));
    const { aborted, reason } = signal();
    if (aborted) throw new ApiError("timeout", `gave up: ${reason}`, true);
    return [...new Set(named.flat())];
  }

  /** A node's word on a payment. It is `undefined` too if the node fails, or takes longer than `ms`. */
  async #lookUp(node: Http, nonce: bigint, ms: number) {
    const [signal, over] = [this.#parts.signal(), new AbortController()];
    if (signal.aborted) return;
    void sleep(ms, signal, over.signal).then(() => over.abort());
    return lookUp(node, this.#transfer(nonce), over.signal)
      .catch((error) => void this.#parts.nodes.blame(node, error, signal))
      .finally(() => over.abort());
  }

  async read(height: number, isHasty: boolean): Promise<Nonces | null> {
    const [{ nodes, verifier }, signal] = [this.#parts, this.#parts.signal()];
    const question = async (node: Http) => {
      const block = await verifier.block(node, height, signal);
      const own = block.transfers.filter((it) => it.from === this.#from);
      const set = this.#parts.trust.firstHeight;
      const proven = block.transfers.flatMap((it, at) =>
        it.from === this.#from ? this.#proof(block, at) : [],
      );
      return { block, set, own, proven };
    };
    const { own, proven, ...read } = await nodes.ask(signal, question, () => isHasty);
    [this.#unpolled, this.#proven] = [read, new Map(proven)];
    return own.length > 0 ? [own[0]!.nonce, own.at(-1)!.nonce] : null;
  }

  /** What a final transfer of the sender proves of the payment with its nonce, if there is one. */
  #proof({ transfers, header: { height } }: Block, place: number): [bigint, Outcome][] {
    const found = transfers[place]!;
    const { nonce } = found;
    const own = this.#transfers[placeOf(this.#transfers, nonce)];
    if (own?.nonce !== nonce) return [];
    // An equal id is not enough: another payment of the same amount to the same address has it too.
    const isOwn = toHex(encodeTransfer(found)) === toHex(encodeTransfer(own));
    if (isOwn) return [[nonce, { status: "paid", id: transferId(found), height }]];
    // A conflict has the caller pay again, so it rests on no validator's word alone.
    const isRival = isSignedIn(this.#parts.trust.genesis.chain_id, transfers, place);
    check(isRival, "the block holds a transfer that its sender has not signed");
    return [[nonce, { status: "never", error: new ConflictError(height) }]];
  }

  async settle(nonce: bigint): Promise<void> {
    const { trust, liveness, signal } = this.#parts;
    while (this.#unpolled) {
      const { block, set } = this.#unpolled;
      liveness.noteBlock(block);
      await liveness.ensurePolled(signal());
      this.#unpolled = undefined;
      // The poll may have shown that the block's signers have retired.
      if (set !== trust.firstHeight) await this.read(block.header.height, false);
    }
    const outcome = this.#proven.get(nonce);
    check(outcome, "the block has not used the nonce");
    this.#told++;
    this.#tell(outcome);
  }

  giveUp(nonces: Nonces, why: unknown): void {
    const open = { status: "open", error: leavingOpen(why, ADVICE) } as const;
    for (let left = this.#batch(nonces).length; left > 0; left--, this.#told++) this.#tell(open);
  }

  #transfer(nonce: bigint) {
    return this.#transfers[placeOf(this.#transfers, nonce)]!;
  }

  #batch([first, last]: Nonces): Transfer[] {
    const all = this.#transfers;
    return all.slice(placeOf(all, first), placeOf(all, last + 1n));
  }
}
