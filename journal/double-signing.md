# Never signing twice after an empty or an old disk

Code: `crates/safety/src/fence.rs` is the rule. `crates/consensus/src/fence/`, `prober.rs` and `guard/` feed it.
[The model check](model-check.md#what-it-found) later added to the rule below, in five places.

## The problem

Two votes of one validator *conflict* if they are two different `notarize`s in one view, or a
`finalize` and a `nullify` in one view. The engine's journal prevents that across a crash. It
cannot after a wiped disk, and a restored old disk looks exactly like a good one. So **every** start
assumes that an earlier process signed votes that it knows nothing of.

That sounds like "wait a while", but three things pull the other way. The wait is most of a joiner's
time to duty. Everyone may restart at once, and then all wait for each other. And a halted chain can
move only with the vote of a validator that cannot know what it signed.

## The rule

n validators, f = floor((n - 1) / 3), quorum q = n - f. Rounds are (epoch, view), in that order.
T is the moment when this process started.

Each validator, this one included, makes a *claim* of two facts:

- `signed`: at T it had signed in no later round.
- `timed_out`: the latest round in which its engine timed out, unless it has signed in a later one
  since. It signs no `finalize` there, ever.

The **high water** M is the q-th lowest `signed` among the epoch's validators. If M lies in an
earlier epoch, it counts as view 0 of this one.

| View | May be signed |
|---|---|
| any, before the node has [caught up](finding-the-head.md), or in an epoch that was over by then | nothing |
| any, before q claims are in | nothing |
| M + 2 and above | anything |
| M + 1 | `nullify` |
| M and below | nothing, but for **the exception**: `nullify` in a view that q claims name as `timed_out` |

Once a block first proposed above M is final, all later epochs are open from their first view. A block
from before the node caught up counts only if it is of the current epoch.

## What it assumes

1. **Fewer than n - 2f validators are Byzantine or forgetful, counting this one.** That is f for
   n = 3f + 1 (1 of 4, 10 of 31), 4 of 9, and 101 of 300. A validator is *forgetful* from the loss or
   rollback of its disk until it has signed in a round as high as any that it forgot. One that
   restarts with a good disk is not forgetful, though it cannot know that, so any number may restart.
   The count is of everyone who is forgetful *at some time between T and its answer*, not at one instant.
2. **No earlier process with this key runs after T.** The data folder's lock ensures that on one
   machine. One key on two machines at once is not covered.
3. **Clocks run at nearly the same rate**: a peer's measures a span as at least 95% of what ours does.
   Their settings do not matter. A peer whose clock is slower counts as Byzantine under 1. A peer takes
   the longer of its monotonic and its wall clock's spans, so being suspended does no harm.
4. A synced write survives, or the validator counts as forgetful.
5. The engine signs in view v only when it holds a certificate for v - 1 of that epoch, or v is 1
   and the epoch before has ended; and it signs `finalize(v)` only when it holds a notarization of v.
   We read this in its source, at the pinned release. Its early "handoff" votes would break it, so our
   leader election declares itself `Dynamic`, which turns them off.
6. Claims come over the authenticated mesh, and carry a nonce drawn by the asking process.
7. **When the node takes itself to have caught up, it knows the current set**, or else assumption 1
   holds for the older set that it knows. Catching up waits 800 ms for a better answer from any peer, and
   [does not rest on wiped validators' word](blank-disks.md).

Only assumption 7 depends on message delay.

## Why it is safe

Call a validator *sound* if it is neither Byzantine nor forgetful. Two quorums share at least n - 2f
members, so by assumption 1 they share a sound one.

**Lemma. At T, no certificate existed for a round above M.** Its signers would be a quorum, and so are
the validators that claim M or less. A sound validator in both had signed above M at T, and claims
that it had not.

A sound claim is true because a signature enters the history before it is made, and is on disk
before it is sent. After a restart the history begins with the highest view that has a journal file
or a mark (`marks.rs`). The asker sends its age and the peer goes back that far from the moment of
receipt, which lands at or after T. Where the history does not reach that far back, it answers
higher.

- **M + 2 and above.** To sign there, the earlier process needed a certificate above M. None existed.
- **M + 1.** It may have signed `notarize` or `nullify`. A new `nullify` conflicts with neither. It
  conflicts only with `finalize(M + 1)`, which needed a notarization above M.
- **Later epochs.** If a block first proposed above M is final, it was not notarized at T. So its
  epoch had not ended, and nobody sound had begun a later one.
- **The exception.** Here this validator *may* contradict a forgotten `finalize(V)`. But V never
  becomes final: a quorum of `finalize`s would share a sound validator with the quorum that timed out.
  That validator had not signed one, or its engine would not have timed out. It does not later in the
  same process, where the engine has decided for `nullify`. Nor does it after a restart: it had
  entered V, so a certificate for V - 1 existed, so by the lemma its new M is at least V - 1.

The late `notarize` of [slow-votes.md](slow-votes.md) is not journaled. It is signed only for a proposal that
already has a certificate, so by the lemma every later process is fenced out of that view.

## Why it is live

This assumes that q honest validators are up and can reach each other in good time.

- Catching up needs no new block, only the word of f + 1 other validators, on their state ports.
- Claims need only the mesh and the disk: no tip, no state, and no fence of the answerer's own.
- Liars cannot hold M up. It is a q-th *lowest*, so it only falls as answers come in, and q honest ones
  bound it. That is also why claims need no proof.
- If the chain moves without this validator, it passes M + 1 within two blocks.
- If it does not, take the highest view V that an honest validator is in. That validator times out.
  It then keeps sending the certificate that let it in, through the engine if it may sign and through
  the prober if not. So the others enter V and time out too, or one of them gets a notarization of V and
  the argument moves to V + 1. Now q claims name V, everyone may `nullify` it, and so on up to M + 2.
- A cold network is the case M = 0. Its view 1 is always nullified, which takes a round trip.

## Options that we dropped (reasoned, not built, unless there is a number)

| Option | Why not |
|---|---|
| Fence = highest *certificate* that peers show + 2 | Safe and needs no trust, but a view later: signers of v hold only the certificate for v - 1. |
| Fence = the *highest* claim | One liar fences a validator for ever. |
| Wait for 2f + 1 *other* validators | Never starts with 3 of 4 up. |
| The exception on 2f + 1 *signed* `nullify`s | For n = 3f + 1 those are a quorum already, so it never applies when needed: one of four down and another restarted would halt for good. And after a restart of everyone, nobody may sign the first one. Timing out is the same promise without the signature. |
| `notarize` the leader's proposal in M + 1 | A block sooner, and wrong only if that leader equivocated. But then it is a real double vote. |
| Skip the fence when the disk looks good | An old disk looks good. |
| Ask what peers have signed *now*, not at T | Built and measured, below. Needs no assumption 3, and costs 0.6 s. |

## Measured

`tests/cluster/figures.rs`: validators in one process with empty blocks, real sockets and disks, a
block a second, a 150 ms round trip between all. The machine was shared and busy (load 30 to 140 on 32 cores).
Time from start to the first `notarize` for a block that became final:

| Case | Runs | Least | Median | Most |
|---|---|---|---|---|
| 1 blank of 16 | 20 | 1.41 s | **1.60 s** | 2.08 s |
| the same, asking about now instead of T | 20 | 1.51 s | 2.18 s | 2.90 s |
| 10 blank of 31, the slowest | 5 | 1.69 s | 1.94 s | 2.91 s |
| 3 wiped of 9, the chain halted, the slowest | 5 | 1.52 s | 1.67 s | 2.63 s |
| the same before the fixes below and in [pacing.md](pacing.md) | 5 | 2.04 s | 4.12 s | 4.94 s |
| all 9 restarted together, the slowest | 5 | 3.38 s | 4.07 s | 4.79 s |

`a_wiped_validator_does_not_time_out_a_view_that_it_voted_to_finalize` stages the conflict. With the
exception made unconditional it fails with "signed twice", and it was the only network test that did:
wiping nodes at random moments does not find this.

## What we got wrong on the way

- The engine journals only its *first* attempt at a `nullify`. If the guard refuses that one, a later
  repeat is sent without ever reaching the disk, and a restart would make this validator forgetful
  without any disk fault. So a repeat is signed only after a mark for its round is synced.
- The engine sends the certificate that opened a view only together with a `nullify`. A fenced
  validator therefore sent none, and two groups in neighbouring views could wait for each other for ever.
  Found on paper. The prober now sends it.
- After a halt the survivors' leader proposed in M + 1, where those returning can only nullify, and
  the view ran to its full 3 s timeout. A leader now passes after a view that lasted over 3.5 s. Our
  first version of that read the previous view's length a moment before it was recorded, and so passed one
  view too late.

## Attacked

Someone who wrote none of this read it against the code and the engine's source, looking for schedules.
That was on paper, before [a model was checked](model-check.md). Findings 1, 2, 3 and 5 have tests that fail without their fix:
the first on a whole network, where it did fork the chain, and the others on the rule and the guard alone.

**What did not hold:**

1. **Wiped founders began the chain again.** Four founders grow to eight, and three of them are wiped,
   which assumption 1 allows. Each now knows only genesis, where those three are a quorum. If they meet
   before a newer tip arrives, they agree on M = 0, sign in epoch 0 again, and make a second block 1 final.
   The argument said "the epoch's validators" and never asked which epoch. The same claims, with one old
   block, could also open *every* later epoch without a fence. Now nothing opens until the node has caught
   up, and older sets have no say (`wiped_founders_do_not_begin_the_chain_again`). At first a block with a recent
   timestamp counted as having caught up, which [forked the chain again](current-without-a-clock.md). Now only a poll does. The table above is from before this change.
2. **A timeout outlived its validator's forgetfulness.** P signs `finalize(V)`, is put back to a disk from
   just before V, times out there, catches up and votes. It is now sound, and still claimed V. After two of
   four have done that, one after the other, the third finds V dead and nullifies a view that is final.
   A timeout is now withdrawn by any signature in a later round.
3. **A fence for ever.** P alone holds the nullification of V, tells the restarted A that it has timed out in
   V + 1, and is wiped. It comes back in V. A kept P's *highest* timeout, so with no validator to spare it
   never counted q for V, and the chain stayed halted. The newest answer now counts.
4. **"Fewer than n - 2f at a time" was too generous.** A is wiped and cut off. Others are wiped one by one, and
   each recovers. Asked later about A's T, they all say that they had signed nothing. Only the assumption
   was changed: it counts over that whole span.
5. The guard told two `notarize`s apart by their block alone, but an epoch's last block can be proposed
   again on either of two parent views. We found no path that asks for both. It now compares the parent too.

**What held:**

- Assumption 5. With a `Dynamic` election a view has no leader, and so no proposal, before a certificate
  for the view before. The engine decides for `nullify` or `finalize` before it asks for the signature, so a
  refusal cannot change its mind.
- Late votes, everyone restarting, the restart after a clock step (a new T, nonce and guard), clock steps at
  the answerer (they only raise its claim), replayed answers, and lies in either direction.
- A block's first round cannot be forged to open later epochs: the commitment binds it.
- A second block in one round is really written, not taken for a duplicate. The engine does report a
  write as done without making it for a round that it has pruned, but that round is already decided.
- The node's `Valid`. The header and the signatures are checked on every call, outside the memo. The
  memo's key is the digest, which covers the body and the parent, and the pool vouches only for a transfer
  that is equal down to its signature.
- The product's cases: 100 wiped of 300 leave room for one liar, and 3 of 9 for one.

## Limits

- Beyond assumption 1 there is little protection. Three validators of four with old disks believe each other, also
  if they are founders and the set has grown since. Three wiped ones [do not](blank-disks.md).
- After a halt of under 3.5 s the leader of M + 1 does not pass, and that view runs to its timeout. In one
  run of `scenarios/faults/founders.toml` on a busy machine, that was 3 of the 4.1 s to the first vote.
- The exception can make an honest validator look faulty to a peer that got its forgotten `finalize`.
  That peer disconnects it, for 10 s.
- Losing single files, rather than the whole folder or rolling it back, counts as being forgetful. So does
  setting damaged files aside (`damage.rs`), although `signed` stays true then.
