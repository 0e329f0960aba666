// The state machine that gets one sender's payments settled. No I/O.
//
// It knows payments only by their first nonces, and each of its steps is one call to a `World`. It must make
// exactly the calls in clients/transcripts/, as the Rust library's machine does.

import { MAX_PARTS } from "../bundle.js";
import { ApiError, InputError } from "../errors.js";
import { MAX_BATCH } from "../http.js";
import { Search } from "./search.js";
import { type Nonces, type Open, placeOf, type Sighting, type World } from "./world.js";

/** The most payments that are sent and not yet final. By default a node holds so many of one sender. */
const IN_FLIGHT = 16_384;
/** A node has so many blocks to get a payment into one. Then one URL gets it so many times in a row. */
const [OFFER_BLOCKS, OFFERS_IN_A_ROW] = [4, 8];
/** The only URL's word that it holds a payment is believed for so many blocks, and then for twice as many in all. */
const TRUSTED_BLOCKS = 32;
/** Below all nonces. */
const NONE = -1n;

export interface Start {
  /** In the order of their nonces. */
  open: Open[];
  /** With `cancel`, cancels are sent in their place. Lost ones still get successors, as in any copy. */
  goal?: "pay" | "cancel" | undefined;
  /** How many URLs there are. */
  nodes: number;
  /** It fails once no payment has been settled for so long. */
  patienceMs: number;
  /** Above a block that cannot be had, only so many of the newest are read. */
  depth?: number | undefined;
  /** The newest block that has settled a payment. */
  settledAt?: number | undefined;
  /** Without this, a payment that has lost its nonce stays unpaid. */
  succession?: Succession | undefined;
}

/**
 * Successors take the nonces after the highest so far, in the order of the losses, even if those are
 * used: a copy of the payments may have paid the same bytes with them.
 *
 * They are signed in waves, each only once all payments before it are settled. So a cancel that ends
 * one wave is seen by every copy before that signs the next.
 */
export interface Succession {
  lost: bigint[];
  highest: bigint;
}

export class Settler {
  readonly #world: World;
  readonly #task: Start;
  readonly #search: Search;
  /** The place of the first payment that is still open. */
  #first = 0;
  #sender: Sighting;
  /** An earlier sighting by the same signers, at which the first open nonce was unused. */
  #unusedAt: number | undefined;
  #isAdmitted = false;
  /** The highest nonce that a node has been given and should still hold, and the highest ever given. */
  #given = NONE;
  #mostGiven = NONE;
  /** The highest nonce of a cancel that a node has been given. */
  #cancelled = NONE;
  /** It halves while a node has no room for it, and doubles as payments are settled. */
  #window = IN_FLIGHT;
  /** The node that had the last offer. */
  #turn = 0;
  /** The wait for the first open payment. `tries` counts its sendings, and `doubts` the words that ran out. */
  #wait = { deadline: 0, blocks: 0, tries: 0, doubts: 0 };

  private constructor(world: World, task: Start, sender: Sighting) {
    [this.#world, this.#task, this.#sender] = [world, task, sender];
    this.#search = new Search(world, task.depth);
  }

  /** Resolves once each payment is settled or given up, and none is left to be signed anew. */
  static async run(world: World, start: Start): Promise<void> {
    const task = { ...start, open: [...start.open] };
    const least = Math.max(task.open[0]?.unusedAt ?? 0, task.settledAt ?? 0);
    const settler = new Settler(world, task, await world.account(least));
    for (let first; (first = task.open[settler.#first] ?? settler.#signAnew());) {
      if (first.nonce < settler.#sender.nonce) await settler.#settleUsed(first);
      else if (settler.#mayLapse(first)) await settler.#lapse(first);
      else if (!settler.#isAdmitted) await settler.#admit();
      else if (task.goal === "cancel") await settler.#cancel();
      else await settler.#send(first.nonce);
    }
  }

  /** A cancel has no deadline. If it were left with a node, it would end the key's next payment. */
  #mayLapse({ nonce, lastHeight = Infinity }: Open): boolean {
    return lastHeight <= this.#sender.height && nonce > this.#cancelled;
  }

  async #lapse({ nonce }: Open): Promise<void> {
    if (await this.#world.lapse(nonce)) this.#first++;
    else await this.#look(0);
  }

  /** Once no payment is open, signs successors for the lost ones, and returns the first. */
  #signAnew(): Open | undefined {
    const task = this.#task;
    const { open, succession } = task;
    if (!succession) return undefined;
    for (const lost of succession.lost) {
      const nonce = succession.highest + 1n;
      const isUsed = nonce < this.#sender.nonce;
      const unusedAt = isUsed ? Math.max(0, (task.settledAt ?? 0) - 1) : this.#sender.height;
      succession.highest = this.#world.signAnew(lost, { nonce, unusedAt }) ?? nonce;
      open.push({ nonce, unusedAt });
    }
    [succession.lost, this.#isAdmitted, this.#unusedAt] = [[], false, undefined];
    return open[this.#first];
  }

  #waitAnew(): void {
    const deadline = this.#world.now() + this.#task.patienceMs;
    this.#wait = { deadline, blocks: 0, tries: 0, doubts: 0 };
  }

  async #look(minHeight: number): Promise<void> {
    const before = this.#sender;
    this.#sender = await this.#world.account(minHeight);
    // Retired keys may have made up the earlier height.
    this.#unusedAt = before.signers === this.#sender.signers ? before.height : undefined;
  }

  async #admit(): Promise<void> {
    const next = this.#sender.nonce;
    try {
      await (this.#task.goal === "cancel" ? this.#admitCancel() : this.#world.admit(next));
      this.#isAdmitted = true;
      this.#waitAnew();
    } catch (refusal) {
      // Payments that were made meanwhile have left the balance, and must not be counted again.
      await this.#look(0).catch(() => {});
      if (this.#sender.nonce === next) throw refusal;
    }
  }

  /** A cancel that ran out of funds half way would wake the other payments. */
  async #admitCancel(): Promise<void> {
    const [next, [first, last]] = [this.#sender.nonce, this.#nonces(0, Infinity)];
    if (first - next >= MAX_PARTS)
      throw new InputError(`cancel the payments from nonce ${next} on first`, "uncancellable");
    await this.#world.admitCancel([next, last]);
  }

  /**
   * Sends cancels for all payments that a node may hold, and waits for one block. Once the first bundle is
   * final, the payment after it can apply. So the later ones go first, and a node puts them before those payments.
   */
  async #cancel(): Promise<void> {
    if (this.#wait.blocks >= OFFER_BLOCKS && this.#world.now() > this.#wait.deadline)
      throw new ApiError("timeout", "gave up: the cancel is not final yet", true);
    const [next, [, last]] = [this.#sender.nonce, this.#nonces(0, IN_FLIGHT)];
    const second = next + BigInt(MAX_PARTS);
    if (last > this.#cancelled) this.#cancelled = last;
    if (second <= last) await this.#world.cancel([second, last]);
    await this.#world.cancel([next, second <= last ? second - 1n : last]);
    this.#wait.blocks++;
    await this.#look(this.#sender.height + 1);
  }

  /** Sends what no node should hold yet, and waits for one block. */
  async #send(first: bigint): Promise<void> {
    await this.#handOver();
    await this.#look(this.#sender.height + 1);
    if (this.#sender.nonce > first) this.#window = Math.min(IN_FLIGHT, 2 * this.#window);
    else await this.#sendAgain(first);
  }

  /** The first `count` open payments, after the first `skipped`. */
  #nonces(skipped: number, count: number): Nonces {
    const [{ open }, at] = [this.#task, this.#first + skipped];
    return [open[at]!.nonce, open[Math.min(open.length, at + count) - 1]!.nonce];
  }

  /** How many open payments have a lower nonce. */
  #countBelow(nonce: bigint): number {
    return Math.max(0, placeOf(this.#task.open, nonce) - this.#first);
  }

  async #handOver(): Promise<void> {
    const { open, nodes, patienceMs } = this.#task;
    for (let hasOffered = nodes === 1; ;) {
      const due = Math.min(this.#window, open.length - this.#first);
      const given = this.#countBelow(this.#given + 1n);
      const count = Math.min(due - given, MAX_BATCH);
      if (count <= 0) return;
      const batch = this.#nonces(given, count);
      const taken = await this.#world.submit(batch, count > 1);
      if (taken !== null) {
        this.#given = taken;
        // On a slow link, handing them over can take all the time that they had to become final.
        if (taken < batch[1] && taken > this.#mostGiven)
          [this.#mostGiven, this.#wait.deadline] = [taken, this.#world.now() + patienceMs];
        continue;
      }
      // That may be one node's lie, so all get a whole batch even so.
      for (let node = 0; node < nodes && !hasOffered; node++)
        this.#world.offer(node, this.#nonces(0, MAX_BATCH), 1);
      [hasOffered, this.#window] = [true, Math.ceil(due / 2)];
    }
  }

  /**
   * After a block without the first payment. Nothing is sent while a node says that it holds that one.
   * But a node can lie, so the next gets it after 4, 8, 16 blocks and so on, and each before the wait ends.
   */
  async #sendAgain(first: bigint): Promise<void> {
    const [{ nodes }, wait] = [this.#task, this.#wait];
    const isLate = this.#world.now() > wait.deadline;
    if (isLate && (nodes === 1 || wait.tries >= nodes - 1 + OFFER_BLOCKS))
      throw new ApiError("timeout", "gave up: the payment is not final yet", true);
    const isHeld = await this.#world.holds(first);
    const trusted = nodes === 1 || isLate ? TRUSTED_BLOCKS : OFFER_BLOCKS;
    const isDoubted = ++wait.blocks >= trusted * 2 ** wait.doubts;
    if (isHeld && !isLate && !isDoubted) return;
    wait.doubts += Number(isDoubted);
    wait.tries++;
    if (isHeld && !isDoubted && wait.tries > nodes) return;
    this.#turn = (this.#turn + 1) % nodes;
    this.#world.offer(this.#turn, this.#nonces(0, Math.min(MAX_BATCH, this.#window)), 1);
    if (isHeld) return;
    this.#given = NONE;
    // A balancer that takes turns may have given each of those to a node that is cut off.
    if (wait.tries % OFFER_BLOCKS === 0)
      this.#world.offer(this.#turn, [first, first], OFFERS_IN_A_ROW);
  }

  /** Settles the first open payment, whose nonce is used, or gives it up. */
  async #settleUsed(first: Open): Promise<void> {
    const miss = await this.#search.find(first, this.#unusedAt, this.#sender);
    if (miss) {
      const count = this.#countBelow(miss.below);
      this.#world.giveUp(this.#nonces(0, count), miss.why);
      this.#first += count;
      // Which nonce a successor takes now depends on outcomes that are not known.
      this.#task.succession = undefined;
    } else {
      const fate = await this.#world.settle(first.nonce);
      if (fate === "lost") this.#task.succession?.lost.push(first.nonce);
      if (fate === "cancelled") this.#task.succession = undefined;
      this.#task.settledAt = Math.max(this.#task.settledAt ?? 0, this.#search.height);
      this.#first++;
      this.#unusedAt = this.#search.height;
    }
    this.#waitAnew();
  }
}
