# One start before the disks were mounted ended the chain

**A run that signed nothing made the true disks count as lost, for good.** Only a vote now puts other data of the home out of date, and a mark goes only on the folder that the evidence speaks of.

**Who found it.** An independent tester (a model), who tried other systems' troubles on this one.

**How it showed.** Four validators started once on empty mount points, and got no block. On their true disks they then all counted as lost, and `vouch` did not help.

**Cause.** There were three ways, and the tester saw the first two.

1. The mark of a new epoch, which each engine writes as it begins, was counted as a vote. So the notes in `trust/` and in memory rose above the true disk.
2. A run noted its stamp in `trust/` as soon as it had a block, which any peer can give.
3. Evidence against one folder marked both. If only `data/consensus` or only `data/chain` was late, the other was the true one, and was marked.

**Fix.** The mark of an epoch is not counted: a disk without it is like one that crashed just before. At its first block a run notes only that the home has had one, and at its first vote the stamp.
Blocks and votes share a verdict only if their stamps have the same number, which shows that they were last started together. Otherwise each is judged alone.
Blocks beside old votes may be part of an image, so they are [in doubt](bug-other-folders-in-the-home.md). That doubt is a file beside those votes, and goes with them.

No mark is cleared. A disk that an earlier build has marked stays lost until it has voted.

**Cost.** A follower's old data that is moved back is no longer marked, which is like a follower that was away. The stamp's note now follows the first vote by a few syncs, and no vote waits for it.
So a kill in that moment, and then an exchange of only `data/chain`, would go unnoticed (*reasoned*). Old votes are still noticed, since their count is noted before each vote.

**Tests.** The three `a_start_before_the_*_mounted_costs_nothing` in `cli/tests/cli/sound_disks.rs`, and `a_start_on_an_empty_disk_that_signs_nothing_leaves_the_true_one_sound`.
`old_blocks_count_as_restored_once_the_node_has_voted_with_others` and the tests in `restored.rs` show that old data is still noticed.
