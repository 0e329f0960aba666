// An account's payments over a period, with its balance after each. No I/O.
//
// The rows are a node's word. They are walked back from the proven account, which catches a gap among the
// debits and a history that the balance cannot have had. A missing, altered or invented credit can pass.

import type { Account } from "./answers.js";
import type { Hex } from "./bytes.js";
import { ApiError, check, givenHeight, InputError } from "./errors.js";
import { feesOf, type Genesis } from "./genesis.js";
import { decimal, readTransfer, transferId } from "./transfer.js";
import type { FinalTransfer } from "./watch.js";

const MAX_PAYMENTS = 1000;
/** Those of a policy whose 16 keys all sign. */
const MAX_SEALS = 25;
const UNFIT = "its payments do not fit the request, or the proven account";

/** So many of the newest payments, or all in some blocks. The later ones are read too, for the balances. */
export type Period = { last: number } | { fromHeight: number; toHeight?: number };

export interface Statement {
  /** The account now. Nothing else here is proven. */
  proven: Account;
  /** The blocks that the lines are from. With `last`, the lowest may have more. */
  fromHeight: number;
  toHeight: number;
  /** Oldest first. */
  lines: Line[];
  /** The balance before the first line, unless a later fee is unknown or the period has no block. */
  opening: bigint | undefined;
  /** Whether it has fewer than `last` lines because the nodes have dropped the older blocks. */
  isCutShort: boolean;
}

export interface Line extends FinalTransfer {
  height: number;
  /** The proposer's clock, in milliseconds since 1970. */
  timestamp: number;
  /** The account's balance after it, unless a later fee is unknown. */
  balance: bigint | undefined;
}

/** The JSON of `GET /v1/accounts/ADDRESS/payments`. */
export interface Page {
  chain_id: Hex;
  payments: (Record<"id" | "from" | "to" | "amount" | "nonce", string> &
    Record<"height" | "timestamp" | "place", number> & { fee?: string; reference?: string })[];
  next?: string;
}

/** The most lines, and the lowest and the highest block. Throws an `InputError` for a bad period. */
export function boundsOf(period: Period): [number, number, number] {
  if ("last" in period) {
    if (Number.isSafeInteger(period.last) && period.last > 0) return [period.last, 1, Infinity];
    throw new InputError(`${period.last} is not a number of payments`);
  }
  const last = period.toHeight === undefined ? Infinity : givenHeight(period.toHeight);
  return [Infinity, Math.max(1, givenHeight(period.fromHeight)), last];
}

/** Goes back through one node's rows. */
export class Walk {
  /** The lowest height that has been searched. */
  lowest: number;
  readonly #most: number;
  readonly #first: number;
  readonly #last: number;
  /** Newest first. */
  readonly #lines: Line[] = [];
  /** All from this position on is searched. That is a height times 65,536, plus a place. */
  #reached: bigint;
  /** Before the rows so far. The true balance is at most `#doubt` more. */
  #balance: bigint;
  #nonce: bigint;
  #doubt = 0n;

  constructor(
    readonly genesis: Genesis,
    readonly address: Hex,
    readonly proven: Account,
    period: Period,
  ) {
    [this.#most, this.#first, this.#last] = boundsOf(period);
    this.#last = Math.min(this.#last, proven.height);
    [this.#balance, this.#nonce, this.lowest] = [proven.balance, proven.nonce, proven.height + 1];
    this.#reached = position(this.lowest, 0);
  }

  /** An account that is empty has never been paid, so nothing older needs to be searched. */
  get #isAtItsStart(): boolean {
    return !this.#balance && !this.#nonce && !this.#doubt;
  }

  get #limit(): number {
    return Math.min(MAX_PAYMENTS, this.#most - this.#lines.length);
  }

  /** The path of the next page, unless the walk is over. */
  get next(): string | undefined {
    const isSearched = this.#first > this.#last || this.#reached <= position(this.#first, 0);
    if (isSearched || this.#isAtItsStart || this.#limit === 0) return undefined;
    const range = `after=${this.#first - 1}&before=${this.#reached >> 16n}.${this.#reached & 0xffffn}`;
    return `/v1/accounts/${this.address}/payments?${range}&order=newest&limit=${this.#limit}`;
  }

  /** Takes the answer to `next`. After an error, the walk is of no more use. */
  take({ chain_id, payments, next }: Page): void {
    if (chain_id !== this.genesis.chain_id)
      throw new ApiError("other_chain", "its payments are of another chain", false);
    const [height, place] = next?.split(".").map(Number) ?? [this.#first, 0];
    const reached = position(height!, place ?? 0);
    check(position(this.#first, 0) <= reached && reached < this.#reached, UNFIT);
    check(payments.length <= this.#limit, UNFIT);
    for (const row of payments) {
      const at = position(row.height, row.place);
      check(reached <= at && at < this.#reached && Number.isSafeInteger(row.timestamp), UNFIT);
      this.#reached = at;
      const { signature, ...transfer } = readTransfer({ ...row, signature: "0".repeat(128) });
      const { height, place, timestamp } = row;
      const id = transferId({ ...transfer, signature });
      const fee = row.fee === undefined ? {} : { fee: decimal(row.fee) };
      const { reference } = row;
      check(
        reference === undefined ||
          (typeof reference === "string" && /^[ -~]{1,38}$/.test(reference)),
        UNFIT,
      );
      const line = {
        id,
        ...transfer,
        place,
        ...fee,
        ...(reference && { reference }),
        height,
        timestamp,
        balance: this.#known,
      };
      check(id === row.id, UNFIT);
      this.#undo(line);
      if (height <= this.#last) this.#lines.push(line);
    }
    [this.#reached, this.lowest] = [reached, height!];
    // Only a chain that continues another begins with used nonces.
    check(reached > position(1, 0) || this.genesis.continues || !this.#nonce, UNFIT);
  }

  #undo({ from, to, amount, nonce, fee }: Line): void {
    const { transfer, account } = feesOf(this.genesis);
    check(amount > 0n && [from, to].includes(this.address), UNFIT);
    if (to === this.address) this.#balance -= amount;
    if (from === this.address) {
      // The last transfer of a bundle also pays for its seals.
      const isFor = (seals: number) =>
        [0n, account].some((it) => fee === transfer * BigInt(1 + seals) + it);
      const isPossible =
        fee === undefined || Array.from({ length: MAX_SEALS + 1 }).some((_, at) => isFor(at));
      check(nonce === --this.#nonce && isPossible, UNFIT);
      this.#balance += amount + (fee ?? transfer);
      if (fee === undefined) this.#doubt += account;
    }
    check(this.#balance + this.#doubt >= 0n && this.#balance < 1n << 64n, UNFIT);
  }

  get #known(): bigint | undefined {
    return this.#doubt ? undefined : this.#balance;
  }

  statement(isCutShort: boolean): Statement {
    const fromHeight = this.#isAtItsStart ? this.#first : Math.max(this.#first, this.lowest);
    const [toHeight, lines] = [this.#last, [...this.#lines].reverse()];
    const opening = fromHeight <= toHeight ? this.#known : undefined;
    return { proven: this.proven, fromHeight, toHeight, lines, opening, isCutShort };
  }
}

function position(height: number, place: number): bigint {
  check(Number.isSafeInteger(height) && Number.isInteger(place) && place >> 16 === 0, UNFIT);
  return (BigInt(height) << 16n) + BigInt(place);
}
