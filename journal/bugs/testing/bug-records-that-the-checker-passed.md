# Four planted records that the checker passed

**The checker passed a late return to duty, a stalled fill, a lost block and a fork. It now fails all four.** The checker of `59d6e77`
had failed the first two. The changed judges of `duty` and `saved` give the same verdicts as before on the 84 records of one short batch.

| The record | The cause | The fix |
|---|---|---|
| A node rewinds 6 s after its start, beside complete peers, and votes only 7 s later | Any rewind ended the period that `duty` judges, and one of under 10 s is not judged | A period is judged until the next step, unless [the rewind is excused](bug-any-rewind-excused-duty.md) |
| A huge fill stands still for three minutes, and moves a little after another node's restart | Its pace was taken only from the last step on | The pace of the last three minutes must also be enough |
| A quorum signs `finalize` for a block, no node reports it as final, and another takes its height | `saved` looked only at what nodes called final | It also looks at what a quorum signed |
| Two nodes call different blocks final during the closing audit | Heights above the lab's last block were compared with nothing | They are compared with each other |

**Who found it.** A tester who compared the judges with those of `59d6e77`.

**The cost.** None.

**The tests**, all in the checker: `test_a_rewind_beside_complete_nodes_gives_no_node_more_time`,
`test_an_early_rewind_beside_a_liar_gives_more_time_only_if_nobody_is_complete`,
`test_a_late_step_does_not_hide_that_a_huge_fill_stood_still`,
`test_a_block_that_a_quorum_finalized_is_replaced_before_anyone_knows` and `test_a_fork_above_the_last_block_that_the_lab_fetched`.
