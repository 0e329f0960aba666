# Validators with damaged votes skipped a new set's first block

> **Replaced.** See [newcomers](../../consensus/newcomers.md).

A validator that had [lost both copies of some votes](bug-wrong-bytes-in-the-votes.md) marked its disk as blank. In a set that had
made no block, that mark had no effect. Such a validator now asks of every set what the others ask only of one that has made a block.

**How it showed.** One validator of four was replaced. At the new set's first block the newcomer was down, and only one validator
learnt that the block was final. A bit was flipped in both files of that view on the other two. They said that they were blank, and
with the newcomer made another block of that height. A confirmed payment was gone.

**Who found it.** A tester of the copies of votes.

**The cause.** [The fence](../../consensus/double-signing.md) needs f + 1 claims that are not blank, but not in a new set, whose members may all be
blank by right. It could not tell a newcomer from a validator that had voted in that set and lost the votes.

| Option | Assessment |
|---|---|
| Be strict once any claim is blank and names a view of this epoch | One liar could keep a set of newcomers from starting |
| Be strict if this disk is blank and has a file of this epoch | So has every newcomer that crashes just after its first vote |
| **Record the damage, and be strict only where it was found** | Chosen. No message changes |

**The fix.** The start that gives up a vote makes a second mark, `damaged`. So does one that sets the whole folder of consensus aside.
A process that starts with both marks takes no set for new (`Fence::found_damage`). That is enough, since a certificate that skips a
final view needs the `nullify` of an honest validator that finalized it. That one either remembers its vote, or waits for f + 1 that
are not blank. Those include a signer of the finalization.

**The cost.** There is one more small file in `marks`, which earlier builds ignore. In a new set, a validator with damaged votes
abstains until f + 1 others have voted with the disks that they have. Newcomers can do that without its vote, but not always, as is said below.
But if the set has passed some views without them, and now needs the damaged one, it waits for an absent member, as any older set does.
In the case above the block is now kept. But three of the four are blank there, with the newcomer, so the chain makes no further block
until [an operator restarts it](../../../docs/disasters.md#restart-a-halted-chain).

**What it does not cover.** A disk that was wiped knows of no damage, and [looks like a newcomer's](../../consensus/blank-disks.md#what-cannot-be-closed).

**The tests.** [The model](../../consensus/model-check.md) has such disks now. In `validators_with_damaged_votes_skipped_the_first_block_of_a_new_set`
it finds the fork under the old rule and none under the new, with two of four damaged. The fence's own tests have the case, and the
start of a set that is all blank.

**What is open.** A tester who attacked this fix found that a new set does not start if it needs a validator whose votes of its first
view were damaged. That validator's claim keeps the newcomers blank, and it waits for two that are not. With one damaged and one down,
the chain waited until the absent one returned, where `015288e` went on. We keep the fix, since the old bug was a fork.
`it_starts_also_if_that_one_had_timed_the_first_view_out` is expected to fail.

**What we tried, and why no cure is safe.** We let a newcomer stop being blank as soon as it signs a `nullify` at its high water. That
made the test pass, and we left it out. Call the damaged validator D, the absent one X, and the other two A and B. Two histories lead there:

1. D timed the first view out. A and B are newcomers, and have signed nothing.
2. D, A and X made the first view final, and only X learnt of it. Then A's disk was wiped. B is a newcomer.

D, A and B have the same disks and hear the same messages in both. The set cannot go on without D's `nullify` in that view, and in the second
history that vote contradicts D's own and forks the chain. So any rule that starts the set in the first history forks it in the second.
The second has two faulty disks of four, which is more than the promises allow, but today it ends in a wait, and we prefer that.
