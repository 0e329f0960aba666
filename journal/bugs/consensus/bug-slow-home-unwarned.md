# A slow disk under the home slowed the chain in silence

**Since [votes wait for their note](bug-power-cut-undid-the-note.md), the home's disk matters too, and nothing timed it.** The node now warns with `slow_home`.

**How it showed.** An independent tester (a model) gave `data/` a fast disk of its own, and delayed each sync of the homes by 600 ms. Four validators made 35 blocks in 70 s, where they had made 70
before that fix, and none warned. With 3.5 s they made none.

**Fix.** The note's syncs are timed, and judged as those of blocks are. The wait itself stays, as the price of that fix.

**Test.** `a_node_warns_if_its_votes_wait_for_a_slow_disk_under_its_home` fails without the fix.
