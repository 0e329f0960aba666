// Sorting transfers into the lists that the state machine takes.

import type { Transfer } from "../transfer.js";

/** The places of the transfers in lists of one sender, by nonce. Rivals for a nonce go in different ones. */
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
