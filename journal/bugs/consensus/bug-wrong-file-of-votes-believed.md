# A start believed the wrong one of a view's two files of votes

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

The start that [mends votes from their copies](bug-wrong-bytes-in-the-votes.md) took two kinds of damaged file for whole. On two
validators of four, each forked the chain. It now checks whose records a file holds, and how much a broken one once held.

**How it showed.** One validator was down, and only one learnt that a block was final. The other two then had one of these faults in
that view. Neither said that it was blank, and they made another block of that height.

| The engine's file | The copy | What the start did |
|---|---|---|
| Held an older view's page, as after a misdirected write | Sound | It overwrote the copy, and logged no error |
| Had a flipped bit | Zeros | It took the copy for one that was never written |

**Who found it.** A tester of the copies of votes.

**The cause.** A page's checksum names neither its file nor its place, and the engine's file won if the two disagreed. And any file
without a wrong checksum counted as having every vote, however short it was.

**The fix,** in `damage/mend.rs`:

- Each record names its round. A page with a record of another round is broken, so the other file replaces it.
- If two files still disagree, nothing tells which is right, and the validator says that it is blank.
- A page that was written twice has two lengths, and the shorter was synced to both files. A file that holds less does not make up
  for it. Nor does an empty copy make up for a file with a wrong header and no whole page.

The same tester saw that an earlier build deletes an old epoch's journal and mark and not the copy. After an upgrade, that journal was
written again and kept for ever. It now gets its mark back, and so is deleted.

**The cost.** No format changes. The node now also knows how the engine's records begin. A validator that is killed between its two
writes, runs an earlier build and is upgraded again, all before that view is final, [may say that it is blank](bug-blank-after-a-rollback.md) without need.

**The tests.** In `damage/mend/tests.rs`: `a_page_of_another_view_costs_no_vote_in_one_file_and_is_noticed_in_both`,
`a_file_that_is_empty_or_old_does_not_make_up_for_one_that_has_lost_synced_bytes` and the three beside them.
