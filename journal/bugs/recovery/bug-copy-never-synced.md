# A copy that nobody synced

**At its start, a node now syncs each file system that has its state, its blocks or its checkpoint.** Before, a power cut
within about 30 s of a restore took all the accounts of a follower that had said `complete`.

**How it showed.** A follower on ext4 started from a snapshot or a backup, copied as the runbook says. Its power was cut 5 s after it
said `state complete` and `history whole`. In six runs of six it then had none of its 30,000 accounts. By then the runbook had
allowed the old data to be deleted. After "Renew an expired node", the same cut left an empty `checkpoint.json`, which ended every start.

**Who found it.** A tester of the operator's tools, on `ae96608`.

**The cause.** The store and the archive believe their marks of what is synced. `cp` copies the marks and syncs nothing. Validators
were spared only because the engine calls `syncfs` when consensus starts.

**The fix.** The node calls `syncfs` before it opens anything, once for each of those file systems. So it does not matter which
tool made the copy. If the call fails, the node warns and goes on. The kernel reports a failed write only once, so a second start
would succeed and have saved nothing more. What the disk failed to write is damage like any other. [That was wrong](bug-failed-sync-of-a-copy.md).

**The cost.** A start waits for all that any program has yet to write on that file system, as a validator's did already. A blank
node without a checkpoint waits for nothing. No format changes.

**The tests** are in `crates/cli/tests/cli/copies.rs`.
