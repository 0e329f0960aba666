// What keeps a payment from being sent. No I/O.

import { areEqual, isSignedUnit, unitOf } from "../bundle.js";
import type { Hex } from "../bytes.js";
import { expectSignatures } from "../curve.js";
import { given, InputError } from "../errors.js";
import type { Genesis } from "../genesis.js";
import { sleep } from "../http.js";
import { checkAmount, type Payment, type Transfer } from "../transfer.js";

/** After so many signatures, the program's other work gets a turn. */
export const SIGNATURES_AT_ONCE = 256;

/** The payments that this program has signed, with their chains and what they then were. */
const SIGNED = new WeakMap<Transfer, [Hex, Payment]>();

/** Spares a payment the check of its signature, for as long as it stays as it is. */
export function signedHere(chainId: Hex, payment: Payment): Payment {
  SIGNED.set(payment, [chainId, { ...payment }]);
  return payment;
}

/** For each transfer, an error unless every node of the chain must accept its form. */
export async function flawsOf(
  genesis: Genesis,
  transfers: (Transfer & { bundle?: Hex })[],
): Promise<unknown[]> {
  const flaws = new Array<unknown>(transfers.length).fill(undefined);
  const unchecked = [...transfers.entries()].filter(([, it]) => {
    const [chainId, was] = SIGNED.get(it) ?? [];
    return (
      chainId !== genesis.chain_id ||
      it.bundle !== was!.bundle ||
      Object.entries(was!).some(([name, value]) => it[name as "to"] !== value)
    );
  });
  await expectSignatures(unchecked.length);
  for (const [count, [at, transfer]] of unchecked.entries()) {
    try {
      checkAmount(transfer?.amount);
      checkSignature(genesis, transfer);
    } catch (error) {
      flaws[at] = error;
    }
    if ((count + 1) % SIGNATURES_AT_ONCE === 0) await sleep(0);
  }
  return flaws;
}

function checkSignature({ chain_id, continues }: Genesis, transfer: Transfer): void {
  const unit = given("a bundle", () => unitOf(transfer));
  if (unit[0] !== transfer && !given("a transfer", () => areEqual([transfer], unit.slice(0, 1))))
    throw new InputError("the transfer is not the first of its bundle");
  const isFor = (chainId: Hex) => given("a transfer", () => isSignedUnit(chainId, unit));
  if (isFor(chain_id)) return;
  const ancestor = continues?.ancestors.find((it) => isFor(it.chain_id));
  if (!ancestor) throw new InputError("the transfer is not signed for this chain", "bad_signature");
  const { height } = ancestor;
  throw new InputError(
    `the transfer is signed for chain ${ancestor.chain_id}, which this one continues from height ${height}, and may be paid there. ` +
      "Ask a node that has that chain's blocks, with its genesis and `acceptStale`. " +
      `It is unpaid if \`account(from, { minHeight: ${height} })\` has a nonce of at most ${transfer.nonce}. Otherwise \`send\` it there: ` +
      `it is paid if the receipt's height is at most ${height}, and unpaid after a higher one or a ConflictError. ` +
      "Prepare it anew only if it is unpaid, and only once. For a run, that holds only of `pay` there, which follows its successors",
    "earlier_chain",
  );
}
