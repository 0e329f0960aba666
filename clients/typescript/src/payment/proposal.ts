// A payment that is written down first, signed elsewhere, and sent once enough keys have signed. No I/O.

import { type Address, addressToHex } from "../address.js";
import {
  type Draft,
  encodePolicy,
  makePolicy,
  messageOf,
  type Policy,
  seal,
  withTerms,
} from "../bundle.js";
import { fromHex, type Hex, join, toHex, uint } from "../bytes.js";
import { holds } from "../curve.js";
import { given, givenHeight, InputError } from "../errors.js";
import { type AccountKey, decimal, type Payment } from "../transfer.js";
import { paymentOf } from "./signing.js";

/** One bundle, with its signatures so far. However often it is sent, it is paid at most once. */
export interface Proposal extends Draft {
  chainId: Hex;
  /** That of the sender, if it is a shared account. */
  policy?: Policy;
  unusedAt: number;
  /** By their keys, in hex. Those of copies can be merged. */
  signatures: Record<Hex, Hex>;
}

/** Its transfers and signers. It throws unless each of its signatures holds. */
function open(proposal: Proposal) {
  return given("the proposal", () => {
    const { from, chainId, signatures } = proposal;
    const policy = proposal.policy && makePolicy(proposal.policy.threshold, proposal.policy.keys);
    if (policy && [policy, proposal.policy!].some((it) => addressToHex(it.address) !== from))
      throw new InputError("the policy is another account's");
    const { keys, threshold } = {
      keys: policy?.keys.map(addressToHex) ?? [from],
      threshold: policy?.threshold ?? 1,
    };
    const seals = policy ? Math.ceil((encodePolicy(policy).length + 2) / 64) + threshold : 1;
    const transfers = withTerms(proposal, seals);
    const message = messageOf(chainId, transfers);
    for (const [key, signature] of Object.entries(signatures)) {
      if (!keys.includes(key)) throw new InputError(`${key} is no signer of this account`);
      if (!holds(key, message, fromHex(signature, 64)))
        throw new InputError(`${key} has not signed this payment`);
    }
    return { policy, keys, threshold, transfers, message };
  });
}

/** What each key signs, with plain Ed25519. */
export function proposalMessage(proposal: Proposal): Uint8Array {
  return open(proposal).message;
}

/** With one more signature. It needs no node. */
export function signProposal(proposal: Proposal, key: AccountKey): Proposal {
  const signature = toHex(key.signMessage(proposalMessage(proposal)));
  const signed = {
    ...proposal,
    signatures: { ...proposal.signatures, [key.publicKey]: signature },
  };
  open(signed);
  return signed;
}

/** What `Client.send` takes. It throws unless enough keys have signed. */
export function sealProposal(proposal: Proposal): Payment {
  const { policy, keys, threshold, transfers } = open(proposal);
  const signers = keys.filter((key) => proposal.signatures[key]).slice(0, threshold);
  if (signers.length < threshold)
    throw new InputError(`${threshold - signers.length} more must sign`);
  const bits = signers.reduce((bits, key) => bits | (1 << keys.indexOf(key)), 0);
  const signatures = signers.map((key) => fromHex(proposal.signatures[key]!));
  const authority = join(...(policy ? [encodePolicy(policy), uint(2, bits)] : []), ...signatures);
  return paymentOf(seal(transfers, authority), proposal.unusedAt);
}

/** The file of `kestrel send --out`, `sign` and `submit`. */
export function saveProposal(it: Proposal): string {
  const parts = it.parts.map(({ to, amount, reference }) => {
    return { to: addressToHex(to), amount: `${amount}`, reference: reference || undefined };
  });
  const { chainId: chain_id, from, policy, salt, unusedAt: unused_at, signatures } = it;
  const [nonce, last_height, last_second] = [it.nonce, it.lastHeight, it.lastSecond].map(String);
  return JSON.stringify({
    chain_id,
    from,
    policy,
    nonce,
    parts,
    last_height,
    last_second,
    salt,
    unused_at,
    signatures,
  });
}

export function loadProposal(saved: string): Proposal {
  return given("not a proposal", () => {
    const it = JSON.parse(saved);
    const signatures = Object.entries<Hex>(it.signatures).map(([key, hex]) => [
      addressToHex(key),
      hex,
    ]);
    const proposal: Proposal = {
      chainId: it.chain_id,
      from: addressToHex(it.from),
      ...(it.policy && { policy: it.policy }),
      nonce: decimal(it.nonce),
      parts: it.parts.map(
        ({ to, amount, reference }: Record<"amount" | "reference", string> & { to: Address }) => {
          return { to, amount: decimal(amount), ...(reference !== undefined && { reference }) };
        },
      ),
      lastHeight: decimal(it.last_height),
      lastSecond: decimal(it.last_second),
      salt: it.salt,
      unusedAt: givenHeight(it.unused_at),
      signatures: Object.fromEntries(signatures),
    };
    open(proposal);
    return proposal;
  });
}
