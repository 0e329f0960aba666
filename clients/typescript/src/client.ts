// The client. All that it returns is proven, so a node can delay or refuse but cannot mislead it.

import { type Address, addressToHex } from "./address.js";
import type { Account, AccountAnswer, Block, BlockAnswer } from "./answers.js";
import { verifyAccount, verifyBlock } from "./answers.js";
import { type Hex, toHex } from "./bytes.js";
import { ApiError, check, ConflictError, UnknownSetError, VerificationError } from "./errors.js";
import { type Fees, feesOf, type Genesis } from "./genesis.js";
import { decodeHeader } from "./header.js";
import { Http, sleep } from "./http.js";
import {
  type AccountKey,
  encodeTransfer,
  type Payment,
  type Transfer,
  transferId,
} from "./transfer.js";
import { type Checkpoint, type Handover, Trust } from "./trust.js";

const POLL_MS = 200;

export interface ClientOptions {
  /** The API of one node, or of several to turn to when one refuses or is down. */
  url: string | string[];
  genesis: Genesis;
  /** A validator set to trust in place of that of genesis. */
  checkpoint?: Checkpoint;
  /** How long a call keeps trying if it is given no signal. 30 s by default. */
  timeoutMs?: number;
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

export class Client {
  readonly #trust: Trust;
  readonly #http: Http;
  readonly #timeoutMs: number;
  /** The newest height that is proven final. No later answer may be older. */
  #height = 0;

  constructor(options: ClientOptions) {
    this.#trust = new Trust(options.genesis, options.checkpoint);
    const send = options.fetch ?? fetch;
    this.#http = new Http([options.url].flat(), (url, init) => send(url, init));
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
    const { transfer, account } = this.fees;
    const makesAccount = account > 0n && !(await this.account(to, options)).exists;
    return amount + transfer + (makesAccount ? account : 0n);
  }

  /** An account or its absence, at a height no lower than any that this client has seen. */
  async account(
    address: Address,
    options: CallOptions & { minHeight?: number } = {},
  ): Promise<Account> {
    const signal = this.#signal(options);
    // A retired set could still sign a false block for one of its own heights.
    const floor = Math.max(options.minHeight ?? 0, this.#height, this.#trust.firstHeight);
    const path = `/v1/accounts/${addressToHex(address)}?proof=true&min_height=${floor}`;
    const answer = await this.#http.request<AccountAnswer>(path, signal);
    const account = await this.#follow(() => verifyAccount(this.#trust, address, answer), signal);
    check(account.height >= floor, "the answer is older than was asked for");
    this.#height = Math.max(this.#height, account.height);
    return account;
  }

  /** A final block. Waits for it if there is none at that height yet. */
  async block(height: number, options: CallOptions = {}): Promise<Block> {
    const signal = this.#signal(options);
    const answer = await this.#http.request<BlockAnswer>(`/v1/blocks/${height}`, signal);
    const block = await this.#follow(() => verifyBlock(this.#trust, height, answer), signal);
    this.#height = Math.max(this.#height, height);
    return block;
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
    const { balance, nonce, height } = await this.account(key.address, options);
    const cost = await this.cost(to, amount, options);
    if (cost > balance)
      throw new RangeError(`it costs ${cost}, and the account holds only ${balance}`);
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
    const call = { signal: this.#signal(options) };
    const id = transferId(transfer);
    const before = await this.account(transfer.from, call);
    let unusedAt = "unusedAt" in transfer ? transfer.unusedAt : undefined;
    if (before.nonce <= transfer.nonce) unusedAt = before.height;
    for (let known = false; ; await sleep(POLL_MS, call.signal)) {
      if (!known) await this.#submit(transfer, call.signal);
      const fate = await this.#fate(id, call.signal);
      known = fate.status === "pending" || fate.status === "parked";
      if (known) continue;

      if (fate.status === "final") {
        check(Number.isSafeInteger(fate.height), "not a height");
        // A retired set could still sign a false block for one of its own heights.
        const isPossible = fate.height > (unusedAt ?? 0);
        const receipt = isPossible && (await this.#find(transfer, fate.height, call));
        check(receipt, "the transfer is not in the block that the node named");
        return receipt;
      }
      // The node has forgotten or dropped it. Only the chain can tell whether that is the end.
      if (unusedAt === undefined) {
        throw new ApiError("stale_nonce", "its nonce was used earlier, perhaps by itself", false);
      }
      const now = await this.account(transfer.from, call);
      if (now.nonce <= transfer.nonce) continue;
      for (let height = unusedAt + 1; height <= now.height; height++) {
        const receipt = await this.#find(transfer, height, call);
        if (receipt) return receipt;
      }
      throw new VerificationError("a nonce was used in no block");
    }
  }

  /** Takes all the changes of the validator set that the node has. Answers do so when needed. */
  async sync(options: CallOptions = {}): Promise<void> {
    const signal = this.#signal(options);
    for (;;) {
      const from = this.checkpoint.set.first_epoch;
      const path = `/v1/handovers?from_epoch=${from}`;
      const { handovers } = await this.#http.request<{ handovers: Handover[] }>(path, signal);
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

  /** Verifies an answer, first taking the handovers if it is signed by a set not yet known. */
  async #follow<T>(verify: () => T, signal: AbortSignal): Promise<T> {
    try {
      return verify();
    } catch (error) {
      if (!(error instanceof UnknownSetError)) throw error;
      await this.sync({ signal });
      return verify();
    }
  }

  async #submit(transfer: Transfer, signal: AbortSignal): Promise<void> {
    type Submitted = { rejected?: { code: string }[] };
    const body = encodeTransfer(transfer);
    const { rejected } = await this.#http.request<Submitted>("/v1/transfers", signal, body);
    const code = rejected?.[0]?.code;
    if (code && code !== "stale_nonce") throw new ApiError(code, `rejected: ${code}`, false);
  }

  /** What the node says became of a transfer. One that it does not know counts as dropped. */
  async #fate(id: Hex, signal: AbortSignal) {
    type Fate = { status: "pending" | "parked" | "dropped" } | { status: "final"; height: number };
    return this.#http.request<Fate>(`/v1/transfers/${id}`, signal).catch((error): Fate => {
      const isUnknown = error instanceof ApiError && (error.code === "not_found" || error.searched);
      if (isUnknown) return { status: "dropped" };
      throw error;
    });
  }

  /** Looks in one block for the transfer, or for another that took its nonce. */
  async #find(transfer: Transfer, height: number, call: CallOptions): Promise<Receipt | undefined> {
    const { transfers } = await this.block(height, call);
    const from = transfer.from.toLowerCase();
    const found = transfers.find((it) => it.from === from && it.nonce === transfer.nonce);
    if (!found) return undefined;
    // An equal id is not enough: another payment of the same amount to the same address has it too.
    const isOwn = toHex(encodeTransfer(found)) === toHex(encodeTransfer(transfer));
    if (!isOwn) throw new ConflictError(height);
    return { id: transferId(found), height };
  }

  #signal({ signal }: CallOptions): AbortSignal {
    return signal ?? AbortSignal.timeout(this.#timeoutMs);
  }
}
