# Never signing twice after an empty or an old disk

- **Decision.** Every start of a validator assumes that an earlier process cast votes of which the disk knows nothing.
  The validator asks a quorum what each had signed at the moment of its start, and votes freely only from two views
  above that. We call this limit the *fence*.
- **Main figure.** A validator with an empty disk cast its first vote after a median of 1.60 s, among 16 validators
  150 ms apart. With 3 of 9 wiped and the chain halted, the slowest took 1.67 s at the median.
- **Status.** Current. [A model check](model-check.md#what-it-found) later added to the rule in five places.

Code: `crates/safety/src/fence.rs` is the rule. `guard.rs` beside it applies it, and `crates/consensus/src/signing/`
feeds both.

## The problem

Consensus is the Simplex protocol, run by a library that we call the *engine*. A *view* is one leader's turn. In it a
validator can sign `notarize` (a vote for the proposal), `finalize` (a vote to make a notarized block final) or
`nullify` (a vote to skip the view after a timeout). A quorum of equal votes is a *certificate*.

Two votes of one validator *conflict* if they are two different `notarize`s in one view, or a `finalize` and a `nullify`
in one view. The engine's journal prevents that across a crash. It cannot do so after a disk is wiped, and a disk that
was restored from an old copy looks exactly like a good one. So **every** start must assume that an earlier process
signed votes that it knows nothing of.

Simply waiting for a while does not work, for three reasons. The wait would be most of a joiner's time to its first
vote. All validators may restart at once, and would then wait for each other. And a halted chain may need the vote of a
validator that cannot know what it signed.

## The rule

There are n validators, of which f = floor((n - 1) / 3) may be faulty, and a quorum is q = n - f. A *round* is a pair
(epoch, view), and rounds are ordered by epoch first. T is the moment when this process started.

Each validator, this one included, makes a *claim* of two facts:

- `signed`: at T it had signed in no later round.
- `timed_out`: the latest round in which its engine timed out, unless it has signed in a later one
  since. It signs no `finalize` there, ever.

The **high-water mark** M is the q-th lowest `signed` among the epoch's validators. If M lies in an earlier epoch, it
counts as view 0 of this one.

| View | May be signed |
|---|---|
| any, before the node has [caught up](../chain/finding-the-head.md), or in an epoch that was over by then | nothing |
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
   machine. One key on two machines at once has [a rule of its own](one-key-twice.md).
3. **Clocks run at nearly the same rate**: a peer's measures a span as at least 95% of what ours does.
   Their settings do not matter. A peer whose clock is slower counts as Byzantine under 1. A peer takes
   the longer of its monotonic and its wall clock's spans, so being suspended does no harm.
4. A synced write survives, or the validator counts as forgetful.
5. The engine signs in view v only when it holds a certificate for v - 1 of that epoch, or v is 1
   and the epoch before has ended; and it signs `finalize(v)` only when it holds a notarization of v.
   We read this in its source, at the pinned release. Its early "handoff" votes would break it, so our
   leader election declares itself `Dynamic`, which turns them off.
6. Claims come over the validators' authenticated connections, and carry a nonce drawn by the asking process.
7. **When the node takes itself to have caught up, it knows the current set**, or else assumption 1 holds for the older
   set that it knows. Catching up waits 800 ms for a better answer from any peer, and [does not trust wiped validators'
   reports](blank-disks.md).

Only assumption 7 depends on how long messages take.

## Why it is safe

Call a validator *sound* if it is neither Byzantine nor forgetful. Two quorums share at least n - 2f
members, so by assumption 1 they share a sound one.

**Lemma. At T, no certificate existed for a round above M.** Its signers would be a quorum, and so are
the validators that claim M or less. A sound validator in both had signed above M at T, and claims
that it had not.

A sound validator's claim is true, because it records each signature in its history before making it, and has it on disk
before sending it. After a restart, that history begins with the highest view that has a journal file or a marker file
(`marks.rs`). The asking node sends the age of its process. The peer goes back that far from the moment when it receives
the question, which gives a time at or after T. If its history does not reach that far back, it answers with a higher
round. So each row of the table is safe:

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

A [slow validator](slow-votes.md) sends a late `notarize` that is not in the engine's journal. That vote is signed only
for a proposal that already has a certificate, so by the lemma every later process is fenced out of that view.

## Why it is live

This assumes that q honest validators are up and can reach each other in good time.

- Catching up needs no new block. It needs only signed statements from other validators on their state ports: f + 1 when
  this was written, and [now a quorum](../chain/quorum-polls.md).
- To answer with a claim, a validator needs only its connections and its disk. It needs no final block and no state, and
  its own fence need not be open.
- Liars cannot keep M high. It is the q-th *lowest* claim, so it only falls as answers come in, and q honest answers
  bound it. That is also why claims need no proof.
- If the chain moves without this validator, it passes M + 1 within two blocks.
- If the chain does not move, take the highest view V that an honest validator is in. That validator times out. It then
  keeps sending the certificate with which it entered V: through the engine if it may sign, and otherwise through the
  *prober*, the task that asks for claims. So the others enter V and time out too, or one of them gets a notarization of
  V and the argument moves to V + 1. Now q claims name V, everyone may `nullify` it, and so on up to M + 2.
- A new network is the case M = 0. Its view 1 is always nullified, which takes a round trip.

## Options that we dropped

We only reasoned about these, unless a row gives a measurement.

| Option | Why not |
|---|---|
| Fence = highest *certificate* that peers show + 2 | Safe and needs no trust, but a view later: signers of v hold only the certificate for v - 1. |
| Fence = the *highest* claim | One liar fences a validator for ever. |
| Wait for 2f + 1 *other* validators | Never starts with 3 of 4 up. |
| The exception on 2f + 1 *signed* `nullify`s | For n = 3f + 1 those are a quorum already, so it never applies when needed: one of four down and another restarted would halt for ever. And after a restart of everyone, nobody may sign the first one. Timing out is the same promise without the signature. |
| `notarize` the leader's proposal in M + 1 | A block sooner, and wrong only if that leader equivocated. But then it is a real double vote. |
| Skip the fence when the disk looks good | An old disk looks good. |
| Ask what peers have signed *now*, not at T | Built and measured, below. Needs no assumption 3, and costs 0.6 s. |

## Measured

The test is in `tests/cluster/figures.rs`. Its validators run in one process with real sockets and disks, an empty block
each second, and a round trip of 150 ms between all. The machine was shared and busy (load average 30 to 140 on 32
cores). The table has the time from the start to the first `notarize` for a block that became final.

| Case | Runs | Least | Median | Most |
|---|---|---|---|---|
| 1 blank of 16 | 20 | 1.41 s | **1.60 s** | 2.08 s |
| the same, asking about now instead of T | 20 | 1.51 s | 2.18 s | 2.90 s |
| 10 blank of 31, the slowest | 5 | 1.69 s | 1.94 s | 2.91 s |
| 3 wiped of 9, the chain halted, the slowest | 5 | 1.52 s | 1.67 s | 2.63 s |
| the same before the fixes below and in [pacing.md](pacing.md) | 5 | 2.04 s | 4.12 s | 4.94 s |
| all 9 restarted together, the slowest | 5 | 3.38 s | 4.07 s | 4.79 s |

The test `a_wiped_validator_does_not_time_out_a_view_that_it_voted_to_finalize` stages the conflict. If the exception is
made unconditional, it fails with "signed twice". It was the only network test that did, so wiping nodes at random
moments does not find this bug.

## What we got wrong on the way

- The engine journals only its *first* attempt at a `nullify`. If the signing guard refuses that attempt, a later repeat
  is sent without ever reaching the disk. A restart would then make this validator forgetful, though its disk had no
  fault. So a repeat is now signed only after a marker file for its round is synced.
- The engine sends the certificate that opened a view only together with a `nullify`. A fenced validator therefore sent
  none, and two groups in neighbouring views could wait for each other for ever. We found this by reasoning. The prober
  now sends that certificate.
- After a halt, a leader that had stayed up proposed in view M + 1, where the returning validators can only nullify.
  That view ran to its full timeout of 3 s. A leader now gives up its turn after a view that lasted over 3.5 s. Our
  first version read the previous view's length a moment before it was recorded, and so gave up one view too late.

## Attacked

A reviewer who wrote none of this read it against the code and the engine's source, looking for orders of events that
break it. That was on paper, before [a model was checked](model-check.md). Findings 1, 2, 3 and 5 have tests that fail
without their fix. The first runs on a whole network, where the bug did fork the chain. The others test only the rule
and the guard.

**What did not hold:**

1. **Wiped founders began the chain again.** Four founders grow to eight validators, and three founders are wiped, which
   assumption 1 allows. Each of the three now knows only genesis, where those three are a quorum. If they meet before a
   newer block reaches them, they agree on M = 0, sign in epoch 0 again, and make a second block 1 final. Our argument
   said "the epoch's validators", and never asked which epoch. The same claims, with one old block, could also open
   *every* later epoch without a fence. Now nothing opens until the node has caught up, and older sets have no say
   (`wiped_founders_do_not_begin_the_chain_again`). At first a block with a recent timestamp counted as having caught
   up, which [forked the chain again](../chain/current-without-a-clock.md). Now only fresh signatures from other validators
   count. The table above is from before this change.
2. **A validator still claimed a timeout from when it was forgetful.** P signs `finalize(V)`, and is restored to a disk
   from just before V. It times out in V, catches up and votes. It is now sound, but it still claimed to have timed out
   in V. After two validators of four have done that, one after the other, a third concludes that V can never be final,
   and nullifies a view that is. Any signature in a later round now withdraws a timeout.
3. **A fence could stay shut for ever.** P alone holds the nullification of V. It tells the restarted validator A that
   it has timed out in V + 1, is wiped, and comes back in V. A kept P's *highest* timeout. With no validator to spare,
   it never counted q timeouts for V, and the chain stayed halted. The newest answer now counts.
4. **"Fewer than n - 2f at a time" was too generous.** A is wiped and cut off. Others are wiped one by one, and each
   recovers. When they are later asked about the moment of A's start, all say that they had signed nothing. We changed
   only the assumption, which now counts over that whole span of time.
5. **The guard told two `notarize`s apart by their block alone.** But an epoch's last block can be proposed again on
   either of two parent views. We found no path on which the engine asks for both. The guard now compares the parent
   too.

**What held:**

- Assumption 5. With a `Dynamic` election a view has no leader, and so no proposal, before a certificate
  for the view before. The engine decides for `nullify` or `finalize` before it asks for the signature, so a
  refusal cannot change its mind.
- Late votes, everyone restarting, the restart after a clock step (a new T, nonce and guard), clock steps at
  the answerer (they only raise its claim), replayed answers, and lies in either direction.
- A block's first round cannot be forged to open later epochs: the commitment binds it.
- A second block in one round is really written, not taken for a duplicate. The engine does report a
  write as done without making it for a round that it has pruned, but that round is already decided.
- The node's verdict `Valid`. The header and the signatures are checked on every call, outside the cache of results.
  That cache is keyed by the block's digest, which covers the body and the parent. The mempool vouches only for a
  transfer that is equal in every byte, the signature included.
- The cases that Kestrel is designed for. With 100 of 300 wiped there is room for one liar, and so there is with 3 of 9.

## Limits

- Beyond assumption 1 there is little protection. Three validators of four with old disks believe each other, even if
  they are founders and the set has grown since. Three wiped ones [do not](blank-disks.md).
- After a halt of under 3.5 s, the leader of M + 1 does not give up its turn, and that view runs to its timeout. In one
  run of `scenarios/faults/founders.toml` on a busy machine, that took 3 s of the 4.1 s to the first vote.
- The exception can make an honest validator look faulty to a peer that received its forgotten `finalize`. That peer
  disconnects it for 10 s.
- Losing single files counts as being forgetful, just as losing or rolling back the whole folder does. So does damage
  to [both copies of a view's votes](../bugs/consensus/bug-wrong-bytes-in-the-votes.md), although `signed` stays true in that case.
  A validator that finds such damage [takes no set for new](../bugs/consensus/bug-damaged-votes-in-a-new-set.md).
