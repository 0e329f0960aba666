# One guard for every signature

Code: `crates/consensus/src/signing/`, `voting/review.rs`, `proposing/proposer.rs`.

## The problem

No `notarize` and no `finalize` may leave a node that has not computed the block's root and synced
the block. Then a certificate means that a quorum has executed and stored it. The engine's wrapper for
erasure-coded blocks, `Marshaled`, notarizes on one valid shard and executes later, and it certifies a
re-proposed block without executing it.

## Options (reasoned; only the last was built)

1. **Wrap `Marshaled`** and hold back its answers. It starts its own execution, tied to the engine's
   interest, so the block would be executed twice or ours would have to be matched to its.
2. **Answer the engine's `verify` and `certify` ourselves**, and trust that. But the engine also signs
   from a replayed journal and for its own proposals, and we sign late votes outside it. Four paths, each to be
   argued about at every upgrade.
3. **Do 2, and put the rule under all of them, where the key is.**

## What was built

The vote key exists only inside `Guarded`, the signing scheme that the engine is given. Its `sign` asks
the `Guard`, which wants an `Executed` for that very round and commitment. The chain of evidence is in
the types, whose fields are private:

    Blocks::store -> Synced                      only after the sync has returned
    Transition::compute(Fragment, transfers)     only by executing and hashing
    Executed::new(&Synced, parent, Transition)   only if it leads from the parent's root, by this block's transfers, to this block's root

The guard also refuses a second, different `notarize` in a round, and applies the
[fence](double-signing.md). A refusal costs a vote and nothing else: the engine carries on as if the vote
had been lost. So a mistake in the adapter can make a node abstain, but cannot make it sign.

The block is synced while it is executed, so the disk adds nothing unless it is the slower of the two.

## Three answers, not two

The engine takes `false` as invalid for good, and all honest validators must agree on it. So only
`Verdict::Invalid`, a wrong root and a broken link to the parent give `false`. Missing data and shards that
do not decode leave the question open, while the review keeps asking. The node then follows the
others' certificates, and reports an abstention with the last obstacle as its reason.

A timestamp over an hour ahead once left it open for good, which let one validator [halt the chain](timestamps.md).

## A root can only come from hashing

At first the application returned a plain hash, and for its own proposal only the block. An audit then planted a bug: a joiner that lacked data voted for the root in the header.
It made three blocks final, and passed all 520 tests and 42 fault runs. So a verdict, and a leader's own block, now carry a `Transition`, whose fields are private to `kestrel-ledger`.

| The evidence | Why it is not enough |
|---|---|
| A version of the store | A jump makes a version of any root |
| A hash that only the trie's update can make | No changes to a stub give the stub's hash, and a stub can have any |
| **The root before, the digest of the transfers, and the root after** | Chosen. The guard compares all three with the two headers |

It costs one more hash of the block's transfers. The planted bug no longer compiles. A Byzantine validator needs `Transition::forged`, which exists only with the feature `adversary`.

## What the guard takes on trust

That the application checked the signatures and the header, and that the parent's root is right. A quorum has vouched for that root, and a node that jumped there has not computed it.
