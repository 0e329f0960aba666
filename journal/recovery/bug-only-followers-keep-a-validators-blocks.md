# A validator cannot be wiped if only followers share its old blocks

**`safe-to-wipe` then never passes. This stays open, since each way to count followers could lose the last copy.**

**How it showed.** A review of the code found it. P149 demands it: a validator counts only validators.

**Options.** None was built.

| Option | Why not |
|---|---|
| Count followers that [send every block](positive-evidence.md#the-rule) | A stranger's followers can fetch each block from the validator itself as they are asked for it |
| Serve no old blocks during the wait | A stranger can fetch them before, and delete them after. Unlike lying validators, such followers have no bound |
| Count the followers in `peers` | That list names whom to dial, and may have a stranger's address |

**The way out** is to remove `history_blocks` from two other validators until the replacement has ended.

**Test.** `a_validator_whose_old_blocks_three_followers_keep_can_be_wiped` is an expected failure.
