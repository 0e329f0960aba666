# A hidden final block made old answers pass for current ones

- **Decision.** A validator vouches for its tip only if no block above it can be final on its own vote, whether this
  process cast that vote or an earlier one. Otherwise its attestations make nobody current, and nodes refuse.
- **Main figure.** In `hidden-finality` the old build gave 540 answers that were over 5.5 s old. It now gives none.
- **Status.** Fixed.

**How it showed.** One validator of four is down, and a liar keeps its `finalize` votes from the other two. Only the
liar can then make a certificate. The audit of `59d6e77` saw the two honest validators answer as current from a height
that had been overtaken for 27 s. The checker said that every promise was kept: it dated a block by the first honest
node that called it final, and it had an excuse for blocks of which at most f honest validators knew.

**Cause.** A validator that had sent a `finalize` above its tip still attested that the chain ends at that tip. Only
the last block of a set was guarded against this.

**Fix.** A final block has f + 1 honest voters, and every quorum of attestations includes one of them. So it is enough
that voters do not attest below their votes. [A validator is now undecided](../../../docs/network.md#being-current) from 1 s
after its `finalize` until its tip has that height. The vote is recorded before it is sent, and its age is computed at
each attestation, so a pause changes nothing.

A mark on disk would not cover a crash before the mark, nor an old or empty disk. So every validator starts undecided,
and stays so until its tip has reached [the fence's high water](../../consensus/double-signing.md), which the other validators tell it.
Two things that waited until the node was current now wait only until it may vote, or a new chain could have stalled:
a blank node takes the root of genesis then, and it stops calling itself blank then.

A review found two more such waits. A validator that had caught up [woke a resting chain](../consensus/bug-long-halt-exhausts-files.md)
only once its tip was at the high water, and so never while the chain was halted. The test
`views_come_to_rest_and_go_on_when_a_validator_catches_up_long_after_it_connected` waited in vain until the wake came
first. And by our reading, an incomplete node that had crashed waited 1.5 s to be current before each six blocks that it
executed again. It now waits only until it may vote. That is only a delay, and no test measures it.

The checker now dates a block by a quorum of signed `finalize` votes, a liar's among them, and the excuse is gone. The
model check has the new rule, and no longer allows a node to be current behind any final block. Its 14
searches found no violation, in 50 million states.

**Cost.** Availability only. No format or message changes, and nothing more is written to disk.

- Nodes refuse while over f validators are down or undecided. That is so when finality lags by about 3 s or more, and on
  a halted chain whose last block got some `finalize` votes. `stale=true` is still answered.
- After a restart of over f validators, answers usually wait for the next block.
- In a set of over 32, most validators then also wait 3.5 s before they may vote, and ask every member directly. We
  have not measured that with 300.

**Tests.** The scenario `hidden-finality`; `a_block_that_may_be_final_on_one_vote_makes_nobody_current_until_it_is_known`
and the three tests after it in `crates/chain/tests/chain/head.rs`; and, in the model,
`voters_that_attested_to_their_tips_hid_a_final_block`, which takes out each half of the rule.
