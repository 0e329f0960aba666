// One question to one node, with its answer proven. What is proven holds later answers to account.

import { Ancestors, type Named, PAGE, UNLINKED } from "./ancestors.js";
import type { Account, AccountAnswer, AccountsAnswer, Block } from "./answers.js";
import {
  accountsByOwnSet,
  blockByOwnSet,
  readBlock,
  readRawBlock,
  verifyRawBlock,
} from "./answers.js";
import { fromHex, type Hex } from "./bytes.js";
import { ApiError, check, givenHeight, InputError } from "./errors.js";
import { UnfinishedError, UnknownSetError, VerificationError } from "./errors.js";
import { decodeHeader } from "./header.js";
import { type Http, insist, POOL_MS, POOL_TRIES, readJson } from "./http.js";
import type { StateProof } from "./receipt.js";
import { lookUpAll } from "./trie.js";
import type { Handover, Trust } from "./trust.js";

/** So many blocks are kept, since the payments of many senders end in the same ones. */
const KEPT_BLOCKS = 4;
/** If an answer's block is so old, the other nodes are asked for a newer one. */
const OLD_MS = 30_000;

export function isOfAboutNow({ timestamp }: { timestamp: number }): boolean {
  return Math.abs(Date.now() - timestamp) < OLD_MS;
}

/** An account, and the first height of the set that signed it. */
export interface Signed {
  account: Account;
  set: number;
}

export class Verifier {
  readonly #trust: Trust;
  readonly #blocks = new Map<string, Block>();
  /**
   * The newest height that is proven final, and the first height of the set that was then the
   * newest. No later answer may be older, until that set is known to have retired: its heights are
   * then either below the next set's or false.
   */
  #proven = { height: 0, set: 0 };
  #linked = new Ancestors(0);
  readonly #turnMs: number;
  /** Has a node give an account though it is out of touch, as on a chain that has ended. */
  readonly #stale: string;

  /** One node may lead a walk through handovers or headers for `turnMs` at a time. */
  constructor(trust: Trust, turnMs: number, acceptsStale: boolean) {
    [this.#trust, this.#turnMs] = [trust, turnMs];
    this.#stale = acceptsStale ? "&stale=true" : "";
  }

  /** Throws once the turn that `began` then is over. Each step may be true, and yet small and late. */
  #checkTurn(began: number): void {
    if (performance.now() - began > this.#turnMs) throw new UnfinishedError();
  }

  async sync(node: Http, signal: AbortSignal): Promise<void> {
    this.#trust.takeAnnouncedHandover();
    for (const began = performance.now(); ; this.#checkTurn(began)) {
      const from = this.#trust.checkpoint.set.first_epoch;
      const path = `/v1/handovers?from_epoch=${from}`;
      const { handovers } = await insist(() => node.json<{ handovers: Handover[] }>(path, signal));
      check(Array.isArray(handovers), "not a list of handovers");
      if (handovers.length === 0) return;
      for (const handover of handovers) {
        // Another call may have taken it meanwhile.
        if (decodeHeader(handover?.header).height < this.#trust.firstHeight) continue;
        this.#trust.advance(handover);
      }
      check(this.#trust.checkpoint.set.first_epoch > from, "the handovers lead nowhere");
    }
  }

  /** Verifies a node's answer, first taking its handovers if that is signed by a set not yet known. */
  async #verify<T>(node: Http, signal: AbortSignal, verify: () => T): Promise<T> {
    try {
      // Behind a load balancer, the handovers may come from a node that has yet to see them.
      for (let [tries, deadline] = [0, performance.now() + POOL_MS]; ; tries++) {
        try {
          const verified = verify();
          // A chain may have halted on a set's last block, to which no later one would then link.
          if (!this.#stale) this.#trust.takeAnnouncedHandover();
          return verified;
        } catch (error) {
          const isOver = tries >= POOL_TRIES || (tries > 0 && performance.now() > deadline);
          if (!(error instanceof UnknownSetError) || isOver) throw error;
          await this.sync(node, signal);
        }
      }
    } catch (error) {
      throw await this.explain(node, error, signal);
    }
  }

  /** With the wrong genesis or the wrong URL, every honest answer would look like a lie. */
  async explain(node: Http, error: unknown, signal: AbortSignal): Promise<unknown> {
    if (!(error instanceof VerificationError)) return error;
    const status = await node.json<{ chain_id?: Hex }>("/v1/status", signal).catch(() => null);
    const chain = status?.chain_id;
    if (!chain || chain === this.#trust.genesis.chain_id) return error;
    const complaint = `the node is on chain ${chain}: check its URL and the genesis`;
    return new ApiError("other_chain", complaint, false);
  }

  /** The same for a block. That takes the word of its own set, retired or not. */
  #verifyAt<T extends { header: Named }>(node: Http, signal: AbortSignal, verify: () => T) {
    return this.#verify(node, signal, () => {
      const block = verify();
      this.#raiseFloor(block.header.height);
      this.#ancestors.startAt(block.header);
      return block;
    });
  }

  /** The blocks that are linked to the newest set. */
  get #ancestors(): Ancestors {
    const { firstHeight } = this.#trust;
    if (this.#linked.set !== firstHeight) this.#linked = new Ancestors(firstHeight);
    return this.#linked;
  }

  /** Throws if a block's set has retired, and no headers link it to the newest set. */
  async ifLinked<T extends { header: Named }>(node: Http, block: T, signal: AbortSignal) {
    const { height, digest } = block.header;
    if (height >= this.#trust.firstHeight) return block;
    await this.#findStart(node, signal);
    for (const began = performance.now(); ;) {
      const ancestors = this.#ancestors;
      const top = ancestors.nearest(height);
      if (!top)
        throw new ApiError("not_yet_available", "the validator set has changed since", true);
      if (top.height === height) {
        check(top.digest === digest, UNLINKED);
        return block;
      }
      this.#checkTurn(began);
      const path = `/v1/headers/${top.height}?down_to=${height}`;
      const { headers } = await insist(() => node.json<{ headers: Hex[] }>(path, signal));
      ancestors.descend(top, height, headers);
    }
  }

  /** Verifies a block of the newest set, unless one near its first is known. */
  async #findStart(node: Http, signal: AbortSignal): Promise<void> {
    const { set, start } = this.#ancestors;
    if (start && start.height - set < PAGE) return;
    await insist(() => this.rawBlock(node, set, signal)).catch(async (error) => {
      if (start) return;
      const { height } = await node.json<{ height: number }>("/v1/status", signal);
      if (!(Number.isSafeInteger(height) && height > set)) throw error;
      await insist(() => this.rawBlock(node, height, signal));
    });
  }

  #raiseFloor(height: number): void {
    this.#proven = { height: Math.max(this.#floor, height), set: this.#trust.firstHeight };
  }

  /** The least height of an account's answer. A retired set could sign any of its own heights. */
  get #floor(): number {
    const { firstHeight } = this.#trust;
    return Math.max(firstHeight, this.#proven.set === firstHeight ? this.#proven.height : 0);
  }

  async account(
    node: Http,
    hex: Hex,
    minHeight: number,
    signal: AbortSignal,
    skipsHandover = false,
  ): Promise<Signed> {
    const floor = Math.max(minHeight, this.#floor);
    const path = `/v1/accounts/${hex}?proof=true${this.#stale}&min_height=${floor}`;
    const answer = await node.json<AccountAnswer>(path, signal);
    const { account, set } = await this.#verify(node, signal, () => ({
      account: accountsByOwnSet(this.#trust, [hex], { ...answer, accounts: [answer] })[0]!,
      set: this.#trust.firstHeight,
    }));
    check(account.height >= floor, "the answer is older than was asked for");
    // Another request may have learnt meanwhile that its signers have retired.
    if (account.height < set || set !== this.#trust.firstHeight)
      throw new ApiError("not_yet_available", "the validator set has changed since", true);
    this.#raiseFloor(account.height);
    if (account.height > 0) this.#ancestors.startAt(decodeHeader(answer.proof.headers[0]!));
    // A set need not vote on the block after its last, so its word that there is none shows nothing.
    const isLast = (account.height + 1) % this.#trust.genesis.epoch_blocks === 0;
    if (skipsHandover && isLast && decodeHeader(answer.proof.headers[0]!).changes.length > 0) {
      return this.account(node, hex, account.height + 1, signal, true);
    }
    return { account, set };
  }

  /** As many accounts as one request holds, at just this height. */
  async accountsAt(node: Http, addresses: Hex[], height: number, signal: AbortSignal) {
    const query = JSON.stringify({ addresses, height, proof: true });
    const answer = await node.addresses.measure(addresses.length, () =>
      node.json<AccountsAnswer>("/v1/accounts", signal, query),
    );
    const accounts = await this.#verify(node, signal, () =>
      accountsByOwnSet(this.#trust, addresses, answer),
    );
    check(answer.height === height, "the answer is of another height");
    if (height > 0) {
      const certified = () => ({
        header: this.#trust.verifyFinal(answer.proof.headers, answer.proof.certificate!),
      });
      await this.ifLinked(node, await this.#verifyAt(node, signal, certified), signal);
    }
    return accounts;
  }

  /** The values of these keys at the final height that a proof is of. */
  async values(
    node: Http,
    { path, headers, certificate }: StateProof,
    keys: Hex[],
    signal: AbortSignal,
  ) {
    this.#trust.checkAge();
    const certified = () => ({ header: this.#trust.verifyFinal(headers, certificate!) });
    const { header } = certificate
      ? await this.ifLinked(node, await this.#verifyAt(node, signal, certified), signal)
      : { header: { height: 0, stateRoot: this.#trust.genesis.state_root } };
    return { height: header.height, values: lookUpAll(header.stateRoot, fromHex(path), keys) };
  }

  /** Whether a block's own set is unknown or has expired. The headers alone then prove it. */
  #isTooOld(height: number): boolean {
    this.#trust.checkAge();
    return height < this.#trust.firstHeight && !this.#trust.canVerify(height);
  }

  /** A final block of any age. Callers may share it, so they must not change it. */
  async block(node: Http, height: number, signal: AbortSignal): Promise<Block> {
    if (this.#isTooOld(height)) {
      const block = readBlock(height, await node.json(`/v1/blocks/${height}`, signal), unproven);
      return this.ifLinked(node, block, signal);
    }
    const name = () => `${height} from ${node.url} under ${this.#trust.firstHeight}`;
    const known = () => (this.#trust.canVerify(height) ? this.#blocks.get(name()) : undefined);
    const answer = known() ?? (await node.bytes(`/v1/blocks/${height}`, signal));
    const verify = () => {
      if (!(answer instanceof Uint8Array)) return answer;
      const block = known() ?? blockByOwnSet(this.#trust, height, readJson(answer));
      if (this.#blocks.set(name(), block).size > KEPT_BLOCKS)
        this.#blocks.delete(this.#blocks.keys().next().value!);
      return block;
    };
    return this.ifLinked(node, await this.#verifyAt(node, signal, verify), signal);
  }

  async rawBlock(node: Http, height: number, signal: AbortSignal) {
    const answer = await node.bytes(rawPath(height), signal);
    return this.#verifyAt(node, signal, () => verifyRawBlock(this.#trust, height, answer));
  }

  /** The same with its transfers as they are encoded. */
  async linkedBlock(node: Http, height: number, signal: AbortSignal) {
    const block = this.#isTooOld(height)
      ? readRawBlock(height, await node.bytes(rawPath(height), signal), unproven)
      : await this.rawBlock(node, height, signal);
    return this.ifLinked(node, block, signal);
  }

  checkVerifiable(height: number): void {
    if (givenHeight(height) === 0) throw new InputError("height 0 is the genesis file");
    if (this.#trust.canVerify(height)) return;
    this.#trust.checkAge(height);
    throw new InputError(`block ${height} is older than the checkpoint`, "before_checkpoint");
  }
}

function unproven(headers: Hex[]) {
  return decodeHeader(headers[0]!);
}

function rawPath(height: number): string {
  return `/v1/blocks/${height}/raw?proof=true`;
}
