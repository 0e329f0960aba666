# Five of nine new planted bugs passed the tests

- **Decision.** Six tests were added or sharpened, one for each path on which a planted bug went unseen.
- **Main figure.** The audit of `59d6e77` planted nine bugs without reading the tests. Five passed every test that it
  tried, and a sixth was caught by luck. All 151 bugs of [`mutants/`](../../../mutants) were caught.
- **Status.** All six have a guard, and the nine are in `mutants/`. The reasons are as the audit reports them.

## How it showed, and why

The six were built into one node, which passed 74 of the command's 75 tests and the 16 short scenarios that were run.

| The planted bug | Why it passed | The guard |
|---|---|---|
| Blocks that a crash lost are executed again without their fees | No test of that path had fees | `blocks_that_a_crash_lost_do_not_keep_a_node_from_duty_after_peers_have_pruned` now has them |
| A complete validator jumps on the word of only f others | No scenario had any other holder of the state | `a_complete_validator_does_not_jump_while_only_f_others_are_complete` |
| A validator that skips blocks loses the lowest that it voted for | The test restarted the voter, which hid it | `a_validator_that_skips_to_a_tip_without_a_restart_hands_over_its_voted_blocks` |
| An opening store drops the blocks of its last round | No test stored a block at that moment | `blocks_that_come_faster_than_an_opening_store_writes_them_are_all_stored` |
| A node jumps before it has written its backlog | One test failed once, when load made the node jump | `a_joiner_that_must_jump_first_writes_its_backlog` |
| A leader does not mark its own last block of a set as undecided | In `hidden-handover` the other victim is still undecided | `a_leader_marks_the_last_block_of_its_set_as_undecided` |

The first five guards passed at `59d6e77`, and failed with their bugs. We wrote the sixth later, and saw it fail with its
own. Once a node asked its peers before a jump, the guard of the backlog no longer caught its bug, so it now slows the
disk as well.

## The cost

Five more tests.

## What it means

A list of planted bugs that all get caught shows little about bugs that nobody has thought of. In two audits in a row,
about half of those that a stranger planted survived. [Planted bugs](../../testing/planted-bugs.md) has the earlier one.

**Who found it.** The audit of `59d6e77`.
