// What the state machine acts on: real nodes, and the bytes of one sender's payments.

import type { Account, Block } from "../answers.js";
import { areEqual, idOf, isCancel, isSignedUnit, lastHeightOf, MAX_PARTS } from "../bundle.js";
import { toOneself, transfersOf, type Unit, unitAt, unitOf } from "../bundle.js";
import type { Hex } from "../bytes.js";
import { ApiError, check, ConflictError, InputError, leavingOpen } from "../errors.js";
import { NeverError, VerificationError } from "../errors.js";
import { feesOf } from "../genesis.js";
import { type Http, POOL_MS, POOL_TRIES, sleep } from "../http.js";
import type { Liveness } from "../liveness.js";
import { type Nodes, TURN_MS } from "../nodes.js";
import type { AccountKey, Payment, Transfer } from "../transfer.js";
import type { Trust } from "../trust.js";
import type { Verifier } from "../verifier.js";
import type { Outcome } from "./outcome.js";
import { lookUp, submit } from "./requests.js";
import { Settler } from "./settler.js";
import { successorOf } from "./signing.js";
import { type Fate, type Nonces, type Open, placeOf, type Sighting, type World } from "./world.js";

/** A node that takes longer to say whether it holds a payment counts as not holding it. No longer does a cancel wait for a further node. */
const HOLDS_MS = 2000;
/** The reference of the payments to oneself that use up the other nonces of a split which has lost its first. */
const FILLER = "unused nonce";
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
  /** An account under a poll, at this height or later. */
  newest: (address: Hex, minHeight: number) => Promise<Account>;
}

/** What a caller with the key wants. Lost payments of a run are signed anew even to be cancelled, as a copy would. */
export interface Aim {
  key: AccountKey;
  cancels: boolean;
  isRun: boolean;
}

/** A payment or a successor, with the place of its outcome. */
type Row = Open & { unit: Unit; place: number };

export class Courier implements World {
  readonly #parts: Parts;
  readonly #from: Hex;
  /** By their nonces. */
  readonly #rows: Row[];
  readonly #aim: Aim | undefined;
  readonly #signsAnew: boolean;
  readonly #tell: (place: number, outcome: Outcome) => void;
  /** The places whose outcomes have not been told, with the loss of any that may be signed anew. */
  readonly #untold: Map<number, Outcome | undefined>;
  #isCancelled = false;
  #polled?: Account;
  /** Why the first payment that was given up stays open. */
  #doubt: unknown;
  #seen?: Sighting;
  /** The last block that was read, and the newest set then, until the poll rule has been applied to it. */
  #unpolled: { block: Block; set: number } | undefined;
  /** What that block proves, by nonce. */
  #proven = new Map<bigint, Outcome>();
  #height = 0;
  /** The node that took the last submission. */
  #holder?: Http;
  /** A node that was caught lying about a payment loses its next turn to be given it. */
  readonly #lies = new Map<Http, VerificationError>();
  readonly #offers = new Set<AbortController>();

  /** The payments are well signed, of one sender, and their nonces rise. `tell` gets each one's outcome once. */
  constructor(
    parts: Parts,
    payments: (Transfer & Partial<Payment>)[],
    tell: (place: number, outcome: Outcome) => void,
    aim?: Aim,
  ) {
    [this.#parts, this.#tell, this.#aim] = [parts, tell, aim];
    this.#from = payments[0]!.from.toLowerCase();
    this.#rows = payments.map((it, place) => {
      const unit = unitOf(it);
      return {
        nonce: it.nonce,
        unusedAt: it.unusedAt,
        lastHeight: lastHeightOf(unit),
        unit,
        place,
      };
    });
    this.#signsAnew = !!aim?.isRun && this.#rows.every((it) => it.lastHeight === undefined);
    this.#untold = new Map(payments.map((_, place) => [place, undefined]));
  }

  /** Runs the machine. Whatever it fails with leaves the remaining payments open. */
  async deliver(patienceMs: number): Promise<void> {
    const [{ nodes, suspects }, open] = [this.#parts, this.#rows];
    const succession = this.#signsAnew
      ? { lost: [], highest: lastNonce(open.at(-1)!.unit) }
      : undefined;
    try {
      const goal = this.#aim?.cancels ? "cancel" : "pay";
      await Settler.run(this, { open, goal, nodes: nodes.all().length, patienceMs, succession });
    } catch (error) {
      this.#doubt = error;
      // It may have swallowed them, and the caller may never wait for long enough to doubt its word.
      if (
        this.#holder &&
        !this.#isCancelled &&
        suspects.add(this.#holder).size === nodes.all().length
      )
        suspects.clear();
    }
    // A payment that has lost its nonce lives on in its successor, unless a cancel has ended the run.
    for (const [place, loss] of this.#untold) {
      const outcome = this.#isCancelled ? loss : undefined;
      this.#tell(place, outcome ?? { status: "open", error: leavingOpen(this.#doubt, ADVICE) });
    }
    for (const offer of this.#offers) offer.abort();
  }

  #conclude({ place }: Row, outcome: Outcome): void {
    if (outcome.status === "never" && this.#signsAnew) return void this.#untold.set(place, outcome);
    this.#untold.delete(place);
    this.#tell(place, outcome);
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

  async admitCancel([next, last]: Nonces): Promise<void> {
    const { trust, newest } = this.#parts;
    const { height, balance } = await newest(this.#from, 0);
    if (!trust.hasBundles(height + 1))
      throw new InputError("a cancel needs protocol 3", "before_bundles");
    // Each payment hands its 1 on to the next.
    const [payments, seals] = [last - next + 1n, (last - next) / BigInt(MAX_PARTS) + 1n];
    const cost = 1n + feesOf(trust.genesis).transfer * (payments + seals);
    if (cost > balance)
      throw new InputError(`a cancel needs a balance of ${cost}`, "insufficient_funds");
  }

  async cancel(nonces: Nonces): Promise<void> {
    const { trust, nodes, signal } = this.#parts;
    for (let rest = toOneself(this.#aim!.key, trust.genesis.chain_id, nonces); rest.length > 0;) {
      const last = (await this.#handOver(rest, false))!;
      const given = rest.filter((it) => it[0]!.nonce <= last);
      rest = rest.slice(given.length);
      // Any node may hold the payments.
      const over = new AbortController();
      void sleep(HOLDS_MS, signal(), over.signal).then(() => over.abort());
      const others = nodes.all().filter((it) => it !== this.#holder);
      await Promise.allSettled(others.map((node) => submit(node, given, over.signal)));
      over.abort();
    }
  }

  async submit(nonces: Nonces, canSpare: boolean): Promise<bigint | null> {
    return this.#handOver([...this.#filler(), ...this.#batch(nonces)], canSpare);
  }

  /** Gives a node the first units of `batch`, and returns the last one's nonce. */
  async #handOver(batch: Unit[], canSpare: boolean): Promise<bigint | null> {
    const [{ nodes, signal }, busy] = [this.#parts, new Set<Http>()];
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
        if (isHeld) return batch.length === 1 ? { node, last: batch[0]![0]!.nonce } : undefined;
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
    // Fillers depend on the sender's next nonce, so they are sent after each block.
    if (this.#filler().length > 0) return false;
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
    const tries = asksAll && this.#row(nonce).unusedAt === undefined ? 2 * POOL_TRIES : 1;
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
    return lookUp(node, this.#row(nonce).unit, over.signal)
      .catch((error) => void this.#parts.nodes.blame(node, error, signal))
      .finally(() => over.abort());
  }

  async read(height: number, isHasty: boolean): Promise<Nonces | null> {
    const [{ nodes, verifier }, signal] = [this.#parts, this.#parts.signal()];
    const question = async (node: Http) => {
      const block = await verifier.block(node, height, signal);
      const own = block.transfers.filter((it) => it.from === this.#from);
      const set = this.#parts.trust.firstHeight;
      const proven: [bigint, Outcome][] = [];
      for (let [at, records] = [0, block.transfers]; at < records.length; at++) {
        if (records[at]!.from !== this.#from) continue;
        const unit = unitAt(records, at);
        proven.push(...this.#proofs(unit, height));
        at += unit.length - 1;
      }
      return { block, set, own, proven };
    };
    const { own, proven, ...read } = await nodes.ask(signal, question, () => isHasty);
    [this.#unpolled, this.#proven, this.#height] = [read, new Map(proven), height];
    return own.length > 0 ? [own[0]!.nonce, own.at(-1)!.nonce] : null;
  }

  /** What a final unit of the sender proves of the payments that begin with one of its nonces. */
  #proofs(found: Unit, height: number): [bigint, Outcome][] {
    const transfers = transfersOf(found);
    return this.#between([found[0]!.nonce, lastNonce(found)]).map(({ nonce, unit }) => {
      // An equal id is not enough: another payment of the same amount to the same address has it too.
      // The seals do not count, since other keys of a shared account may have sealed the same transfers.
      if (areEqual(transfersOf(unit), transfers))
        return [nonce, { status: "paid", id: idOf(unit), height }];
      // A conflict has the caller pay again, so it rests on no validator's word alone.
      const isRival = isSignedUnit(this.#parts.trust.genesis.chain_id, found);
      check(isRival, "the block holds a transfer that its sender has not signed");
      const error = isCancel(found)
        ? new NeverError("cancelled", height)
        : new ConflictError(height);
      return [nonce, { status: "never", error }];
    });
  }

  async settle(nonce: bigint): Promise<Fate> {
    const { trust, liveness, signal } = this.#parts;
    // A successor may have been signed since the block was read.
    if (!this.#proven.has(nonce)) await this.read(this.#height, false);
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
    this.#conclude(this.#row(nonce), outcome);
    if (outcome.status !== "never") return "paid";
    if (outcome.error.why !== "cancelled") return "lost";
    this.#isCancelled = true;
    return "cancelled";
  }

  giveUp(nonces: Nonces, why: unknown): void {
    const open = { status: "open", error: leavingOpen(why, ADVICE) } as const;
    this.#doubt ??= why;
    for (const row of this.#between(nonces)) this.#conclude(row, open);
  }

  async lapse(nonce: bigint): Promise<boolean> {
    const row = this.#row(nonce);
    if (!this.#polled || this.#polled.height < row.lastHeight!)
      this.#polled = await this.#parts.newest(this.#from, row.lastHeight!);
    if (this.#polled.nonce > nonce) return false;
    this.#conclude(row, { status: "never", error: new NeverError("lapsed", this.#polled.height) });
    return true;
  }

  signAnew(lost: bigint, successor: Open): bigint {
    const { place, unit: before } = this.#row(lost);
    const unit = successorOf(
      this.#aim!.key,
      this.#parts.trust.genesis.chain_id,
      before,
      successor.nonce,
    );
    this.#rows.push({ ...successor, unit, place });
    this.#untold.set(place, undefined);
    return lastNonce(unit);
  }

  /** The first with this nonce or a later one. */
  #row(nonce: bigint): Row {
    return this.#rows[placeOf(this.#rows, nonce)]!;
  }

  #between([first, last]: Nonces): Row[] {
    return this.#rows.slice(placeOf(this.#rows, first), placeOf(this.#rows, last + 1n));
  }

  /** What is sent for these payments. */
  #batch(nonces: Nonces): Unit[] {
    return this.#between(nonces).map((it) => it.unit);
  }

  /** For the nonces that a split has left unused by losing its first, if later payments wait for them. */
  #filler(): Unit[] {
    const next = this.#seen!.nonce;
    const at = placeOf(this.#rows, next);
    const [split, waiting] = [this.#rows[at - 1], this.#rows[at]];
    if (!this.#aim || !split || !waiting || lastNonce(split.unit) < next) return [];
    return toOneself(
      this.#aim.key,
      this.#parts.trust.genesis.chain_id,
      [next, waiting.nonce - 1n],
      FILLER,
    );
  }
}

function lastNonce(unit: Unit): bigint {
  return transfersOf(unit).at(-1)!.nonce;
}
