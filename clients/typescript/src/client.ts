// The client. All that it returns is proven, so a node can delay or refuse but cannot mislead it.

import { randomBytes } from "@noble/hashes/utils.js";
import { type Address, addressToHex, checkRecipient } from "./address.js";
import { Ancestors, type Named, PAGE, UNLINKED } from "./ancestors.js";
import type { Account, AccountAnswer, Block, BlockAnswer } from "./answers.js";
import { verifyAccount, verifyBlock, verifyRawBlock } from "./answers.js";
import { type Hex, toHex } from "./bytes.js";
import { ApiError, check, ConflictError, given, givenHeight, InputError } from "./errors.js";
import { UnknownSetError, VerificationError } from "./errors.js";
import { type Fees, feesOf, type Genesis } from "./genesis.js";
import { decodeHeader } from "./header.js";
import { type Http, sleep } from "./http.js";
import { type Fault, Nodes } from "./nodes.js";
import { type Poll, pollHeight, verifyPoll } from "./poll.js";
import {
  type AccountKey,
  checkAmount,
  checkTransfer,
  encodeTransfer,
  isSigned,
  type Payment,
  type Transfer,
  transferId,
} from "./transfer.js";
import { type Checkpoint, type Handover, Trust } from "./trust.js";
import { Watch } from "./watch.js";

const POLL_MS = 200;
/** If an answer's block is so old, the other nodes are asked for a newer one. */
const OLD_MS = 30_000;
/** How long a node has to get a transfer final before the next one is tried. */
const TURN_MS = 3000;
/**
 * If the first blocks after a payment are gone, so many of the newest are searched for its nonce. To
 * read all that are kept could take hours, most often in vain.
 */
const NEWEST_BLOCKS = 256;

export interface ClientOptions {
  /** The API of one node, or of several to turn to when one lies, refuses or is down. */
  url: string | string[];
  genesis: Genesis;
  // A checkpoint keeps retired keys from forging a history, and spares the walk through the changes
  // of the set, which took 1.2 s for 1,000 handovers. There is none by default, because only the
  // user can choose one to trust. Give one once the set has changed or genesis has expired. See
  // journal/chain/headers-and-set-changes.md and journal/chain/trusting-period.md.
  /** A validator set to trust in place of that of genesis. */
  checkpoint?: Checkpoint;
  // It lets a client go on from a validator set that is older than the trusting period. The gain
  // was not measured. It is off because keys that have retired since could forge a history. Turn it
  // on for one start or call, after checking the set with someone you trust, if no recent
  // checkpoint can be had. See journal/chain/trusting-period.md.
  /** Believe the genesis or the checkpoint although the chain's trusting period has run out. */
  acceptExpired?: boolean;
  /** How long a call keeps trying if it is given no signal. 30 s by default. */
  timeoutMs?: number;
  /** Told whenever a node lies or fails, even if another then answers. */
  onFault?: (url: string, fault: Fault) => void;
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call with an `ApiError` of code `timeout`. */
  signal?: AbortSignal;
}

/** Proven: the transfer is in the final block at this height. */
export interface Receipt {
  id: Hex;
  height: number;
}

/** An account, and the first height of the set that signed it. */
interface Signed {
  account: Account;
  set: number;
}

export class Client {
  readonly #trust: Trust;
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;
  /**
   * The newest height that is proven final, and the first height of the set that was then the
   * newest. No later answer may be older, until that set is known to have retired: its heights are
   * then either below the next set's or false.
   */
  #proven = { height: 0, set: 0 };
  #linked = new Ancestors(0);

  constructor(options: ClientOptions) {
    this.#trust = given(
      "the genesis or the checkpoint",
      () => new Trust(options.genesis, options.checkpoint),
    );
    if (options.acceptExpired) this.#trust.vouch(Date.now());
    const send = options.fetch ?? fetch;
    const { url, onFault = () => {} } = options;
    this.#nodes = new Nodes([url].flat(), (url, init) => send(url, init), onFault);
    this.#timeoutMs = options.timeoutMs ?? 30_000;
  }

  /** The newest validator set seen. Save it, and give it to the next client. */
  get checkpoint(): Checkpoint {
    return this.#trust.checkpoint;
  }

  /** The chain's fees, from its genesis. */
  get fees(): Fees {
    return feesOf(this.#trust.genesis);
  }

  /** The most that a payment takes from its sender. It is less if another makes the account first. */
  async cost(to: Address, amount: bigint, options: CallOptions = {}): Promise<bigint> {
    checkAmount(amount);
    checkRecipient(to);
    const { transfer, account } = this.fees;
    const makesAccount = account > 0n && !(await this.account(to, options)).exists;
    return amount + transfer + (makesAccount ? account : 0n);
  }

  /**
   * An account or its absence, at a height no lower than any that this client has seen. That it is
   * recent is the node's word: see `recentAccount`.
   */
  async account(
    address: Address,
    options: CallOptions & { minHeight?: number } = {},
  ): Promise<Account> {
    const signal = this.#signal(options);
    const [hex, minHeight] = [addressToHex(address), givenHeight(options.minHeight ?? 0)];
    let newest: Signed | undefined;
    // Its signers may since have retired. Its height does not tell, because they chose it.
    const kept = () => (newest?.set === this.#trust.firstHeight ? newest.account : undefined);
    const question = async (node: Http, signal: AbortSignal) => {
      const { account, set } = await this.#account(node, hex, minHeight, signal);
      // An old truth verifies too. It may also be that the chain has halted or this clock is wrong,
      // so the answer stands if no other node has a newer one.
      // A time in the future is a faulty leader's, and does not show that the answer is recent.
      if (isOfAboutNow(account)) return account;
      if (account.height > (kept()?.height ?? -1)) newest = { account, set };
      throw new ApiError("old", `block ${account.height} is old by this clock`, false);
    };
    return this.#askAny(signal, question, () => kept() !== undefined).catch((error) => {
      const answer = kept();
      if (!answer || error instanceof InputError) throw error;
      return answer;
    });
  }

  /**
   * An account at a height that a quorum, asked after this call began, attests to be the newest. No
   * node, no leader's timestamp and no wrong clock can make an old answer pass. It takes a poll, which
   * is half a second or more, and fails while no quorum is in touch.
   */
  async recentAccount(
    address: Address,
    options: CallOptions & { minHeight?: number } = {},
  ): Promise<Account> {
    const signal = this.#signal(options);
    const [hex, minHeight] = [addressToHex(address), givenHeight(options.minHeight ?? 0)];
    // A node that is behind would never reach the height of a poll that was taken anew each time.
    const [nonce, polls] = [toHex(randomBytes(32)), new Map<Http, Poll>()];
    return this.#askAny(signal, async (node, signal) => {
      const poll = polls.get(node) ?? (await node.json<Poll>(`/v1/poll?nonce=${nonce}`, signal));
      const floor = Math.max(minHeight, pollHeight(poll));
      polls.set(node, poll);
      const { account } = await this.#account(node, hex, floor, signal, true);
      polls.delete(node);
      verifyPoll(this.#trust, poll, nonce, account.height);
      return account;
    });
  }

  /** A final block. Waits for it if there is none at that height yet. */
  async block(height: number, options: CallOptions = {}): Promise<Block> {
    const signal = this.#signal(options);
    this.#checkVerifiable(height);
    return this.#nodes.askPastHung(signal, (node) => this.#block(node, height, signal));
  }

  /**
   * The transfers to or from `addresses`, block by block from `fromHeight` on. It waits for each block
   * until the signal ends it, and throws if every node has lied or has refused that block for good.
   *
   * To lose none and count none twice, save each block's height in one transaction with what its
   * transfers change, and after a restart begin one height above the saved one.
   */
  watch(addresses: Iterable<Address>, fromHeight: number, options: CallOptions = {}): Watch {
    const { signal = new AbortController().signal } = options;
    const first = Math.max(givenHeight(fromHeight), 1);
    this.#checkVerifiable(first);
    const watch = new Watch(this.#trust, first, (height) => {
      this.#checkVerifiable(height);
      return this.#nodes.ask(signal, async (node) =>
        this.#ifLinked(node, await this.#rawBlock(node, height, signal), signal),
      );
    });
    for (const address of addresses) watch.add(address);
    return watch;
  }

  /**
   * Signs a payment with the account's next nonce. Save it with `savePayment` before it is sent.
   * Payments that are prepared at the same time share a nonce, so `send` pays only one of them.
   */
  async prepare(
    key: AccountKey,
    to: Address,
    amount: bigint,
    options: CallOptions = {},
  ): Promise<Payment> {
    const cost = await this.cost(addressToHex(to), amount, options);
    let sender = await this.account(key.address, options);
    // An old nonce ends in a conflict, which only nodes that still have its block can prove.
    if (!isOfAboutNow(sender)) sender = await this.recentAccount(key.address, options);
    const { balance, nonce, height } = sender;
    if (cost > balance) {
      throw new InputError(
        `it costs ${cost}, and the account holds only ${balance}`,
        "insufficient_funds",
      );
    }
    const transfer = key.signUnique(this.#trust.genesis.chain_id, { to, amount, nonce });
    return { ...transfer, unusedAt: height };
  }

  /**
   * Sends a transfer, again if a node forgets it, and waits until a final block holds its very bytes.
   *
   * Only a `ConflictError` proves that it failed. After any other error it may be final or may yet
   * become so: send the same transfer again, and never a new one for the same payment.
   */
  async send(transfer: Transfer | Payment, options: CallOptions = {}): Promise<Receipt> {
    const signal = this.#signal(options);
    checkTransfer(this.#trust.genesis.chain_id, transfer);
    // An old answer is true too. To ask every node for a newer one, as `account` does, could use up
    // the call's time, and would at each call if this clock is wrong.
    const { account: before, set } = await this.#askAny(signal, (node, signal) =>
      this.#account(node, addressToHex(transfer.from), 0, signal),
    );
    const saved = "unusedAt" in transfer ? transfer.unusedAt : undefined;
    // To lower the saved height would let a retired set sign a receipt at one of its own heights.
    // The new one counts only up to its signers' handover, which may be learnt at any time.
    const unusedAt = () =>
      before.nonce > transfer.nonce
        ? saved
        : Math.max(Math.min(before.height, this.#trust.lastHeightOf(set)), saved ?? 0);
    const settled = await this.#orAnyNode(
      signal,
      (signal) => this.#follow(transfer, unusedAt, signal),
      // A node can accept a transfer and drop it unnoticed, so each that lacks it gets it.
      async (node, signal) => {
        const fate = await this.#fate(node, transfer, unusedAt() ?? 0, signal).catch((error) => {
          if (error instanceof ConflictError) throw error;
          this.#nodes.blame(node, error, signal);
        });
        if (typeof fate === "object") return fate;
        if (fate !== "held" && !signal.aborted) await submit(node, transfer, signal);
      },
    );
    if (typeof settled === "object") return settled;
    return this.#search(transfer, unusedAt()!, settled, options);
  }

  /** Like `Nodes.ask`, for a question that is small enough to put to all nodes at once. */
  #askAny<T>(
    signal: AbortSignal,
    question: (node: Http, signal: AbortSignal) => Promise<T>,
    isLastRound?: () => boolean,
  ): Promise<T> {
    const inTurn = (signal: AbortSignal) =>
      this.#nodes.ask(signal, (node) => question(node, signal), isLastRound);
    return this.#orAnyNode(signal, inTurn, question);
  }

  /**
   * The outcome of `main`, which asks one node at a time and so can be held up by those that hang.
   * From one turn on, each node is also asked on its own, once a turn. A result or a conflict from
   * any of them ends the wait too, so `ofNode` must give only what is proven.
   */
  async #orAnyNode<T>(
    signal: AbortSignal,
    main: (signal: AbortSignal) => Promise<T>,
    ofNode: (node: Http, signal: AbortSignal) => Promise<T | undefined>,
  ): Promise<T> {
    // Each node has its own, because Node.js warns of a signal with over ten listeners.
    const [over, nodes] = [new AbortController(), this.#nodes.all()];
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
            (error) => {
              if (error instanceof ConflictError) reject(error);
              else this.#nodes.blame(node, error, signal);
            },
          );
        }
      };
      sleep(TURN_MS, over.signal)
        .then(() => Promise.all(nodes.map(askInTurns)))
        .catch(reject);
    }).finally(() => {
      signal.removeEventListener("abort", end);
      end();
      if (!signal.aborted) this.#nodes.overtake(over.signal);
    });
  }

  /** Submits a transfer, and waits for its receipt or for a height at which its nonce is used. */
  async #follow(transfer: Transfer, unusedAt: () => number | undefined, signal: AbortSignal) {
    const ask = <T>(question: (node: Http) => Promise<T>) => this.#nodes.ask(signal, question);
    const sender = (node: Http) => this.#account(node, addressToHex(transfer.from), 0, signal);
    let [turnBegan, hasAskedAll] = [performance.now(), false];
    for (let known = false; ; await sleep(POLL_MS, signal)) {
      if (performance.now() - turnBegan > TURN_MS) {
        [turnBegan, hasAskedAll] = [performance.now(), false];
        this.#nodes.passOver();
      }
      if (!known) await ask((node) => submit(node, transfer, signal));
      const fate = await ask(async (node) => {
        const fate = await this.#fate(node, transfer, unusedAt() ?? 0, signal);
        // With no height to search from, only a node can find it. Another may, if this one cannot.
        if (fate !== "unknown" || unusedAt() !== undefined) return fate;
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

  /** Finds which block after `unusedAt`, up to `usedAt`, used the transfer's nonce. */
  async #search(transfer: Transfer, unusedAt: number, usedAt: number, options: CallOptions) {
    // Each block has a timeout of its own, or a long search would never end.
    const read = async (height: number) =>
      find(this.#trust, transfer, await this.block(height, options));
    const askAll = () => this.#named(transfer, unusedAt, this.#signal(options));
    const [set, named] = [this.#trust.firstHeight, askAll()];
    // A node that hangs holds up the search for one turn at most.
    const waited = new AbortController();
    const early = await Promise.race([named, sleep(TURN_MS, waited.signal)]).finally(() =>
      waited.abort(),
    );
    if (early) return early;
    for (let height = unusedAt + 1; height <= usedAt; height++) {
      try {
        const receipt = await read(height);
        if (receipt) return receipt;
      } catch (error) {
        if (error instanceof ConflictError) throw error;
        // The payment may have waited for a block that is kept. What was proven before the search
        // learnt of a handover may be the word of retired keys.
        let receipt = await (set === this.#trust.firstHeight ? named : askAll());
        const floor =
          error instanceof InputError ? usedAt : Math.max(height, usedAt - NEWEST_BLOCKS);
        for (let newest = usedAt; !receipt && newest > floor; newest--)
          receipt = await read(newest);
        if (receipt) return receipt;
        throw error;
      }
    }
    throw new InputError("the payment's nonce was used at or before its `unusedAt`");
  }

  /** Asks all nodes at once, and takes the first receipt or conflict that one of them proves. */
  #named(transfer: Transfer, unusedAt: number, signal: AbortSignal) {
    return new Promise<Receipt | undefined>((resolve, reject) => {
      const asked = this.#nodes.all().map((node) =>
        this.#fate(node, transfer, unusedAt, signal).then(
          (fate) => typeof fate === "object" && resolve(fate),
          (error) => error instanceof ConflictError && reject(error),
        ),
      );
      void Promise.all(asked).then(() => resolve(undefined));
    });
  }

  /** Takes all the changes of the validator set that a node has. Answers do so when needed. */
  async sync(options: CallOptions = {}): Promise<void> {
    const signal = this.#signal(options);
    await this.#nodes.askPastHung(signal, (node) => this.#sync(node, signal));
  }

  async #sync(node: Http, signal: AbortSignal): Promise<void> {
    for (;;) {
      const from = this.checkpoint.set.first_epoch;
      const path = `/v1/handovers?from_epoch=${from}`;
      const { handovers } = await node.json<{ handovers: Handover[] }>(path, signal);
      check(Array.isArray(handovers), "not a list of handovers");
      if (handovers.length === 0) return;
      for (const handover of handovers) {
        // Another call may have taken it meanwhile.
        if (decodeHeader(handover?.header).height < this.#trust.firstHeight) continue;
        this.#trust.advance(handover);
      }
      check(this.checkpoint.set.first_epoch > from, "the handovers lead nowhere");
    }
  }

  /** Verifies a node's answer, first taking its handovers if that is signed by a set not yet known. */
  async #verify<T>(node: Http, signal: AbortSignal, verify: () => T): Promise<T> {
    try {
      try {
        return verify();
      } catch (error) {
        if (!(error instanceof UnknownSetError)) throw error;
        await this.#sync(node, signal);
        return verify();
      }
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      // With the wrong genesis or the wrong URL, every honest answer would look like a lie.
      const status = await node.json<{ chain_id?: Hex }>("/v1/status", signal).catch(() => null);
      const chain = status?.chain_id;
      if (!chain || chain === this.#trust.genesis.chain_id) throw error;
      throw new ApiError(
        "other_chain",
        `the node is on chain ${chain}: check its URL and the genesis`,
        false,
      );
    }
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
  async #ifLinked<T extends { header: Named }>(node: Http, block: T, signal: AbortSignal) {
    const { height, digest } = block.header;
    if (height >= this.#trust.firstHeight) return block;
    await this.#findStart(node, signal);
    for (;;) {
      const ancestors = this.#ancestors;
      const top = ancestors.nearest(height);
      if (!top)
        throw new ApiError("not_yet_available", "the validator set has changed since", true);
      if (top.height === height) {
        check(top.digest === digest, UNLINKED);
        return block;
      }
      const path = `/v1/headers/${top.height}?down_to=${height}`;
      ancestors.descend(top, height, (await node.json<{ headers: Hex[] }>(path, signal)).headers);
    }
  }

  /** Verifies a block of the newest set, unless one near its first is known. */
  async #findStart(node: Http, signal: AbortSignal): Promise<void> {
    const { set, start } = this.#ancestors;
    if (start && start.height - set < PAGE) return;
    await this.#rawBlock(node, set, signal).catch(async (error) => {
      if (start) return;
      const { height } = await node.json<{ height: number }>("/v1/status", signal);
      if (!(Number.isSafeInteger(height) && height > set)) throw error;
      await this.#rawBlock(node, height, signal);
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

  async #account(
    node: Http,
    hex: Hex,
    minHeight: number,
    signal: AbortSignal,
    skipsHandover = false,
  ): Promise<Signed> {
    const floor = Math.max(minHeight, this.#floor);
    const path = `/v1/accounts/${hex}?proof=true&min_height=${floor}`;
    const answer = await node.json<AccountAnswer>(path, signal);
    const { account, set } = await this.#verify(node, signal, () => ({
      account: verifyAccount(this.#trust, hex, answer),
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
      return this.#account(node, hex, account.height + 1, signal, true);
    }
    return { account, set };
  }

  async #block(node: Http, height: number, signal: AbortSignal): Promise<Block> {
    const answer = await node.json<BlockAnswer>(`/v1/blocks/${height}`, signal);
    const verify = () => verifyBlock(this.#trust, height, answer);
    return this.#ifLinked(node, await this.#verifyAt(node, signal, verify), signal);
  }

  async #rawBlock(node: Http, height: number, signal: AbortSignal) {
    const answer = await node.bytes(`/v1/blocks/${height}/raw?proof=true`, signal);
    return this.#verifyAt(node, signal, () => verifyRawBlock(this.#trust, height, answer));
  }

  /** A receipt if the node can prove one. Otherwise whether it says that it holds the transfer. */
  async #fate(node: Http, transfer: Transfer, unusedAt: number, signal: AbortSignal) {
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
    // A retired set could still sign a false block for one of its own heights.
    const isPossible = fate.height > unusedAt;
    if (isPossible && !this.#trust.canVerify(fate.height)) return "unknown";
    const receipt =
      isPossible && find(this.#trust, transfer, await this.#block(node, fate.height, signal));
    check(receipt, "the transfer is not in the block that the node named");
    return receipt;
  }

  #checkVerifiable(height: number): void {
    if (givenHeight(height) === 0) throw new InputError("height 0 is the genesis file");
    if (this.#trust.canVerify(height)) return;
    this.#trust.checkAge(height);
    throw new InputError(`block ${height} is older than the checkpoint`, "before_checkpoint");
  }

  #signal({ signal }: CallOptions): AbortSignal {
    return signal ?? AbortSignal.timeout(this.#timeoutMs);
  }
}

function isOfAboutNow({ timestamp }: Account): boolean {
  return Math.abs(Date.now() - timestamp) < OLD_MS;
}

async function submit(node: Http, transfer: Transfer, signal: AbortSignal): Promise<void> {
  type Submitted = { rejected?: { code: string }[] };
  const answer = await node.json<Submitted>("/v1/transfers", signal, encodeTransfer(transfer));
  const code = answer.rejected?.[0]?.code;
  check(!code || code === "stale_nonce", `a valid transfer was rejected as ${code}`);
}

/** Looks in one block for the transfer, or for another that took its nonce. */
function find(trust: Trust, transfer: Transfer, { header, transfers }: Block): Receipt | undefined {
  const from = transfer.from.toLowerCase();
  const found = transfers.find((it) => it.from === from && it.nonce === transfer.nonce);
  if (!found) return undefined;
  // An equal id is not enough: another payment of the same amount to the same address has it too.
  const isOwn = toHex(encodeTransfer(found)) === toHex(encodeTransfer(transfer));
  if (isOwn) return { id: transferId(found), height: header.height };
  // A conflict has the caller pay again, so it rests on no validator's word alone.
  const isRival = isSigned(trust.genesis.chain_id, found);
  check(isRival, "the block holds a transfer that its sender has not signed");
  throw new ConflictError(header.height);
}
