// The client. All that it returns is proven but for statements and `heightAt`, so a node can delay or refuse but cannot mislead it.

import { type Address, addressToHex, checkRecipient } from "./address.js";
import type { Account, Block } from "./answers.js";
import type { Hex } from "./bytes.js";
import {
  ApiError,
  check,
  given,
  givenHeight,
  InputError,
  leavingOpen,
  UnfinishedError,
} from "./errors.js";
import { type Fees, feesOf, type Genesis } from "./genesis.js";
import { type Http, insist, MAX_ADDRESSES, sleep } from "./http.js";
import { Drawn, Liveness } from "./liveness.js";
import { type Fault, Nodes, SeemsOld, TURN_MS } from "./nodes.js";
import { Courier } from "./payment/courier.js";
import type { Outcome, Receipt } from "./payment/outcome.js";
import { bySender } from "./payment/senders.js";
import { type Poll, pollHeight } from "./poll.js";
import { Queue } from "./queue.js";
import { boundsOf, type Page, type Period, type Statement, Walk } from "./statement.js";
import { type AccountKey, checkAmount, flawsOf, type Payment, type Transfer } from "./transfer.js";
import { type Checkpoint, Trust } from "./trust.js";
import { isOfAboutNow, type Signed, Verifier } from "./verifier.js";
import { checkReached, parentOfFirst, type Resume, Watch } from "./watch.js";

/** A node is blamed for such an answer if it lacks the blocks of so long, at the chain's usual pace. */
const BEHIND_MS = 5000;
const BLOCK_MS = 1000;
/** After so many signatures, the program's other work gets a turn. */
const SIGNED_AT_ONCE = 256;
/** Nearly 25 days. A longer timer would fire at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const NOT_SENT = "This call has sent nothing";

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
  // It lets a client read the blocks of a chain that has halted or ended. The gain was not measured.
  // It is off because an ended chain's last blocks may have been left out of the chain that continues
  // it. Turn it on to look into an outage, or for old blocks whose hashes you check. See
  // journal/clients/poll-rule.md.
  /** Give blocks, receipts and accounts without a poll from the last minute, also from a node that is out of touch. */
  acceptStale?: boolean;
  /**
   * How long a call keeps trying if it is given no signal. 30 s by default. That is from its turn, if
   * it waits behind hundreds of others, and for a list it is the time for each step.
   */
  timeoutMs?: number;
  /** Told whenever a node lies or fails, even if another then answers. */
  onFault?: (url: string, fault: Fault) => void;
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call with an `ApiError` of code `timeout`. */
  signal?: AbortSignal;
}

/** A payment to be made. */
export interface Order {
  to: Address;
  amount: bigint;
}

/** A call of `send`, and how to end it. */
type Sending = {
  transfer: Transfer;
  resolve: (receipt: Receipt) => void;
  reject: (error: unknown) => void;
};

export class Client {
  readonly #trust: Trust;
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;
  readonly #acceptsStale: boolean;
  readonly #verifier: Verifier;
  readonly #liveness: Liveness;
  readonly #reading = new Queue(() => this.#isCrowded());
  readonly #paying = new Queue(() => this.#isCrowded());
  /** The calls of `send` that have just been made, by their signals. */
  readonly #together = new Map<AbortSignal | undefined, Sending[]>();
  readonly #suspects = new Set<Http>();

  constructor(options: ClientOptions) {
    this.#trust = given(
      "the genesis or the checkpoint",
      () => new Trust(options.genesis, options.checkpoint),
    );
    if (options.acceptExpired) this.#trust.acceptExpired();
    this.#acceptsStale = !!options.acceptStale;
    const send = options.fetch ?? fetch;
    const { url, onFault = () => {} } = options;
    this.#nodes = new Nodes([url].flat(), (url, init) => send(url, init), onFault);
    const turnMs = this.#nodes.all().length > 1 ? TURN_MS : Infinity;
    this.#verifier = new Verifier(this.#trust, turnMs, !!options.acceptStale);
    this.#liveness = new Liveness(this.#trust, this.#nodes, this.#verifier, !!options.acceptStale);
    this.#timeoutMs = Math.min(Math.ceil(options.timeoutMs ?? 30_000), LONGEST_TIMER_MS);
    if (!(this.#timeoutMs >= 0)) throw new InputError(`${options.timeoutMs} is not a timeout`);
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
    return this.#cost([{ to, amount }], options);
  }

  /** The most that `from` can pay `to` now: its balance less the fees, which may be 0. It takes a poll. */
  async spendable(from: Address, to: Address, options: CallOptions = {}): Promise<bigint> {
    const { balance } = await this.recentAccount(from, options);
    const left = balance - ((await this.cost(to, 1n, options)) - 1n);
    return left > 0n ? left : 0n;
  }

  async #cost(orders: Order[], options: CallOptions): Promise<bigint> {
    const { transfer, account } = this.fees;
    let cost = 0n;
    orders.forEach((order, at) => {
      try {
        checkAmount(order?.amount);
        checkRecipient(order.to);
      } catch (error) {
        throw about(error, at, orders.length);
      }
      cost += order.amount + transfer;
    });
    if (account === 0n) return cost;
    const recipients = await this.accounts(
      new Set(orders.map((it) => addressToHex(it.to))),
      options,
    );
    return cost + account * BigInt(recipients.filter((it) => !it.balance && !it.nonce).length);
  }

  /**
   * An account or its absence, at a height no lower than any that this client has seen. That it is
   * recent is the node's word: see `recentAccount`.
   */
  async account(
    address: Address,
    options: CallOptions & { minHeight?: number } = {},
  ): Promise<Account> {
    const [hex, minHeight] = [addressToHex(address), givenHeight(options.minHeight ?? 0)];
    let newest: Signed | undefined;
    const [began, seemedOld] = [performance.now(), new Map<Http, number>()];
    // Its signers may since have retired. Its height does not tell, because they chose it.
    const kept = () => (newest?.set === this.#trust.firstHeight ? newest.account : undefined);
    const question = async (node: Http, signal: AbortSignal) => {
      const { account, set } = await this.#verifier.account(node, hex, minHeight, signal);
      // An old truth verifies too. It may also be that the chain has halted or this clock is wrong,
      // so the answer stands if no other node has a newer one.
      // A time in the future is a faulty leader's, and does not show that the answer is recent.
      if (isOfAboutNow(account)) return account;
      seemedOld.set(node, account.height);
      if (account.height > (kept()?.height ?? -1)) newest = { account, set };
      throw new SeemsOld(account.height);
    };
    const best = await this.#read(options, question, () => kept() !== undefined).catch((error) => {
      const answer = kept();
      if (!answer || error instanceof InputError) throw error;
      return answer;
    });
    // Heights show that a node is behind, whatever the clocks say.
    const slack = (BEHIND_MS + performance.now() - began) / BLOCK_MS;
    for (const [node, height] of seemedOld) {
      const complaint = `block ${height} is old, since another node has ${best.height}`;
      if (best.height - height > slack)
        this.#nodes.blame(node, new ApiError("old", complaint, false));
    }
    return best;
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
    const [hex, minHeight] = [addressToHex(address), givenHeight(options.minHeight ?? 0)];
    // A node that is behind would never reach the height of a poll that was taken anew each time.
    const [drawn, polls] = [new Drawn(), new Map<Http, Poll>()];
    return this.#read(options, async (node, signal) => {
      const poll = polls.get(node) ?? (await drawn.ask(node, signal));
      const floor = Math.max(minHeight, pollHeight(poll));
      polls.set(node, poll);
      const { account } = await this.#verifier.account(node, hex, floor, signal, true);
      polls.delete(node);
      this.#liveness.check(poll, drawn, account.height);
      return account;
    });
  }

  /**
   * Any number of accounts, in order and all at one height, so that their sum reconciles. That is
   * the height which `account` gives the first, or a later one if the nodes drop that meanwhile.
   * Nodes keep the state of their newest heights only, by default 120, so a height that is named, that
   * of a `recentAccount` say, may be refused as `gone`.
   */
  async accounts(
    addresses: Iterable<Address>,
    options: CallOptions & { height?: number } = {},
  ): Promise<Account[]> {
    const hexes = Array.from(addresses, addressToHex);
    if (hexes.length === 0) return [];
    const all: (Account | undefined)[] = hexes.map(() => undefined);
    if (options.height !== undefined) {
      const height = givenHeight(options.height);
      const read = () => this.#fill(all.fill(undefined), hexes, height, options);
      await this.#polled(read, () => this.#signal(options));
      return all as Account[];
    }
    all[0] = await this.account(hexes[0]!, options);
    for (let lacked = Infinity; ;) {
      const { height, timestamp } = all[0];
      // One node's word is enough to move on. Another may be down, and never say so.
      let isGone = false;
      try {
        await this.#fill(all, hexes, height, options, () => (isGone = true));
        return all.map((it) => ({ ...it!, height, timestamp }));
      } catch (error) {
        const lacks = all.filter((it) => !it).length;
        if (!isGone || lacks >= lacked) throw error;
        lacked = lacks;
      }
      // What has been read still holds at a later height, unless a block in between names the address.
      const first = await this.account(hexes[0]!, { ...options, minHeight: height + 1 });
      const changed = await this.#changed(hexes, height + 1, first.height, options);
      hexes.forEach((hex, at) => changed.has(hex) && (all[at] = undefined));
      all[0] = first;
    }
  }

  /** Reads the accounts that are missing from `all`. A caller that can go on at a later height gives `onGone`. */
  async #fill(
    all: (Account | undefined)[],
    hexes: Hex[],
    height: number,
    options: CallOptions,
    onGone?: () => void,
  ) {
    let hasRead = false;
    if (height > 0 || this.#trust.firstHeight > 0) this.#verifier.checkVerifiable(height);
    for (const open = [...all.keys()].filter((at) => !all[at]); open.length > 0;) {
      const next = open.slice(0, MAX_ADDRESSES).map((at) => hexes[at]!);
      let movesOn = false;
      const question = (node: Http, signal: AbortSignal) =>
        this.#verifier
          .accountsAt(node, next.slice(0, node.addresses.size), height, signal)
          .catch((error) => {
            if (onGone && error instanceof ApiError && error.code === "gone") {
              onGone();
              movesOn = hasRead;
            }
            throw error;
          });
      const some = await this.#read(options, question, () => movesOn);
      hasRead = true;
      open.splice(0, some.length).forEach((place, at) => (all[place] = some[at]));
    }
  }

  /** The addresses in the transfers of these blocks that concern `hexes`. */
  async #changed(hexes: Hex[], first: number, last: number, options: CallOptions) {
    const changed = new Set<Hex>();
    const read = (height: number) => this.#linkedBlock(height, this.#signal(options));
    const watch = new Watch(this.#trust, first, read);
    for (const hex of hexes) watch.add(hex);
    for await (const { height, transfers } of watch) {
      for (const { from, to } of transfers) changed.add(from).add(to);
      if (height === last) break;
    }
    return changed;
  }

  /**
   * An account's payments in a period of this chain, from a node that has an index by account.
   *
   * **Only the present account is proven.** The lines are held against its nonce and its balance, which
   * catches a gap among the debits, but a node can drop, alter or invent a credit.
   */
  async statement(address: Address, period: Period, options: CallOptions = {}): Promise<Statement> {
    const [hex, [most]] = [addressToHex(address), boundsOf(period)];
    const proven = await (this.#acceptsStale
      ? this.account(hex, options)
      : this.recentAccount(hex, options));
    // A node that is refused for now, or whose turn is over, goes on where it was.
    const walks = new Map<Http, Walk>();
    let [pages, longest] = [0, undefined as Walk | undefined];
    const question = async (node: Http, signal: AbortSignal) => {
      const walk = walks.get(node) ?? new Walk(this.#trust.genesis, hex, proven, period);
      const end = performance.now() + (this.#nodes.all().length > 1 ? TURN_MS : Infinity);
      for (let path; (path = walk.next); pages++) {
        if (performance.now() > end) throw new UnfinishedError();
        const page = await insist(() => node.json<Page>(path!, signal)).catch((error) => {
          const isLonger = walk.lowest < (longest?.lowest ?? proven.height + 1);
          if (error?.code === "gone" && most < Infinity && isLonger) longest = walk;
          throw error;
        });
        walks.delete(node);
        walk.take(page);
        walks.set(node, walk);
      }
      return walk.statement(false);
    };
    for (;;) {
      const [before, signal] = [pages, this.#signal(options)];
      try {
        return await this.#nodes.ask(signal, (node) => question(node, signal));
      } catch (error) {
        if (!signal.aborted && longest) return longest.statement(true);
        if (!signal.aborted || options.signal || pages === before) throw error;
      }
    }
  }

  /** The first block of a time, in milliseconds since 1970, or later. It is a node's word, and the leaders' clocks. */
  async heightAt(time: number, options: CallOptions = {}): Promise<number> {
    if (!Number.isSafeInteger(time) || time < 0) throw new InputError(`${time} is not a time`);
    return this.#read(options, async (node, signal) => {
      const path = `/v1/heights?at=${time}&stale=${this.#acceptsStale}`;
      const { height } = await node.json<{ height: number }>(path, signal);
      check(Number.isSafeInteger(height) && height > 0, "not a height");
      return height;
    });
  }

  /** A final block. Waits for it if there is none at that height yet. */
  async block(height: number, options: CallOptions = {}): Promise<Block> {
    const signal = this.#signal(options);
    this.#verifier.checkVerifiable(height);
    const read = () =>
      this.#nodes.ask(signal, (node) => this.#verifier.block(node, height, signal));
    return structuredClone(await this.#polled(read, () => signal));
  }

  /** What `read` gives, under the poll rule. It is read again if the poll shows that its signers have retired. */
  async #polled<T>(read: () => Promise<T>, signal: () => AbortSignal): Promise<T> {
    for (;;) {
      const [answer, set] = [await read(), this.#trust.firstHeight];
      await this.#liveness.ensurePolled(signal());
      if (set === this.#trust.firstHeight) return answer;
    }
  }

  /**
   * The transfers to or from `addresses`, block by block from `fromHeight` on. It waits for each block
   * until the signal ends it, and throws if every node has lied or has refused that block for good.
   * The blocks may be older than the checkpoint.
   *
   * To lose none and count none twice, save each block's height and hash in one transaction with what its
   * transfers change. After a restart, begin one height above the saved one, `after` that hash.
   */
  watch(
    addresses: Iterable<Address>,
    fromHeight: number,
    options: CallOptions & Resume = {},
  ): Watch {
    const { signal = new AbortController().signal } = options;
    const first = Math.max(givenHeight(fromHeight), 1);
    this.#trust.checkAge();
    const { genesis } = this.#trust;
    const parent = parentOfFirst(genesis, first, options);
    // It would wait for years at a height of the earlier chain.
    let mayBeAbove = Boolean(parent && genesis.continues);
    const read = async (height: number) => {
      if (mayBeAbove) checkReached(await this.#liveness.poll(signal), first - 1);
      mayBeAbove = false;
      const block = () => this.#linkedBlock(height, signal);
      return this.#polled(block, () => signal);
    };
    const watch = new Watch(this.#trust, first, read, parent);
    for (const address of addresses) watch.add(address);
    return watch;
  }

  #linkedBlock(height: number, signal: AbortSignal) {
    return this.#nodes.ask(signal, (node) => this.#verifier.linkedBlock(node, height, signal));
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
    return (await this.prepareAll(key, [{ to, amount }], options))[0]!;
  }

  /**
   * Checks all the orders and that the account can pay them, and signs them with its next nonces.
   * Nothing is sent. Save them all before any is, and use the key for nothing else meanwhile.
   */
  async prepareAll(
    key: AccountKey,
    orders: Order[],
    options: CallOptions = {},
  ): Promise<Payment[]> {
    let cost = await this.#cost(orders, options);
    let sender = await this.account(key.address, options);
    // An old nonce ends in a conflict, which only nodes that still have its block can prove.
    if (!isOfAboutNow(sender)) sender = await this.recentAccount(key.address, options);
    if (cost > sender.balance) {
      // Those answers may be from before a deposit. No later one is older than the poll.
      await this.recentAccount(key.address, options);
      cost = await this.#cost(orders, options);
      sender = await this.account(key.address, options);
    }
    const { balance, nonce, height } = sender;
    if (cost > balance) {
      throw new InputError(
        `it costs ${cost}, and the account holds only ${balance}`,
        "insufficient_funds",
      );
    }
    const payments: Payment[] = [];
    for (const { to, amount } of orders) {
      const terms = { to, amount, nonce: nonce + BigInt(payments.length) };
      payments.push({ ...key.signUnique(this.#trust.genesis.chain_id, terms), unusedAt: height });
      if (payments.length === 1) this.#liveness.justSigned(payments[0]!);
      if (payments.length % SIGNED_AT_ONCE === 0) await sleep(0);
    }
    return payments;
  }

  /**
   * Sends a transfer, again if a node forgets it, and waits until a final block holds its very bytes.
   *
   * It throws a `SendError`. If that says `mayBePaid`, the transfer may be final or may yet become
   * so: send the same one again, and never a new one for the same payment.
   */
  send(transfer: Transfer | Payment, options: CallOptions = {}): Promise<Receipt> {
    // Calls that are made at once share their requests, as in `sendAll`.
    return new Promise((resolve, reject) => {
      const call = { transfer, resolve, reject };
      if (this.#together.get(options.signal)?.push(call)) return;
      const calls = [call];
      this.#together.set(options.signal, calls);
      queueMicrotask(() => {
        this.#together.delete(options.signal);
        void this.#sendTogether(calls, options);
      });
    });
  }

  async #sendTogether(calls: Sending[], options: CallOptions): Promise<void> {
    const flaws = await flawsOf(
      this.#trust.genesis,
      calls.map((it) => it.transfer),
    );
    flaws.forEach((flaw, at) => flaw && calls[at]!.reject(leavingOpen(flaw, NOT_SENT)));
    const sound = calls.filter((_, at) => !flaws[at]);
    await this.#settle(
      sound.map((it) => it.transfer),
      options,
      (at, outcome) => {
        if (outcome.status === "paid")
          sound[at]!.resolve({ id: outcome.id, height: outcome.height });
        else sound[at]!.reject(outcome.error);
      },
    );
  }

  /**
   * `send` for any number of transfers, of any senders. It gives each one's outcome, in order, and
   * throws only if one is malformed, before any is sent. To go on after a crash or with those that
   * are `open`, send the same ones again: each is paid at most once.
   */
  async sendAll(transfers: (Transfer | Payment)[], options: CallOptions = {}): Promise<Outcome[]> {
    const flaws = await flawsOf(this.#trust.genesis, transfers);
    const bad = flaws.findIndex(Boolean);
    if (bad >= 0) throw leavingOpen(about(flaws[bad], bad, transfers.length), NOT_SENT);
    const outcomes = new Array<Outcome>(transfers.length);
    await this.#settle(transfers, options, (at, outcome) => (outcomes[at] = outcome));
    return outcomes;
  }

  /** Tells each outcome as soon as it is known, with its transfer's index. */
  async #settle(
    transfers: Transfer[],
    options: CallOptions,
    tell: (index: number, outcome: Outcome) => void,
  ): Promise<void> {
    const parts = {
      trust: this.#trust,
      nodes: this.#nodes,
      verifier: this.#verifier,
      liveness: this.#liveness,
      signal: () => this.#signal(options),
      suspects: this.#suspects,
    };
    const settle = (places: number[]) => {
      const own = places.map((at) => transfers[at]!);
      let at = 0;
      const courier = new Courier(parts, own, (outcome) => tell(places[at++]!, outcome));
      return courier.deliver(options.signal ? Infinity : this.#timeoutMs);
    };
    await Promise.all(
      bySender(transfers).map((it) => this.#paying.run(options.signal, () => settle(it))),
    );
  }

  /** Takes all the changes of the validator set that a node has. Answers do so when needed. */
  async sync(options: CallOptions = {}): Promise<void> {
    await this.#read(options, (node, signal) => this.#verifier.sync(node, signal).then(() => true));
  }

  /** Puts a small question to the nodes, in its turn. */
  #read<T>(
    options: CallOptions,
    question: (node: Http, signal: AbortSignal) => Promise<T>,
    isLastRound?: () => boolean,
  ): Promise<T> {
    const ask = () => this.#nodes.askAny(this.#signal(options), question, isLastRound);
    return this.#reading.run(options.signal, ask);
  }

  #isCrowded(): boolean {
    return this.#nodes.all().some((it) => it.gate.isCrowded);
  }

  #signal({ signal }: CallOptions): AbortSignal {
    return signal ?? AbortSignal.timeout(this.#timeoutMs);
  }
}

/** Has the error for one of many say which it is. */
function about(error: unknown, index: number, count: number): unknown {
  if (count > 1)
    (error as Error).message = `the payment at index ${index}: ${(error as Error).message}`;
  return error;
}
