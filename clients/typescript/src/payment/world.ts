// What the state machine in settler.ts acts on. It is the Rust library's trait `World`.

/** The nonces of some open payments, with both ends. */
export type Nonces = [first: bigint, last: bigint];

/** A payment that is not settled. */
export interface Open {
  nonce: bigint;
  /** Only a block above this height can have used the nonce. A transfer from `key.sign` has none. */
  unusedAt?: number | undefined;
  /** No block above this height can hold it. A payment that has one is never signed anew. */
  lastHeight?: number | undefined;
}

/** The sender's account in a final block. */
export interface Sighting {
  height: number;
  /** Its next nonce. */
  nonce: bigint;
  /** Tells apart the validator sets. It is that of the newest known one, which has signed this. */
  signers: number;
}

/** What has used a payment's nonce: itself, another payment, or a cancel, which ends all signing anew. */
export type Fate = "paid" | "lost" | "cancelled";

/** The nodes, the clock and the payments' bytes. Answers about accounts and blocks are verified. */
export interface World {
  /** Milliseconds since any fixed moment. */
  now(): number;
  /** The sender's account at `minHeight` or later. It waits for that height. */
  account(minHeight: number): Promise<Sighting>;
  /** The last chance to refuse the open payments. `next` is the sender's next nonce. */
  admit(next: bigint): Promise<void>;
  /**
   * Gives a node as many of these as its link carries, and returns the last nonce of those. With
   * `canSpare`, it returns `null` if a node has no room.
   */
  submit(nonces: Nonces, canSpare: boolean): Promise<bigint | null>;
  /** Gives them so many times to the node at this place in the list, without waiting for an answer. */
  offer(node: number, nonces: Nonces, times: number): void;
  /** Whether the node that took the last submission says that this payment is pending or final. */
  holds(nonce: bigint): Promise<boolean>;
  /** The heights at which the best node, or else each node, says that this payment's id is final. */
  locate(nonce: bigint, asksAll: boolean): Promise<number[]>;
  /** The nonces that the sender has used in a block. If it `isHasty`, each node is asked only once. */
  read(height: number, isHasty: boolean): Promise<Nonces | null>;
  /** Settles a payment by the last block that was read, which has used its nonce. */
  settle(nonce: bigint): Promise<Fate>;
  /** These payments stay open: their nonces are used, but for this reason no block shows by what. */
  giveUp(nonces: Nonces, why: unknown): void;
  /** Ends a payment whose last height has come, if a poll shows that its nonce is still unused. */
  lapse(nonce: bigint): Promise<boolean>;
  /** Puts a successor in the place of the payment that has lost a nonce. Returns its last nonce, if it takes several. */
  signAnew(lost: bigint, successor: { nonce: bigint; unusedAt: number }): bigint | null;
  /** Throws unless the sender can pay for cancels of all these nonces. */
  admitCancel(nonces: Nonces): Promise<void>;
  /**
   * Gives every node the cancels of all these nonces, cut into bundles from the first on. It resolves
   * once one node has them all, and each other has them too or is slow.
   */
  cancel(nonces: Nonces): Promise<void>;
}

/** The place of the first item whose nonce is at least `nonce`. The nonces rise. */
export function placeOf(items: { nonce: bigint }[], nonce: bigint): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (items[middle]!.nonce < nonce) low = middle + 1;
    else high = middle;
  }
  return low;
}
