// The half of the client that reads. All that it returns is proven, or says that it is not, so a node can delay or refuse but cannot mislead it.

import { type Address, addressToHex } from "./address.js";
import { type Account, type Block, holdingOf } from "./answers.js";
import type { Hex } from "./bytes.js";
import { ApiError, check, given, givenHeight, InputError, UnfinishedError } from "./errors.js";
import { type Fees, feesOf, type Genesis } from "./genesis.js";
import { type Http, insist, MAX_ADDRESSES } from "./http.js";
import { Drawn, Liveness } from "./liveness.js";
import { type Fault, Nodes, SeemsOld, TURN_MS } from "./nodes.js";
import { type Poll, pollHeight } from "./poll.js";
import { Queue } from "./queue.js";
import { type Claim, decodeClaim, FEES_KEY, paymentIn, type ProvenReceipt } from "./receipt.js";
import { readFile, receiptFile, type StateProof, verifyReceipt } from "./receipt.js";
import { MARK } from "./records.js";
import {
  type Anchor,
  boundsOf,
  MAX_PAYMENTS,
  type Page,
  type Period,
  type Statement,
  Walk,
} from "./statement.js";
import { type Checkpoint, Trust } from "./trust.js";
import { isOfAboutNow, type Signed, Verifier } from "./verifier.js";
import { checkReached, parentOfFirst, type Resume, Watch } from "./watch.js";

/** A node is blamed for such an answer if it lacks the blocks of so long, at the chain's usual pace. */
const BEHIND_MS = 5000;
const BLOCK_MS = 1000;
/** Nearly 25 days. A longer timer would fire at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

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

export class Reading {
  protected readonly trust: Trust;
  protected readonly nodes: Nodes;
  protected readonly timeoutMs: number;
  readonly #acceptsStale: boolean;
  protected readonly verifier: Verifier;
  protected readonly liveness: Liveness;
  readonly #reading = new Queue(() => this.isCrowded());

  constructor(options: ClientOptions) {
    this.trust = given(
      "the genesis or the checkpoint",
      () => new Trust(options.genesis, options.checkpoint),
    );
    if (options.acceptExpired) this.trust.acceptExpired();
    this.#acceptsStale = !!options.acceptStale;
    const send = options.fetch ?? fetch;
    const { url, onFault = () => {} } = options;
    this.nodes = new Nodes([url].flat(), (url, init) => send(url, init), onFault);
    const turnMs = this.nodes.all().length > 1 ? TURN_MS : Infinity;
    this.verifier = new Verifier(this.trust, turnMs, !!options.acceptStale);
    this.liveness = new Liveness(this.trust, this.nodes, this.verifier, !!options.acceptStale);
    this.timeoutMs = Math.min(Math.ceil(options.timeoutMs ?? 30_000), LONGEST_TIMER_MS);
    if (!(this.timeoutMs >= 0)) throw new InputError(`${options.timeoutMs} is not a timeout`);
  }

  /** The newest validator set seen. Save it, and give it to the next client. */
  get checkpoint(): Checkpoint {
    return this.trust.checkpoint;
  }

  /** The chain's fees, from its genesis. */
  get fees(): Fees {
    return feesOf(this.trust.genesis);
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
    const kept = () => (newest?.set === this.trust.firstHeight ? newest.account : undefined);
    const question = async (node: Http, signal: AbortSignal) => {
      const { account, set } = await this.verifier.account(node, hex, minHeight, signal);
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
        this.nodes.blame(node, new ApiError("old", complaint, false));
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
      const { account } = await this.verifier.account(node, hex, floor, signal, true);
      polls.delete(node);
      this.liveness.check(poll, drawn, account.height);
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
    for (;;) {
      const set = this.trust.firstHeight;
      const all = await this.#accounts(hexes, options);
      // Otherwise the signers of its earlier parts may have turned out to be retired.
      if (set === this.trust.firstHeight) return all;
    }
  }

  async #accounts(hexes: Hex[], options: CallOptions & { height?: number }): Promise<Account[]> {
    const all: (Account | undefined)[] = hexes.map(() => undefined);
    if (options.height !== undefined) {
      const height = givenHeight(options.height);
      const read = () => this.#fill(all.fill(undefined), hexes, height, options);
      await this.#polled(read, () => this.signal(options));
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
    if (height > 0 || this.trust.firstHeight > 0) this.verifier.checkVerifiable(height);
    for (const open = [...all.keys()].filter((at) => !all[at]); open.length > 0;) {
      const next = open.slice(0, MAX_ADDRESSES).map((at) => hexes[at]!);
      let movesOn = false;
      const question = (node: Http, signal: AbortSignal) =>
        this.verifier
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
    const read = (height: number) => this.#linkedBlock(height, this.signal(options));
    const watch = new Watch(this.trust, first, read);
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
   * Each line is proven by a receipt. That none is missing is proven only above `completeAbove`: the account's first
   * payment, or one of the `anchors` that earlier statements gave. It reads on to the newest of those below the period.
   */
  async statement(
    address: Address,
    period: Period,
    options: CallOptions & { anchors?: Anchor[] } = {},
  ): Promise<Statement> {
    const [hex, [most], { anchors = [] }] = [addressToHex(address), boundsOf(period), options];
    const isOwn = (it: Anchor) =>
      it?.chain_id === this.trust.genesis.chain_id && it.address === hex;
    if (!anchors.every(isOwn)) throw new InputError("an anchor is of another account or chain");
    const least = anchors.reduce((least, it) => Math.max(least, givenHeight(it.height)), 0);
    const proven = await this.newest(hex, least, options);
    // A node that is refused for now, or whose turn is over, goes on where it was.
    const walks = new Map<Http, Walk>();
    let [pages, longest] = [0, undefined as Walk | undefined];
    const question = async (node: Http, signal: AbortSignal) => {
      const walk = walks.get(node) ?? new Walk(this.trust, hex, proven, period, anchors);
      const end = performance.now() + (this.nodes.all().length > 1 ? TURN_MS : Infinity);
      for (let path; (path = walk.next); pages++) {
        if (performance.now() > end) throw new UnfinishedError();
        const page = await insist(() => node.json<Page>(path!, signal)).catch((error) => {
          const isLonger = walk.lowest < (longest?.lowest ?? proven.height + 1);
          if (error?.code === "gone" && (most < Infinity || walk.hasAllLines) && isLonger)
            longest = walk;
          throw error;
        });
        const rows = await this.#proveRows(node, page, signal);
        walks.delete(node);
        walk.take(page, rows);
        walks.set(node, walk);
      }
      return walk.statement();
    };
    for (;;) {
      const [before, signal] = [pages, this.signal(options)];
      try {
        return await this.nodes.ask(signal, (node) => question(node, signal));
      } catch (error) {
        if (!signal.aborted && longest) return longest.statement();
        if (!signal.aborted || options.signal || pages === before) throw error;
      }
    }
  }

  async #proveRows(node: Http, { chain_id, receipts = [], proof }: Page, signal: AbortSignal) {
    if (chain_id !== this.trust.genesis.chain_id)
      throw new ApiError("other_chain", "its payments are of another chain", false);
    if (receipts.length === 0) return [];
    check(receipts.length <= MAX_PAYMENTS, "the page is too long");
    const claims = receipts.map(decodeClaim);
    check(
      claims.every((it) => it.chainId === chain_id),
      "a receipt is of another chain",
    );
    const { values } = await this.verifier.values(
      node,
      proof!,
      claims.map((it) => it.key),
      signal,
    );
    return claims.map((it, at) => paymentIn(it, values[at]!, this.fees));
  }

  /** `recentAccount`, without the poll if stale answers are accepted. */
  protected newest(address: Hex, minHeight: number, options: CallOptions): Promise<Account> {
    return this[this.#acceptsStale ? "account" : "recentAccount"](address, {
      ...options,
      minHeight,
    });
  }

  /** The payment at a place of a final block, with a file that `verifyReceipt` checks without any node. */
  async receipt(height: number, place: number, options: CallOptions = {}): Promise<ProvenReceipt> {
    const path = `/v1/blocks/${givenHeight(height)}/receipts/${givenHeight(place)}`;
    return this.#prove(options, async (node, signal) => {
      const { receipt, proof } = await node.json<{ receipt: Hex; proof: StateProof }>(path, signal);
      const claim = decodeClaim(receipt);
      const isOwn = claim.chainId === this.trust.genesis.chain_id;
      check(isOwn && claim.height === height && claim.place === place, "it is another receipt");
      return [claim, proof];
    });
  }

  /** Proves a receipt under today's validators and chain, unless its block was lost. */
  async renew(file: Uint8Array, options: CallOptions = {}): Promise<ProvenReceipt> {
    const { claim } = given("not a receipt", () => readFile(file));
    const end = this.trust.genesis.continues?.ancestors.find((it) => it.chain_id === claim.chainId);
    if (end && claim.height > end.height)
      throw new InputError(`its chain counts only up to block ${end.height}`, "lost");
    const path = `/v1/blocks/${claim.height}/leaf?chain=${claim.chainId}`;
    return this.#prove(options, async (node, signal) => [claim, await node.json(path, signal)]);
  }

  #prove(
    options: CallOptions,
    get: (node: Http, signal: AbortSignal) => Promise<[Claim, StateProof]>,
  ) {
    const question = async (node: Http, signal: AbortSignal) => {
      const [claim, proof] = await get(node, signal);
      const { height } = await this.verifier.values(node, proof, [claim.key], signal);
      if (height < Math.max(1, this.trust.firstHeight))
        throw new ApiError("not_yet_available", "the node is behind", true);
      return verifyReceipt(this.trust, receiptFile(claim, proof));
    };
    return this.#polled(
      () => this.#read(options, question),
      () => this.signal(options),
    );
  }

  /** The sum of the fees that were burned under protocol 3, up to a final height. By default that is the newest. */
  async burnedFees(options: CallOptions & { height?: number } = {}) {
    const height = givenHeight(options.height ?? (await this.newest(MARK, 0, options)).height);
    const question = async (node: Http, signal: AbortSignal) => {
      const { proof } = await node.json<{ proof: StateProof }>(
        `/v1/fees?height=${height}&proof=true`,
        signal,
      );
      const proven = await this.verifier.values(node, proof, [FEES_KEY], signal);
      check(proven.height === height, "the answer is of another height");
      return { height, total: holdingOf(proven.values[0]!).balance };
    };
    return this.#polled(
      () => this.#read(options, question),
      () => this.signal(options),
    );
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
    const signal = this.signal(options);
    this.verifier.checkVerifiable(height);
    const read = () => this.nodes.ask(signal, (node) => this.verifier.block(node, height, signal));
    return structuredClone(await this.#polled(read, () => signal));
  }

  /** What `read` gives, under the poll rule. It is read again if the poll shows that its signers have retired. */
  async #polled<T>(read: () => Promise<T>, signal: () => AbortSignal): Promise<T> {
    for (;;) {
      const [answer, set] = [await read(), this.trust.firstHeight];
      await this.liveness.ensurePolled(signal());
      if (set === this.trust.firstHeight) return answer;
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
    this.trust.checkAge();
    const { genesis } = this.trust;
    const parent = parentOfFirst(genesis, first, options);
    // It would wait for years at a height of the earlier chain.
    let mayBeAbove = Boolean(parent && genesis.continues);
    const read = async (height: number) => {
      if (mayBeAbove) checkReached(await this.liveness.poll(signal), first - 1);
      mayBeAbove = false;
      const block = () => this.#linkedBlock(height, signal);
      return this.#polled(block, () => signal);
    };
    const watch = new Watch(this.trust, first, read, parent);
    for (const address of addresses) watch.add(address);
    return watch;
  }

  #linkedBlock(height: number, signal: AbortSignal) {
    return this.nodes.ask(signal, (node) => this.verifier.linkedBlock(node, height, signal));
  }

  /** Takes all the changes of the validator set that a node has. Answers do so when needed. */
  async sync(options: CallOptions = {}): Promise<void> {
    await this.#read(options, (node, signal) => this.verifier.sync(node, signal).then(() => true));
  }

  /** Puts a small question to the nodes, in its turn. */
  #read<T>(
    options: CallOptions,
    question: (node: Http, signal: AbortSignal) => Promise<T>,
    isLastRound?: () => boolean,
  ): Promise<T> {
    const ask = () => this.nodes.askAny(this.signal(options), question, isLastRound);
    return this.#reading.run(options.signal, ask);
  }

  protected isCrowded(): boolean {
    return this.nodes.all().some((it) => it.gate.isCrowded);
  }

  protected signal({ signal }: CallOptions): AbortSignal {
    return signal ?? AbortSignal.timeout(this.timeoutMs);
  }
}
