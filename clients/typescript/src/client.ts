// The client: the half that pays, on top of the half that reads.

import { type Address, addressToHex } from "./address.js";
import { type Account } from "./answers.js";
import { MAX_PARTS, type Part, type Policy } from "./bundle.js";
import { expectSignatures } from "./curve.js";
import { about, InputError, leavingOpen } from "./errors.js";
import { type Http, sleep } from "./http.js";
import { type Aim, Courier, type Parts } from "./payment/courier.js";
import { flawsOf, SIGNATURES_AT_ONCE, signedHere } from "./payment/flaws.js";
import type { Outcome, Receipt } from "./payment/outcome.js";
import { type Proposal, proposalMessage } from "./payment/proposal.js";
import { bySender } from "./payment/senders.js";
import { deadlineAt, dueAt, hasTerms, newSalt, noncesOf, type Order } from "./payment/signing.js";
import { partsOfAll, paymentOf, paymentsOf, Run, signParts } from "./payment/signing.js";
import { Queue } from "./queue.js";
import type { AccountKey, Payment, Transfer } from "./transfer.js";
import { isOfAboutNow } from "./verifier.js";

import { type CallOptions, Reading } from "./reading.js";

const NOT_SENT = "This call has sent nothing";

export interface PrepareOptions extends CallOptions {
  /** No honest leader takes it later, and no leader after as many blocks as that has seconds. */
  withinMs?: number;
}

type Tell = (index: number, outcome: Outcome) => void;

/** A call of `send`, and how to end it. */
type Sending = {
  transfer: Transfer;
  resolve: (receipt: Receipt) => void;
  reject: (error: unknown) => void;
};

export class Client extends Reading {
  readonly #paying = new Queue(() => this.isCrowded());
  /** The calls of `send` that have just been made, by their signals. */
  readonly #together = new Map<AbortSignal | undefined, Sending[]>();
  readonly #suspects = new Set<Http>();

  /** The most that a payment with these options takes from its sender. It is less if another makes the account first. */
  async cost(
    to: Address,
    amount: bigint,
    options: PrepareOptions & { reference?: string } = {},
  ): Promise<bigint> {
    const parts = partsOfAll([{ to, amount, reference: options.reference }]);
    return this.#cost(parts, options.withinMs !== undefined, 0n, options);
  }

  /** The most that `from` can pay `to` now: its balance less the fees, which may be 0. It takes a poll. */
  async spendable(from: Address, to: Address, options: CallOptions = {}): Promise<bigint> {
    const { balance } = await this.recentAccount(from, options);
    const left = balance - ((await this.cost(to, 1n, options)) - 1n);
    return left > 0n ? left : 0n;
  }

  /** It looks the recipients up only if `funds` would not do for making all their accounts. */
  async #cost(orders: Part[][], hasDeadline: boolean, funds: bigint, options: CallOptions) {
    const [{ transfer, account }, parts] = [this.fees, orders.flat()];
    const seals = BigInt(orders.filter((it) => hasDeadline || hasTerms(it)).length);
    const cost = parts.reduce((sum, it) => sum + it.amount + transfer, transfer * seals);
    const most = cost + account * BigInt(parts.length);
    if (account === 0n || most <= funds) return most;
    const recipients = await this.accounts(
      new Set(parts.map((it) => addressToHex(it.to))),
      options,
    );
    return cost + account * BigInt(recipients.filter((it) => !it.balance && !it.nonce).length);
  }

  /**
   * Signs a payment with the account's next nonce. Save it with `savePayment` before it is sent.
   * Payments that are prepared at the same time share a nonce, so `send` pays only one of them.
   */
  async prepare(
    key: AccountKey,
    to: Address,
    amount: bigint,
    options: PrepareOptions & { reference?: string } = {},
  ): Promise<Payment> {
    return (
      await this.prepareAll(key, [{ to, amount, reference: options.reference }], options)
    )[0]!;
  }

  /**
   * Checks all the orders and that the account can pay them, and signs them with its next nonces.
   * Nothing is sent. Save them all before any is, and use the key for nothing else meanwhile.
   */
  async prepareAll(
    key: AccountKey,
    orders: Order[],
    options: PrepareOptions = {},
  ): Promise<Payment[]> {
    const [due, all] = [dueAt(options.withinMs), partsOfAll(orders)];
    const costTo = (sender: Account) => this.#cost(all, due !== undefined, sender.balance, options);
    let sender = due ? undefined : await this.account(key.address, options);
    // An old nonce ends in a conflict, which only nodes that still have its block can prove. And an old
    // balance may be from before a deposit.
    if (!sender || !isOfAboutNow(sender) || (await costTo(sender)) > sender.balance) {
      sender = await this.recentAccount(key.address, options);
      const cost = await costTo(sender);
      if (cost > sender.balance)
        throw new InputError(
          `it costs ${cost}, and the account holds only ${sender.balance}`,
          "insufficient_funds",
        );
    }
    if (due || all.some(hasTerms)) this.#requireBundles(sender.height);
    const [payments, deadline] = [[] as Payment[], deadlineAt(sender.height, due)];
    let { nonce } = sender;
    const { chain_id } = this.trust.genesis;
    await expectSignatures(all.length);
    for (const parts of all) {
      const unit = signParts(key, chain_id, nonce, parts, deadline);
      payments.push(signedHere(chain_id, paymentOf(unit, sender.height)));
      nonce += BigInt(parts.length);
      if (payments.length === 1) this.liveness.justSigned(payments[0]!);
      if (payments.length % SIGNATURES_AT_ONCE === 0) await sleep(0);
    }
    return payments;
  }

  #requireBundles(height: number): void {
    if (this.trust.hasBundles(height + 1)) return;
    throw new InputError(
      "references, deadlines, splits and shared accounts need protocol 3",
      "before_bundles",
    );
  }

  /** `prepareAll` for `pay`. Save the run before that. */
  async prepareRun(key: AccountKey, orders: Order[], options: PrepareOptions = {}): Promise<Run> {
    return Run.of(await this.prepareAll(key, orders, options));
  }

  /** Writes down one payment with the sender's next nonce, to be signed elsewhere. The funds may come later. */
  async propose(
    sender: Policy | Address,
    order: Order,
    options: PrepareOptions = {},
  ): Promise<Proposal> {
    const [due, parts] = [dueAt(options.withinMs), partsOfAll([order])[0]!];
    const from = addressToHex(typeof sender === "string" ? sender : sender?.address);
    const { nonce, height } = await this.recentAccount(from, options);
    this.#requireBundles(height);
    const terms = { nonce, parts, ...deadlineAt(height, due), salt: newSalt(), unusedAt: height };
    const policy = typeof sender === "string" ? {} : { policy: sender };
    const proposal = {
      chainId: this.trust.genesis.chain_id,
      from,
      ...policy,
      ...terms,
      signatures: {},
    };
    proposalMessage(proposal);
    return proposal;
  }

  /** The cancel for a proposal, to be signed by the same keys and sent. */
  async proposeCancel(proposal: Proposal, { signal }: CallOptions = {}): Promise<Proposal> {
    if (proposal.chainId !== this.trust.genesis.chain_id)
      throw new InputError("the proposal is for another chain");
    const idle = { to: proposal.from, amount: 1n };
    const cancel = await this.propose(proposal.policy ?? proposal.from, idle, { signal });
    const length = Number(proposal.nonce - cancel.nonce) + 1;
    if (length < 1 || length > MAX_PARTS)
      throw new InputError(
        `a cancel cannot reach it from the account's next nonce, ${cancel.nonce}`,
        "uncancellable",
      );
    return { ...cancel, parts: Array.from({ length }, () => idle) };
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
      this.trust.genesis,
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
    await this.#refuseFlaws(transfers);
    const outcomes = new Array<Outcome>(transfers.length);
    await this.#settle(transfers, options, (at, outcome) => (outcomes[at] = outcome));
    return outcomes;
  }

  /**
   * `sendAll`, but a payment that loses its nonce is signed anew, unless it has a deadline. Every copy of the run signs
   * the same bytes, so each is paid once, however often and wherever this is called. While any is `open`, call it again.
   */
  async pay(key: AccountKey, run: Run, options: CallOptions = {}): Promise<Outcome[]> {
    return this.#deliver(paymentsOf(run), { key, cancels: false, isRun: true }, options);
  }

  /**
   * Calls payments off. **Look at the outcomes:** it beats one that lacks funds or an earlier nonce, and races any
   * other. It pays 1 to oneself with every nonce up to theirs, which also ends other payments with those.
   */
  async cancel(
    key: AccountKey,
    payments: Run | Payment[],
    options: CallOptions = {},
  ): Promise<Outcome[]> {
    const isRun = !Array.isArray(payments);
    return this.#deliver(
      isRun ? paymentsOf(payments) : payments,
      { key, cancels: true, isRun },
      options,
    );
  }

  async #deliver(payments: Payment[], aim: Aim, options: CallOptions): Promise<Outcome[]> {
    await this.#refuseFlaws(payments);
    const follows = (it: Payment, at: number) =>
      it.from.toLowerCase() === aim.key.publicKey &&
      (at === 0 || noncesOf(payments[at - 1]!)[1] < it.nonce);
    if (!payments.every(follows))
      throw leavingOpen(
        new InputError("the payments must be this key's, and their nonces must rise"),
        NOT_SENT,
      );
    const outcomes = new Array<Outcome>(payments.length);
    if (payments.length > 0)
      await this.#carry(payments, options, (at, outcome) => (outcomes[at] = outcome), aim);
    return outcomes;
  }

  async #refuseFlaws(transfers: Transfer[]): Promise<void> {
    const flaws = await flawsOf(this.trust.genesis, transfers);
    const bad = flaws.findIndex(Boolean);
    if (bad >= 0) throw leavingOpen(about(flaws[bad], bad, transfers.length), NOT_SENT);
  }

  /** Gets the payments of one sender settled, in its turn. */
  #carry(own: Transfer[], options: CallOptions, tell: Tell, aim?: Aim): Promise<void> {
    const parts: Parts = {
      trust: this.trust,
      nodes: this.nodes,
      verifier: this.verifier,
      liveness: this.liveness,
      signal: () => this.signal(options),
      suspects: this.#suspects,
      newest: (address, minHeight) => this.newest(address, minHeight, options),
    };
    const deliver = () =>
      new Courier(parts, own, tell, aim).deliver(options.signal ? Infinity : this.timeoutMs);
    return this.#paying.run(options.signal, deliver);
  }

  /** Tells each outcome as soon as it is known, with its transfer's index. */
  async #settle(transfers: Transfer[], options: CallOptions, tell: Tell): Promise<void> {
    const settle = (places: number[]) =>
      this.#carry(
        places.map((at) => transfers[at]!),
        options,
        (at, outcome) => tell(places[at]!, outcome),
      );
    await Promise.all(bySender(transfers).map(settle));
  }
}
