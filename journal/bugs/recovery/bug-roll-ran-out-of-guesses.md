# A roll ran out of guesses at the height of the upgrade

**With over about 28 blocks of `385e602` above a piece, a chain with an account fee could not be rolled, even if none of them had paid an empty account.**
A roll now learns from the pieces which blocks are that build's, and each further roll goes on guessing where the last one stopped.

**How it showed.** [An attack on the simulation](../../runs/attacking-the-faster-node.md) found it, and it was filed under [the case that has no cure](../../recovery/deriving-account-fees.md#why-no-roll-can-do-better). A review of the journal saw that the proof does not cover it.

**Cause.** Since the upgrade, a block's height says whether it paid empty accounts or made new ones. Nothing says where that begins. A roll tried four heights, and then doubted every block, which left too much to guess.

**Fix.** If an older copy shows that a block broke the rule, the earlier build made it and all below it. That usually leaves a few heights. If they are more than four, the next roll tries the next four, and a restore rolls until none is left.
Trying all heights in one roll lost on reasoning: where they cannot help, older pieces would be asked, and the loss reported, only after hundreds of sweeps.

**Cost.** None where a roll succeeded before. A restore that cannot succeed takes longer to say so.

**What stays.** Old blocks that paid more than a few empty accounts still need a copy of those from before. The state of genesis is one, without any of the blocks between,
and [the manual](../../../docs/disasters.md#bring-back-a-lost-state) now says how to make it from the file of accounts.

**Tests.** `a_roll_passes_any_number_of_an_earlier_builds_blocks_that_paid_no_empty_account` had not ended after 40 s without the fix, and takes under 1 s with it.
`each_roll_goes_on_guessing_where_an_earlier_builds_blocks_end` had not ended after 90 s without its part. Its first form lost one busy account only, and passed without that part, presumably because one sender's fees are easy to guess.
`the_state_of_genesis_settles_an_earlier_builds_blocks_without_the_blocks_between` passed before too.
