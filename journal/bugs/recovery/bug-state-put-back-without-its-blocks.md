# A kept state was put back although the blocks since were gone

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node now puts back a state that it [kept for a read error](bug-passing-errors-taken-for-bad-sectors.md) only once it
holds every block since, as it does before a rewind.

**How it showed.** Four validators with `history_blocks` of 60 had each set their state aside at height 17, and held 36% of
it. The operator rolled back to an earlier build, which deleted the old blocks. After the next upgrade each put back the state
of height 17, which could never be replayed, and the chain halted.

**Who found it.** A tester of the disks, on `42aeb19`.

**The cause.** The node keeps all blocks while a state is kept, and took it for granted that they were there.

**The fix.** It reads the height of the kept state from the end of its log, and reads or fetches each later block. If one is
missing it warns, goes on with the state that it has, and tries again. The kept state stays, so it is put back once any
peer has the blocks. This build cannot stop an earlier one from deleting them, so the runbook says what to do before a rollback.

**The cost.** Those blocks are read once more. No format changes.

**The test** is `a_kept_state_is_not_put_back_without_the_blocks_since` in `crates/cli/tests/cli/outages.rs`. It
failed without the fix. The run with the rollback has not been repeated.
