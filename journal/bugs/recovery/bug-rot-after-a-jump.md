# Rot in the log of a partly held state left accounts unavailable

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node that had jumped, had executed some blocks, and had then lost a part of its log could not [work its state out from the
blocks](bug-missed-changes.md), although its disk had all that this takes. It now can as a rule. The disk that had stayed at 25% of
the state for 13 minutes becomes whole in one attempt of under 20 s. [Some cases remain](#what-remains).

**Who found it.** A tester, with one follower whose log rotted before and after a jump, while no other node had any state.
With 50,000 accounts, four such networks held 25% to 94% after 13 to 18 minutes. No answer was wrong.

**The cause.** We compared each stored account of that disk with the guesses of `state/mend/layers.rs`, and found two causes.

- A cell that is written anew after a gap has the changes that the gap has lost. The search knew that only of complete
  cells. In a partly held state most cells have holes, so it applied their lost changes a second time.
- A damaged cell keeps its leaves, but not its own holes. So no hash told the accounts from before the jump from those that
  were fetched since, and a guess gave them all one age.

**The fix.**

- A cell with holes counts as written anew too, if it passes its check. That holds only for the accounts outside its holes.
- The small holes show which blocks were skipped. One more guess takes those for lost, beside the noted gaps. A block is
  executed only with all its accounts, so each account lacks just what came after its last change that was neither skipped nor lost.

As before, nothing is stored that the hole's hash does not bear out. With a small allowance that disk reached 19% without
the fix, 55% and 21% with one half of it, and 94% with both. Two accounts were left, which a lost block had fetched without
changing them. The search for exceptions finds those with the allowance that a standstill of 20 s gives. Three new disks
with the same schedule became whole in one attempt too. We ran the search on those disks directly, without a network.
Four real nodes that began with the tester's disk were all whole after 57 s, on a debug build with a `repair_patience_s` of 20.
All 1,900 answers that we checked agreed with a ledger kept from the blocks.

Our first form of the second half took a block for skipped as soon as one hole had lacked a change of it. That failed if an
account's making was lost, since its later changes are then lost too. Those no longer count.

**The cost.** Each cell with holes that has a lost change is read and hashed once more. If a jump came before a gap, each pair
of heights has one more guess, where it had up to five. No format changes.

**The test** is `rot_before_and_after_a_jump_is_worked_out`, which needs both halves. Two planted bugs undo the halves.

## A kept state that needs a longer search

**How it showed.** It was found by reading. The holes of a [kept state](bug-kept-state-left-unused.md) are worked out in memory, so
each attempt begins anew, and each had 30 s. A search that needed longer never ended.

**The fix.** An attempt gets a sixteenth of the time that the repair has stood still, if that is more. So nothing changes in the first eight minutes.

**The cost.** Later attempts in vain take longer, and a rewind that would delete a kept state waits for them.

**The test** is `a_kept_state_gets_a_longer_search_once_the_repair_has_stood_still_for_long`.

## What remains

Each of these loses a range only if it holds for every node, and pooling fails too.

- A block can be taken for skipped although it was executed, and the new guess is then wrong for all its accounts. One of five
  test stores did that with a block between two gaps, and twenty times the allowance did not help. We have not found out why
  one of its holes seemed to lack a change of that block. We tried to count a stretch of blocks only if more than three of its changes
  were lacked. The store still failed, so we left that out. `a_block_between_two_gaps_is_not_taken_for_skipped` is expected to fail.
- The new guess names at most eight stretches of skipped blocks, and it learns them from the holes that it has worked out.
  So it can fail if the node had jumped more often than that before the rot, or if too few small holes show a jump. We have not
  tried to lift that limit. `rot_after_many_jumps_is_worked_out`, with ten jumps, is expected to fail.
