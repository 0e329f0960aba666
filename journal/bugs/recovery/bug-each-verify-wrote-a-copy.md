# Each `db verify` wrote one more copy of the state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

**`kestrel db verify` now writes the state anew only once for a damaged segment of the log.** Before, an operator who repeated the check could fill the disk.

**How it showed.** A tester found that [each start on a halted chain](bug-four-after-the-cached-copy.md#each-start-on-a-halted-chain-wrote-one-more-copy-of-the-state) did so, and that fix left the check as it was.
In a test with 20,000 accounts and one rotten segment, each of four checks wrote all 0.85 MB of the state.

**The cause.** A check had everything written anew whenever it found a damaged file. But a segment stays, and so does each file that a copy replaces, until 16 more blocks have come.

**The fix.** A check starts no rewrite if every damaged file is a segment whose changes are all in runs, as the scrub already did. It still names the segment, and fails.

**The cost.** None is known. The first check still needs room for one copy of the state. No format changes.

**The test** is `repeated_checks_write_the_state_only_once_for_a_damaged_file` in `crates/store/tests/store/hidden_rot.rs`. It failed without the fix.
