# A set's last block was archived before its handover

**A few seconds of failed syncs at a change of the set, and then a restart, halted the chain for good with no disk lost.** Every write to
the archive now saves the handovers first.

**How it showed.** A tester failed the syncs of the file of handovers for 4 s on the old set's validators, and restarted them. Each started
with no tip and marked its disk as blank, although it had every block. The chain halted in three of three runs.

**The cause.** A block is of no use after a restart without the handovers, so the usual write saves those first. The task that
[settles the voted blocks](../consensus/bug-voted-blocks-deleted.md) wrote to the archive by itself, and left that step out. The next start found a newest block whose
handover was missing, and did not take it as the tip.

**The fix.** That task saves the handovers too before it writes, and keeps the voted block if it cannot. No other code writes blocks. A disk that
already has such a block [regains its tip](../consensus/bug-blank-after-lost-handovers.md) with no peer, since the block is the handover.

**The cost.** None.

**The tests** are `a_sets_last_block_is_not_archived_while_its_handover_cannot_be_saved`, which failed without the fix, and
`a_sets_last_block_stands_in_for_its_handover_with_no_peer`, in `crates/chain`.
