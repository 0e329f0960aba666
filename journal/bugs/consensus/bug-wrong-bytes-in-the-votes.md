# Wrong bytes in a journal cost a validator its votes, and two forked the chain

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

One flipped bit made a validator forget votes that it had sent. It now keeps each view's votes in two files, and mends one
from the other. If it loses both, it says that its disk is blank, so the chain waits where it used to fork.

**How it showed.** In a forced case on ext4, one validator of four was down, and only one learnt that a block was final. One
bit was then flipped in the newest two files of votes on each of the other two. They logged no error, nullified the view
that they had finalized, and made another block of that height. A wrong bit in a file's header, or a folder of votes that
could not be listed, cost all the votes instead.

**Who found it.** The developer who fixed [the case of damaged blocks](bug-damaged-blocks-cost-the-votes.md) left the header
and the folder open. The silent case came from reading the engine's source for this fix.

**The cause.** A vote was kept once. The engine takes a wrong checksum for a write that a power cut has torn, and drops the
rest of that file. And a validator that had set its votes aside still counted among the f + 1 that
[the fence](../../consensus/double-signing.md) needs to remember theirs, before it lets anyone nullify a view that may be final.

| Option | Assessment |
|---|---|
| Give up only the damaged file | The newest view's file is the one that matters |
| Sign nothing in a view whose file is damaged | One file cannot show whether its end is torn or damaged. A power cut on all validators would halt the chain |
| **Keep a copy, and say so if both are lost** | Chosen. The copy also has the certificates with which the chain goes on |

**The fix.**

- Every write and sync of a journal also goes to a copy in another folder, side by side (`consensus/copies.rs`). A vote
  leaves only when both are done, so either file has every vote that was sent.
- Each start compares the two files of each view, and writes the one with fewer valid bytes again (`damage/mend.rs`).
  A folder that cannot be listed is renamed, and filled again in the same way.
- If one file has damage that no crash leaves, and the other is not whole, votes may be lost. Unless the tip is at or above that
  view, the validator first marks its disk as blank. Any f + 1 validators that are not blank include a signer of every
  finalization, so no number of blank ones can nullify a final view.
- A copy gets an empty page when it is made. So a device that runs out of room does not leave both files unreadable, which
  could make all validators blank at once.

**The same case afterwards,** on ext4 over a device that can fail reads, with one run of each:

| Damage to the newest two views, on two validators of four | Outcome |
|---|---|
| A flipped bit, junk or a bad sector in the engine's files, or a folder that cannot be listed | The chain went on with the same block |
| Junk or a bad sector in both files | The chain waited for the fourth validator, and went on with the same block |

**The cost.** A validator makes twice the syncs for its votes, but none more in a row. The copies take 4 kB a view, and an earlier
build ignores them. The node now knows the format of the engine's pages, which the tests of `mend.rs` check against the engine. If fewer
than f + 1 validators are left that are not blank, the chain [waits for an operator](../../../docs/disasters.md#restart-a-halted-chain).

**What a tester of this fix found.** It did not hold [at a new set's first block](bug-damaged-votes-in-a-new-set.md), for [some
pairs of files](bug-wrong-file-of-votes-believed.md) or for [a bad inode](bug-bad-inode-in-the-votes.md). Those are fixed too.

**What no copy can show.** If both files of a view are cut short, zeroed after the header, or damaged only in their last write, they look just as
after a power cut, after which validators must go on. That counts as an old disk, of which the promises allow only a few at a time.

**The tests.** In `crates/consensus`, `a_flipped_bit_in_the_newest_votes_of_all_validators_makes_none_contradict_itself` and
those of `damage/mend`. In `crates/cli`, `a_flipped_bit_in_one_views_votes_costs_no_other_views` and
`a_folder_of_votes_that_cannot_be_listed_costs_no_vote`.
