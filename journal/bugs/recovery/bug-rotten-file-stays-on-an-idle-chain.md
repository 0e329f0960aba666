# A rotten file of the state stayed while the chain was idle

**A node that had found rot in its log or in the hashes of a run did not replace that file unless blocks had transfers.**
`kestrel db verify` so went on failing on a node that was complete. Each block now pays for at least one merge until the
file is gone.

**How it showed.** Testers of disk faults saw `db verify` fail on nodes that had healed, with no damaged cell and one
damaged file. We then spoiled 60 KB of one node's log, in a state of 60,000 accounts. The node was complete after 3 s, and
logged that it would replace the file after 8 s. At 500 transfers a second, the file was gone after 29 s. With none, it was
still there when we stopped, after 70 s.

**The cause.** The command was right: the file was damaged, and each restart would read it again. Healing has two steps.
The node first fetches the accounts that it lost, and is then complete. The file goes only once the scrub has come to it,
and merges have written the state anew. But merges are paid for by the bytes that blocks add to the log, and an empty block
adds next to none. So rot that the node knew of stayed, and more could add to it.

**The fix.** While such a file waits, every block pays for at least one run (`store/merge/schedule.rs`). That is about the pace
of a large state under full load. We did not make it faster, since the rewrite competes with votes for the disk. So `db
verify` still names the file for a while after a node is complete, and [the runbook](../../../docs/disasters.md#check-a-disk) says so.
In the idle run above, the file is now gone after 24 s.

**The cost.** After such rot, an idle node writes its state once, at one run a block. A halted chain makes no blocks, and so
keeps the file until it goes on, unless [a kept state waits for that](bug-kept-state-deleted-beside-a-damaged-file.md).

**The test.** `a_rotten_file_that_the_scrub_has_found_is_replaced_though_the_blocks_are_empty` in `crates/store`.
