# Voters deleted the only copies of a final block

- **Decision.** A validator syncs every block to `data/chain/voted/` before it votes. The file stays until the archive
  has that height, and the node archives the block from there whether or not it is complete or still a validator.
- **Main figure.** It took no liar to lose a block: two power cuts, a change of the set and one lost disk were enough.
- **Status.** Fixed.

**How it showed.** Two voters lose power before a set's last blocks reach their archives. The next set goes on without
them, and the third voter loses its disk. The audit of `59d6e77` saw the two return, leap to the new tip and delete
their copies. Block 36 was lost, and with it new nodes could fetch no older block. With a liar it saw 19 blocks lost.

**Cause.** Until a block was archived, its only copy was in the files of consensus, which are made to be thrown away.
Before a leap the node saved only an unbroken run of blocks below the tip.

A first fix copied the other blocks out just before a leap. The audit broke it twice. [An incomplete
voter](bug-stranded-vote.md) never served its copies, and [a retired one](bug-retired-voters.md) never opened them. By
our reading it also missed the second block of a leader that sent two, and files that were set aside as damaged.

**Fix.** The node's own copy is made before the vote, beside that of consensus and while the block is executed
(`chain/voted.rs`). So nothing that consensus does later can lose it. Every 3 s, `chain/settle.rs` does three things:

- It fetches the history down to the lowest voted block. A voted block is archived if the block above names its hash.
- It makes a voted block the tip, if its header is known to be final and nobody has sent the block.
- It deletes the voted blocks of each height that the archive has synced, or that `history_blocks` has passed.

**Cost.** Each block is written once more: about 2 MB a second at 15,000 transfers. A vote waits for two more syncs,
which run side by side with the others. At 3,000 a second that was [within the
noise](../../runs/benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit). We have not measured it at full load. The folder holds a few blocks, and in a
halt those of every view. A full disk under `data/chain` now stops a validator's votes at once. No message changes.

**What it needs.** The blocks between the voted one and the tip must still be had from somebody, since only they show
that it is final.

**Tests.** `crates/chain/tests/chain/voted.rs` has one test for each of the three steps. Every test of
`crates/consensus/tests/cluster` fails if a validator votes for a block that it has not kept. In the scenario
`voters-away` the voters return with the files of consensus stuck, so that consensus cannot happen to deliver the blocks
first. Each of these failed with its part of the fix taken out.

**Later.** A review suspected a loss because `save_skipped` looks only 64 heights down. There is none. That window moves down with each block, and the chain archives
from `voted/` at any depth without consensus. `a_long_run_of_voted_blocks_is_archived_after_a_restart_however_far_below_the_tip` passed unchanged.
