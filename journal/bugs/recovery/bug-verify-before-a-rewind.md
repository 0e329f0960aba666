# `db verify` said `sound` of a rotten disk while a rewind was due

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**`kestrel db verify` now refuses to judge the state while the node is about to go back to an older one**, and says to run the node before any reboot. It still checks the blocks.

**How it showed.** A tester stopped a node that had asked for a rewind, and overwrote 16 KB of a file of its state under the page cache. On `3c7d676`, `db verify` said `sound`.
After a remount the node had 49,581 of 50,030 accounts. Without the request, the command named the file and saved every account.

**The cause.** So that it [would not make the rewind itself](bug-db-command-made-the-rewind.md), the command read the newer state through a view that changes nothing. A view does not
compare the device with the page cache, cannot save what only the cache has, and does not read the older state.

**The fix.** The command fails, as `db snapshot` does. The node's start makes the rewind, and a check after that finds the rot and saves the cached copy.

**The cost.** The operator must start and stop the node once before the state can be checked. No format changes.

**The test** is `no_state_is_called_sound_while_the_one_that_it_will_go_back_to_has_rotted` in `crates/cli`. It failed without the fix.
