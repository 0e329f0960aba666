# Slow syncs keep a validator off duty

> **Replaced.** See [vote-log](../../consensus/vote-log.md).

The promises say that a complete node with a slow disk stays on duty. With syncs of 120 ms, a validator cast 1 vote of 43 on
time. It now waits for five syncs in a row in each view, and not eight, and cast 81 of 85. Slower syncs are still open.

**How it showed.** The lab's preloaded library delayed each sync of one validator of four, at 1,000 transfers a second. At
first this only led to [a warning](bug-slow-syncs-unwarned.md).

**Who found it.** The tester who checked the list of promises, on `13e0537`.

**The cause.** The engine handles one event at a time, and syncs its journal about four times in a view. Its runtime also made each
view's file with three syncs in a row, and deleted an old one with another. At 120 ms those eight take a whole block time, so
the validator fell ever further behind. The runtime holds one lock meanwhile, so the files of the store of blocks delayed votes too.

**The fix.** The node makes and deletes the engine's files itself, without that lock (`consensus/naming.rs`). A new file, its
folder and that folder's parent are synced side by side, and all three before the file is used. Only the deletion of an old view's
votes is not synced. If a power cut undoes it, the engine deletes them again.

**The cost.** Each new file starts two short threads. The node writes the header of the engine's files, which it already knew for
[mending votes](bug-wrong-bytes-in-the-votes.md). No format changes.

**The test** is `a_view_waits_for_no_sync_of_its_folder_but_beside_that_of_its_new_file`, which failed without the fix.

## What is open

At 120 ms, two runs had 43 of 43 and 38 of 42 votes on time, on a busy machine. A late one waited 1.5 s for
the store of blocks, which makes many files in each epoch. At 250 ms no vote was on time, even in a trial that synced no deletion at all.

The other four syncs are the engine's, and the node cannot tell which of them a vote rests on. To put any off could let a
validator forget a vote that it has sent. And no fix can cover every disk: a validator must sync a block before it votes, so a
sync of a second always misses the deadline. The test is `a_validator_whose_syncs_take_250_ms_votes_for_a_block_a_second`,
which is expected to fail.

We also considered skipping the syncs after writes that hold only certificates, and did not try it, for two reasons. The engine certifies a
block only once its parent's record is synced, and relies on that after a crash. And each write to a page replaces the checksum that was not
synced last, so after two writes without a sync a power cut can tear both, and with them an earlier vote on that page.
