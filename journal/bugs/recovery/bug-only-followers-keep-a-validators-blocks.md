# A validator could not be wiped if only followers shared its old blocks

**`safe-to-wipe` then never passed.** It now counts the followers that the operator names under `keepers`, once they have read their disks and sent every block.

**How it showed.** A review of the code found it.

**Cause.** A validator counted only validators, since anyone can run followers. Nothing told it whose they were.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Count followers that [send every block](../../recovery/positive-evidence.md#the-rule) | A stranger's followers can fetch each block from the validator itself as they are asked for it |
| Serve no old blocks during the wait | A stranger can fetch them before, and delete them after. Unlike lying validators, such followers have no bound |
| Count the followers in `peers` | That list names whom to dial, and may have a stranger's address |
| **A setting that names them** | It is the one fact that the node lacks |

**Cost.** The setting takes a restart. Without it the gate stays shut, as it must: to the node, such followers look just like [a stranger's](bug-liars-delete-what-they-showed.md).

**Test.** `a_validator_can_be_wiped_once_it_is_told_which_followers_keep_its_old_blocks` replaces the expected failure, which named no keepers.
