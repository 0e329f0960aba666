# One guard for every signature

Code: `crates/consensus/src/guard/`, `review.rs`, `proposer.rs`.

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

    Blocks::store -> Synced        only after the sync has returned
    Executed::new(&Synced, root)   only if the header names the root that the application computed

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

## What the guard takes on trust

That the application really computed the root that it returns. For our own proposal, returning the
block counts as that. It is not executed a second time.
