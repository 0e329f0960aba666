// An account's payments over a period, with its balance after each. No I/O.
//
// The rows are walked back from the proven account, and each has a receipt, which shows it to be true. None is
// missing if the walk meets an anchor: a value of the account that was proven before, or zero. Rows from before
// protocol 3 have no receipts, and are a node's word.

import type { Account } from "./answers.js";
import type { Hex } from "./bytes.js";
import { check, givenHeight, InputError } from "./errors.js";
import { feesOf } from "./genesis.js";
import type { FinalPayment, StateProof } from "./receipt.js";
import { decimal, readTransfer, transferId } from "./transfer.js";
import type { Trust } from "./trust.js";

export const MAX_PAYMENTS = 1000;
const UNFIT = "its payments do not fit the request, the proven account or an anchor";

/** So many of the newest payments, or all in some blocks. The later ones are read too, for the balances. */
export type Period = { last: number } | { fromHeight: number; toHeight?: number };

/** A proven value of an account. It is plain JSON. */
export interface Anchor {
  chain_id: Hex;
  address: Hex;
  height: number;
  balance: string;
  nonce: string;
}

export interface Statement {
  /** The account now. */
  proven: Account;
  /** The same, to save for the next statement. */
  anchor: Anchor;
  /** Proven: the lines have every payment above this height, up to `toHeight`, with the right balance. */
  completeAbove: number | undefined;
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

export interface Line extends FinalPayment {
  /** False for a node's word on a block from before protocol 3. */
  isProven: boolean;
  /** The account's balance after it, unless a later fee is unknown. */
  balance: bigint | undefined;
}

/** The JSON of `GET /v1/accounts/ADDRESS/payments`. */
export interface Page {
  chain_id: Hex;
  payments: (Record<"id" | "from" | "to" | "amount" | "nonce", string> &
    Record<"height" | "timestamp" | "place", number> & { fee?: string; reference?: string })[];
  next?: string;
  receipts?: Hex[];
  proof?: StateProof;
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
  /** The balance before the lines so far. */
  #opening: bigint | undefined;
  /** Oldest first. They count only until a row has no receipt. */
  readonly #anchors: Anchor[];
  #isProven = true;
  #completeAbove: number | undefined;
  /** The height of the newest row that is older than the lines. */
  #leftOut = 0;

  constructor(
    readonly trust: Trust,
    readonly address: Hex,
    readonly proven: Account,
    period: Period,
    anchors: Anchor[],
  ) {
    [this.#most, this.#first, this.#last] = boundsOf(period);
    this.#last = Math.min(this.#last, proven.height);
    [this.#balance, this.#nonce, this.lowest] = [proven.balance, proven.nonce, proven.height + 1];
    [this.#reached, this.#opening] = [position(this.lowest, 0), proven.balance];
    this.#anchors = [...anchors].sort((one, other) => one.height - other.height);
    this.#meetAnchors(proven.height);
  }

  /** An account that is empty has never been paid, so nothing older needs to be searched. */
  get #isAtItsStart(): boolean {
    return !this.#balance && !this.#nonce && !this.#doubt;
  }

  get hasAllLines(): boolean {
    return this.#lines.length === this.#most || this.#reached <= position(this.#first, 0);
  }

  /** The first block of the lines, as far as that is known yet. */
  get #from(): number {
    return this.#lines.length === this.#most ? this.#lines.at(-1)!.height : this.#first;
  }

  /** The next page's `after` and `limit`. Beyond the lines, the walk goes on only to reach an anchor. */
  get #query(): [number, number] | undefined {
    if (this.#isAtItsStart || this.#first > this.#last) return undefined;
    if (!this.hasAllLines)
      return [this.#first - 1, Math.min(MAX_PAYMENTS, this.#most - this.#lines.length)];
    const anchor = this.#anchors.filter((it) => it.height < this.#from).at(-1);
    const isReached = (this.#completeAbove ?? Infinity) < this.#from;
    return anchor && this.#isProven && !isReached ? [anchor.height, MAX_PAYMENTS] : undefined;
  }

  /** The path of the next page, unless the walk is over. */
  get next(): string | undefined {
    const [after, limit] = this.#query ?? [];
    const range = `after=${after}&before=${this.#reached >> 16n}.${this.#reached & 0xffffn}`;
    return limit
      ? `/v1/accounts/${this.address}/payments?${range}&order=newest&limit=${limit}&proof=true`
      : undefined;
  }

  /** Takes the answer to `next`, and what its receipts prove on this chain. After an error, the walk is of no more use. */
  take({ payments, next }: Page, proven: FinalPayment[]): void {
    const [after, limit] = this.#query!;
    const [height, place] = next?.split(".").map(Number) ?? [after + 1, 0];
    const reached = position(height!, place ?? 0);
    check(position(after + 1, 0) <= reached && reached < this.#reached, UNFIT);
    check(proven.length <= payments.length && payments.length <= limit, UNFIT);
    // The newest come first, and so do those with receipts.
    payments.forEach((said, index) => {
      const [row, isProven] = [proven[index] ?? this.#unproven(said), index < proven.length];
      const at = position(row.height, row.place);
      const agrees = Object.entries(row).every(([name, it]) => `${said[name as "id"]}` === `${it}`);
      check(agrees && reached <= at && at < this.#reached, UNFIT);
      this.#reached = at;
      this.#meetAnchors(row.height);
      this.#isProven &&= isProven;
      const isLine =
        row.height >= this.#first && row.height <= this.#last && this.#lines.length < this.#most;
      if (isLine) this.#lines.push({ ...row, isProven, balance: this.#known });
      this.#undo(row);
      if (isLine || row.height > this.#last) this.#opening = this.#known;
      else this.#leftOut ||= row.height;
    });
    [this.#reached, this.lowest] = [reached, height!];
    this.#meetAnchors(place ? height! : height! - 1);
    // Only a chain that continues another begins with used nonces.
    check(reached > position(1, 0) || this.trust.genesis.continues || !this.#nonce, UNFIT);
  }

  #unproven(row: Page["payments"][number]): FinalPayment {
    const { height, place, timestamp } = row;
    check(!this.trust.hasBundles(height), "a row lacks its receipt");
    const { signature, ...transfer } = readTransfer({ ...row, signature: "0".repeat(128) });
    const [fees, fee] = [
      feesOf(this.trust.genesis),
      row.fee === undefined ? undefined : decimal(row.fee),
    ];
    const isPossible = [undefined, fees.transfer, fees.transfer + fees.account].includes(fee);
    check(isPossible && Number.isSafeInteger(timestamp), UNFIT);
    const id = transferId({ ...transfer, signature });
    return { id, ...transfer, place, ...(fee !== undefined && { fee }), height, timestamp };
  }

  /**
   * All rows above `height` are undone, so the account must be what those anchors say. The debits' nonces
   * show that none of those is missing, and then the sum shows it of the credits.
   */
  #meetAnchors(height: number): void {
    if (!this.#isProven) return;
    while ((this.#anchors.at(-1)?.height ?? -1) >= (this.#isAtItsStart ? 0 : height)) {
      const anchor = this.#anchors.pop()!;
      check(`${anchor.balance} ${anchor.nonce}` === `${this.#balance} ${this.#nonce}`, UNFIT);
      this.#completeAbove = anchor.height;
    }
    if (this.#isAtItsStart) this.#completeAbove = 0;
  }

  #undo({ from, to, amount, nonce, fee }: FinalPayment): void {
    const { transfer, account } = feesOf(this.trust.genesis);
    check(amount > 0n && [from, to].includes(this.address), UNFIT);
    if (to === this.address) this.#balance -= amount;
    if (from === this.address) {
      check(nonce === --this.#nonce, UNFIT);
      this.#balance += amount + (fee ?? transfer);
      if (fee === undefined) this.#doubt += account;
    }
    check(this.#balance + this.#doubt >= 0n && this.#balance < 1n << 64n, UNFIT);
  }

  get #known(): bigint | undefined {
    return this.#doubt ? undefined : this.#balance;
  }

  statement(): Statement {
    const fromHeight = this.#isAtItsStart ? this.#from : Math.max(this.#from, this.lowest);
    const [toHeight, lines] = [this.#last, [...this.#lines].reverse()];
    const opening = fromHeight <= toHeight ? this.#opening : undefined;
    const [{ proven, address }, { chain_id }] = [this, this.trust.genesis];
    const anchor = {
      chain_id,
      address,
      height: proven.height,
      balance: `${proven.balance}`,
      nonce: `${proven.nonce}`,
    };
    const isCutShort = !this.hasAllLines && this.next !== undefined;
    return {
      proven,
      anchor,
      completeAbove:
        this.#completeAbove === undefined
          ? undefined
          : Math.max(this.#completeAbove, this.#leftOut),
      fromHeight,
      toHeight,
      lines,
      opening,
      isCutShort,
    };
  }
}

function position(height: number, place: number): bigint {
  check(Number.isSafeInteger(height) && Number.isInteger(place) && place >> 16 === 0, UNFIT);
  return (BigInt(height) << 16n) + BigInt(place);
}
