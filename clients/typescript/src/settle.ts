// Getting one sender's transfers final, and proving what became of each.
//
// Nonces are used in order, so only the lowest open one is followed. The block that uses it settles
// all the others that it holds. Ten thousand payments thus take a few requests for each block.

import type { Block } from "./answers.js";
import { type Hex, toHex } from "./bytes.js";
import {
  ApiError,
  check,
  ConflictError,
  InputError,
  leavingOpen,
  type SendError,
  UnfinishedError,
  VerificationError,
} from "./errors.js";
import { type Http, insist, MAX_BATCH, POOL_MS, POOL_TRIES, sleep } from "./http.js";
import type { Liveness } from "./liveness.js";
import { type Nodes, TURN_MS } from "./nodes.js";
import { encodeTransfer, isSigned, type Payment, type Transfer } from "./transfer.js";
import { TRANSFER_BYTES, transferId } from "./transfer.js";
import type { Trust } from "./trust.js";
import type { Verifier } from "./verifier.js";

const POLL_MS = 200;
/** After so many offers of a transfer in vain, one URL gets it so many times in a row. */
const [LOST_OFFERS, OFFERS_IN_A_ROW] = [4, 8];
/** The most transfers that a node holds for one sender. */
const WINDOW = 16_384;
const ADVICE =
  "The payment may be made or may yet be: send the same one again, and never a new one";

/** Proven: the transfer is in the final block at this height. */
export interface Receipt {
  id: Hex;
  height: number;
}

/** What became of a transfer. `paid` and `never` are proven. One that is `open` may be or become final. */
export type Outcome =
  | ({ status: "paid" } & Receipt)
  | { status: "never"; error: ConflictError }
  | { status: "open"; error: SendError };

/** The sender's nonce at a height, and the first height of the set that said so. */
type Sighting = { nonce: bigint; height: number; set: number };

/** The places of the transfers in lists that a `Settlement` takes. Rivals for a nonce go in different ones. */
export function bySender(transfers: Transfer[]): number[][] {
  const [lists, rivals] = [new Map<string, number[]>(), new Map<string, number>()];
  transfers.forEach(({ from, nonce }, at) => {
    const slot = `${from.toLowerCase()} ${nonce}`;
    const rank = rivals.get(slot) ?? 0;
    rivals.set(slot, rank + 1);
    const name = `${from.toLowerCase()} ${rank}`;
    if (!lists.get(name)?.push(at)) lists.set(name, [at]);
  });
  const byNonce = (one: number, other: number) =>
    Number(transfers[one]!.nonce - transfers[other]!.nonce);
  return [...lists.values()].map((list) => list.sort(byNonce));
}

export class Settlement {
  readonly #trust: Trust;
  readonly #nodes: Nodes;
  readonly #verifier: Verifier;
  readonly #liveness: Liveness;
  /** A signal for one step. Each block has a timeout of its own, or a long list would never end. */
  readonly #signal: () => AbortSignal;
  readonly #from: Hex;
  readonly #transfers: (Transfer | Payment)[];
  /** Those of the first transfers. */
  readonly #outcomes: Outcome[] = [];
  /** From before anything was sent, and then from the block that was read last. */
  readonly #sightings: Sighting[] = [];
  /** How far down the list each node has been given the transfers. */
  readonly #given = new Map<Http, number>();
  #batch = MAX_BATCH;
  /** A search has read all blocks to be had, and none used an open nonce below this one. */
  #missingBelow = 0n;

  /** The transfers are well signed, of one sender, and their nonces rise. */
  constructor(
    trust: Trust,
    nodes: Nodes,
    verifier: Verifier,
    liveness: Liveness,
    signal: () => AbortSignal,
    transfers: Transfer[],
  ) {
    [this.#trust, this.#nodes, this.#verifier, this.#signal] = [trust, nodes, verifier, signal];
    this.#liveness = liveness;
    [this.#from, this.#transfers] = [transfers[0]!.from.toLowerCase(), transfers];
  }

  /** The outcomes in order, a block's at a time. */
  async *run(): AsyncGenerator<Outcome[]> {
    for (let transfer; (transfer = this.#transfers[this.#outcomes.length]);) {
      const first = this.#outcomes.length;
      try {
        const block = await this.#blockOf(transfer, this.#signal());
        this.#liveness.noteBlock(block);
        await this.#liveness.ensurePolled(this.#signal());
        this.#settle(block);
      } catch (error) {
        const open = { status: "open", error: leavingOpen(error, ADVICE) } as const;
        const end = this.#firstWithHope(transfer, error);
        for (const { nonce } of this.#transfers.slice(this.#outcomes.length))
          if (nonce < end) this.#outcomes.push(open);
      }
      yield this.#outcomes.slice(first);
    }
  }

  /** The lowest nonce that may still be settled, now that `transfer` has failed. */
  #firstWithHope({ nonce }: Transfer, error: unknown): bigint | number {
    if (nonce < this.#missingBelow) return this.#missingBelow;
    // No later nonce can be used before this one. But if this one is long used, the new ones can.
    const unused = this.#sightings[0]?.nonce ?? 0n;
    if (nonce >= unused) return Infinity;
    // Each of the other old ones would take a timeout of its own.
    return isRetryable(error) ? unused : nonce + 1n;
  }

  /** Takes the outcomes of the first open transfers from a block, for as long as it has them. */
  #settle(block: Block): void {
    const { height } = block.header;
    const own = block.transfers.filter((it) => it.from === this.#from);
    const byNonce = new Map(own.map((it) => [it.nonce, it]));
    this.#sightings[1] = { nonce: own.at(-1)!.nonce + 1n, height, set: this.#trust.firstHeight };
    const first = this.#outcomes.length;
    for (let transfer; (transfer = this.#transfers[this.#outcomes.length]);) {
      const found = byNonce.get(transfer.nonce);
      const isPossible = this.#outcomes.length === first || height > (savedHeight(transfer) ?? 0);
      if (!found || !isPossible) return;
      this.#outcomes.push(this.#outcome(transfer, found, height));
    }
  }

  /** `found` has the transfer's nonce. */
  #outcome(transfer: Transfer, found: Transfer, height: number): Outcome {
    // An equal id is not enough: another payment of the same amount to the same address has it too.
    const isOwn = toHex(encodeTransfer(found)) === toHex(encodeTransfer(transfer));
    if (isOwn) return { status: "paid", id: transferId(found), height };
    // A conflict has the caller pay again, so it rests on no validator's word alone.
    const isRival = isSigned(this.#trust.genesis.chain_id, found);
    check(isRival, "the block holds a transfer that its sender has not signed");
    return { status: "never", error: new ConflictError(height) };
  }

  /** The block itself, if it uses the transfer's nonce. Throws if that is a forgery. */
  #ifUses(transfer: Transfer, block: Block): Block | undefined {
    const found = block.transfers.find(
      (it) => it.from === this.#from && it.nonce === transfer.nonce,
    );
    return found && this.#outcome(transfer, found, block.header.height) && block;
  }

  /** The newest height at which the transfer's nonce is known to have been unused. */
  #unusedAt(transfer: Transfer): number | undefined {
    const heights = this.#seenUnused(transfer).concat(savedHeight(transfer) ?? []);
    return heights.length > 0 ? Math.max(...heights) : undefined;
  }

  /** Each counts only up to its signers' handover, which may be learnt at any time. */
  #seenUnused(transfer: Transfer): number[] {
    return this.#sightings
      .filter(({ nonce }) => nonce <= transfer.nonce)
      .map(({ height, set }) => Math.min(height, this.#trust.lastHeightOf(set)));
  }

  #sender(node: Http, signal: AbortSignal) {
    return this.#verifier.account(node, this.#from, 0, signal);
  }

  /** The final block that uses the nonce of the first open transfer. */
  async #blockOf(transfer: Transfer, signal: AbortSignal): Promise<Block> {
    if (this.#sightings.length === 0) {
      // An old answer is true too. To ask every node for a newer one, as `Client.account` does,
      // could use up the call's time, and would at each call if this clock is wrong.
      const { account, set } = await this.#nodes.askAny(signal, (node, signal) =>
        this.#sender(node, signal),
      );
      this.#sightings.push({ ...account, set });
    }
    const settled = await this.#nodes.orAnyNode(
      signal,
      (signal) => this.#follow(transfer, signal),
      // A node can accept a transfer and drop it unnoticed, so each that lacks it gets it.
      async (node, signal) => {
        const blame = (error: unknown) => this.#nodes.blame(node, error, signal);
        const fate = await this.#fate(node, transfer, signal).catch(blame);
        if (typeof fate === "object") return fate;
        if (fate === "held" || signal.aborted) return;
        this.#given.delete(node);
        await this.#submit(node, signal);
      },
    );
    return typeof settled === "object" ? settled : this.#search(transfer, settled);
  }

  /** Submits, and waits for the transfer's block or for a height at which its nonce is used. */
  async #follow(transfer: Transfer, signal: AbortSignal) {
    const ask = <T>(question: (node: Http) => Promise<T>) => this.#nodes.ask(signal, question);
    const sender = (node: Http) => this.#sender(node, signal);
    let [turnBegan, hasAskedAll, offers] = [performance.now(), false, 0];
    const offer = async (node: Http) => {
      await this.#submit(node, signal);
      // A balancer that takes turns may have given each of the last ones to a node that is cut off.
      if (++offers % LOST_OFFERS === 0)
        for (let copy = 0; copy < OFFERS_IN_A_ROW; copy++) await submit(node, [transfer], signal);
    };
    for (let known = false; ; await sleep(POLL_MS, signal)) {
      if (performance.now() - turnBegan > TURN_MS) {
        [turnBegan, hasAskedAll] = [performance.now(), false];
        this.#nodes.passOver();
      }
      if (!known) await ask(offer);
      const fate = await ask(async (node) => {
        // With no height to search from, only a node can find it. Another may, also behind this URL.
        const deadline = performance.now() + POOL_MS;
        for (let tries = 0; tries < 2 * POOL_TRIES && performance.now() <= deadline; tries++) {
          const fate = await this.#fate(node, transfer, signal);
          if (fate !== "unknown") return fate;
          this.#given.delete(node);
          if (this.#unusedAt(transfer) !== undefined) return fate;
        }
        throw new ApiError("stale_nonce", "its nonce was used earlier, perhaps by itself", false);
      });
      if (typeof fate === "object") return fate;
      known = fate === "held";
      if (known) continue;

      // The node has forgotten or dropped it. Only the chain can tell whether that is the end.
      const { account: now } = await ask(sender);
      if (now.nonce > transfer.nonce) return now.height;
      // That node may be stuck in the past, and the quickest. Once another has proven a newer
      // height, no older answer is taken. They are not waited for, since they may hang.
      if (!hasAskedAll) for (const node of this.#nodes.all()) sender(node).catch(() => {});
      hasAskedAll = true;
    }
  }

  /** Gives a node the open transfers that it lacks, as far as it has room. Throws if it takes none. */
  async #submit(node: Http, signal: AbortSignal): Promise<void> {
    const first = this.#outcomes.length;
    const end = Math.min(first + WINDOW, this.#transfers.length);
    for (let at = Math.max(first, this.#given.get(node) ?? 0); at < end;) {
      const batch = this.#transfers.slice(
        at,
        Math.min(at + this.#batch, at + node.transfers.size, end),
      );
      // A node takes used nonces for junk, for which it may have no room.
      const [seen] = this.#sightings;
      const due = batch.filter(
        (it) => seen?.set !== this.#trust.firstHeight || it.nonce >= seen.nonce,
      );
      try {
        if (due.length > 0) await submit(node, due, signal);
      } catch (error) {
        const isFull = error instanceof ApiError && error.code.endsWith("_full");
        if (isFull) this.#batch = Math.ceil(batch.length / 2);
        if (isFull && at > first) return;
        throw error;
      }
      this.#batch = Math.min(2 * this.#batch, MAX_BATCH);
      this.#given.set(node, (at += batch.length));
    }
  }

  /** The transfer's block if the node can prove one. Otherwise whether it says that it holds it. */
  async #fate(node: Http, transfer: Transfer, signal: AbortSignal) {
    type Fate = { status: "pending" | "parked" | "dropped" } | { status: "final"; height: number };
    const path = `/v1/transfers/${transferId(transfer)}`;
    const fate = await node.json<Fate>(path, signal).catch((error): Fate => {
      // A search that names its heights is an answer, however few they are.
      const isUnknown = error instanceof ApiError && (error.code === "not_found" || error.searched);
      if (isUnknown) return { status: "dropped" };
      throw error;
    });
    if (fate.status === "pending" || fate.status === "parked") return "held";
    if (fate.status !== "final") return "unknown";
    check(Number.isSafeInteger(fate.height), "not a height");
    const complaint = "the transfer is not in the block that the node named";
    // A retired set could still sign a false block for one of its own heights.
    check(fate.height > (this.#unusedAt(transfer) ?? 0), complaint);
    const named = await insist(() => this.#verifier.block(node, fate.height, signal));
    const block = this.#ifUses(transfer, named);
    check(block, complaint);
    return block;
  }

  /** Finds which block up to `usedAt` used the transfer's nonce. */
  async #search(transfer: Transfer, usedAt: number): Promise<Block> {
    const [set, named] = [this.#trust.firstHeight, this.#named(transfer)];
    // A node that hangs holds up the search for one turn at most.
    const waited = new AbortController();
    const early = await Promise.race([named, sleep(TURN_MS, waited.signal)]).finally(() =>
      waited.abort(),
    );
    if (early) return early;
    // Why blocks were missed. One that may yet come counts for most, and one that is gone for least.
    let gap: unknown;
    const widen = (error: unknown) => {
      const isWorse = isRetryable(error) || error instanceof VerificationError;
      if (!gap || (isWorse && !isRetryable(gap) && !(gap instanceof InputError))) gap = error;
    };
    for (let height = this.#unusedAt(transfer)! + 1; height <= usedAt; height++) {
      let block: Block;
      try {
        block = await this.#read(height, false);
      } catch (error) {
        // The payment may have waited for a block that is kept. What was proven before the search
        // learnt of a handover may be the word of retired keys.
        const found =
          !gap && (await (set === this.#trust.firstHeight ? named : this.#named(transfer)));
        if (found) return found;
        widen(error);
        height = (await this.#endOfGap(height, usedAt, widen)) - 1;
        continue;
      }
      if (this.#ifUses(transfer, block)) return block;
      const nonce = block.transfers.find((it) => it.from === this.#from)?.nonce ?? -1n;
      if (nonce < transfer.nonce) continue;
      if (!gap) break;
      this.#sightings[1] = { nonce, height: height - 1, set: this.#trust.firstHeight };
      this.#missingBelow = nonce;
      throw gap;
    }
    if (!gap) throw new InputError("the payment's nonce was used at or before its `unusedAt`");
    this.#missingBelow = this.#sightings[0]!.nonce;
    throw gap;
  }

  /** With `isHasty`, each node is asked only once. */
  async #read(height: number, isHasty: boolean): Promise<Block> {
    const signal = this.#signal();
    const question = (node: Http) => this.#verifier.block(node, height, signal);
    return this.#nodes.ask(signal, question, () => isHasty);
  }

  /** The first height above `missing` whose block can be had, or `top + 1`. Its steps double, and then halve. */
  async #endOfGap(missing: number, top: number, onError: (error: unknown) => void) {
    let [kept, step] = [top + 1, 1];
    while (missing + 1 < kept) {
      const height = kept > top ? Math.min(missing + step, top) : Math.floor((missing + kept) / 2);
      if (await this.#read(height, true).catch(onError)) kept = height;
      else [missing, step] = [height, 2 * step];
    }
    return kept;
  }

  /** Asks all nodes at once, and takes the first block that one of them proves. */
  #named(transfer: Transfer) {
    const signal = this.#signal();
    return new Promise<Block | undefined>((resolve) => {
      const ask = (node: Http): Promise<unknown> =>
        this.#fate(node, transfer, signal).then(
          (fate) => typeof fate === "object" && resolve(fate),
          (error) => error instanceof UnfinishedError && !signal.aborted && ask(node),
        );
      void Promise.all(this.#nodes.all().map(ask)).then(() => resolve(undefined));
    });
  }
}

function isRetryable(error: unknown): boolean {
  return error instanceof ApiError && error.retryable;
}

function savedHeight(transfer: Transfer | Payment): number | undefined {
  return "unusedAt" in transfer ? transfer.unusedAt : undefined;
}

async function submit(node: Http, transfers: Transfer[], signal: AbortSignal): Promise<void> {
  const body = new Uint8Array(transfers.length * TRANSFER_BYTES);
  transfers.forEach((it, at) => body.set(encodeTransfer(it), at * TRANSFER_BYTES));
  const answer = await node.transfers.measure(transfers.length, () =>
    node.json<{ rejected?: { code: string }[] }>("/v1/transfers", signal, body),
  );
  const code = answer.rejected?.find((it) => it.code !== "stale_nonce")?.code;
  check(!code, `a valid transfer was rejected as ${code}`);
}
