# The margin counted validators that could sign only timeouts

**While no block was proposed, a validator passed for signing however many views went by.** It now stops counting once it has timed out eight views more than the set has members, with no valid proposal.

**How it showed.** A review of the code found it, and [we had called it unfixable](bug-margin-could-be-wrong.md). We showed it with five validators whose disks refused the mark of their set's last block. The chain stood still, and the margin did not fall.

**Cause.** Only blocks and proposals that went by counted against a validator. But its own turn to lead is evidence too.

**Fix.** It counts its timeouts since it last found a proposal valid. A halt for lack of a quorum stays in one view, so those that wait in it still count.

**What is left.** In that one view nothing shows whether a validator could vote for a block. The margin is negative then anyway. In a large set, the rests of a long halt make the count slow.

**Test.** `validators_that_can_sign_only_timeouts_are_left_out_of_the_margin` fails without the fix.
