# Old votes passed beside a current home

**[The note in `trust/`](bug-old-data-moved-back.md) had only the number of a start, and was held only against the blocks.** It now also says how far the votes go.

**How it showed.** An independent tester (a model) attacked that fix, and forked a chain in two ways that its text called noticed. One was a snapshot of `data/` from since the last start.
In the other a mount was missing, so that an old `data/consensus` showed beside current blocks.

**Cause.** Both keep birth times, and both had the noted number in `chain/`.

**Fix.** At each block the node renames a file in `trust/` after its lowest mark of a round, which is surely durable. Votes that end below it count as restored, and the note then goes,
so that an operator can still lift the mark. Comparing the numbers of the two folders was rejected: a power cut between their stamps would make all validators blank.

**Cost.** Two listings and a renaming a block, with no sync. A snapshot from the last view or two still passes.

**Later.** That note was [lost by a start on an empty disk](bug-empty-start-dropped-the-note.md), and a count of votes has replaced it.

**Test.** `old_votes_whose_stamps_hold_count_as_restored` fails without the fix.
