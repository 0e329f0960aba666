# One guard for every signature

- **Decision.** The rule for signing sits where the key is. One *guard* refuses to sign any vote for a block unless it
  is shown evidence that the node has executed that block and synced it to disk. Only executing can produce that
  evidence.
- **Main figure.** A planted bug that made a joiner vote for an uncomputed root had passed all 520 tests and 42 fault
  runs. That bug no longer compiles.
- **Status.** Current. The guard's rule [has moved](consensus-layout.md#the-signing-rule) to the crate `safety`.

Code: `crates/safety/src/guard.rs`, `crates/consensus/src/signing/`, `voting/review.rs`, `proposing/proposer.rs`.

## The problem

A validator votes for a block twice, with `notarize` and then with `finalize`. Neither vote may leave a node that has
not computed the block's root and synced the block. A certificate then means that a quorum has executed and stored it.
The consensus library (the *engine*) does not ensure that. Its wrapper for erasure-coded blocks, `Marshaled`, notarizes
on one valid shard and executes later. It also certifies a block that is proposed again without executing it.

## Options (reasoned; only the last was built)

1. **Wrap `Marshaled`**, and hold back its answers. It starts its own execution, which lasts only while the engine is
   interested. So the block would be executed twice, or our execution would have to be matched to its one.
2. **Answer the engine's calls `verify` and `certify` ourselves**, and trust that. But the engine also signs when it
   replays its journal, and for its own proposals, and we sign late votes outside it. That makes four paths, each of
   which would have to be argued again at every upgrade.
3. **Do 2, and also put the rule under all four paths, where the key is.**

## What was built

The vote key exists only inside `Guarded`, the signing scheme that the engine is given. Its `sign` asks
the `Guard`, which wants an `Executed` for that very round and commitment. The chain of evidence is in
the types, whose fields are private:

    Blocks::store -> Synced                      only after the sync has returned
    Transition::compute(Fragment, transfers)     only by executing and hashing
    Executed::new(&Synced, parent, Transition)   only if it leads from the parent's root, by this block's transfers, to this block's root

The guard also refuses a second, different `notarize` in one round, and applies [the rule for
restarts](double-signing.md). A refusal costs one vote and nothing else, since the engine carries on as if the vote had
been lost. So a mistake in the code around the guard can make a node abstain, but cannot make it sign.

The block is synced while it is executed, so the disk adds no delay unless it is the slower of the two.

## Three answers, not two

The engine takes the answer `false` to mean invalid for ever, and all honest validators must agree on it. So only
`Verdict::Invalid`, a wrong root and a broken link to the parent give `false`. Missing data, and shards that do not
decode, leave the question open while the node keeps trying. The node then follows the others' certificates, and reports
an abstention, with the last obstacle as its reason.

A timestamp over an hour ahead once left it open for ever, which let one validator [halt the chain](timestamps.md).

## A root can only come from hashing

At first the application returned a plain hash to the guard, and for its own proposal it returned only the block. An
audit then planted a bug: a joiner that lacked data voted for the root in the header. That bug made three blocks final,
and passed all 520 tests and 42 fault runs. So a verdict, and a leader's own block, now carry a `Transition`, whose
fields are private to `kestrel-ledger`.

| The evidence | Why it is not enough |
|---|---|
| A version of the store | A node that skips blocks makes a version for a root that it has not computed |
| A hash that only the trie's update can make | An update with no changes to a subtree that is only a hash returns that hash, and it can be any hash |
| **The root before, the digest of the transfers, and the root after** | Chosen. The guard compares all three with the two headers |

It costs one more hash of the block's transfers. The planted bug no longer compiles. A Byzantine validator needs
`Transition::forged`, which exists only with the feature `adversary`.

## What the guard takes on trust

The guard trusts that the application checked the signatures and the header, and that the parent's root is right. A
quorum has vouched for that root, but a node that skipped ahead to it has not computed it.
