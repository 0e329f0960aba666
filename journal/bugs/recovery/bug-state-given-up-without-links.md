# A state that could not be linked was given up

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

A node that cannot [keep its state](bug-passing-errors-taken-for-bad-sectors.md) as hard links now stops at a bad sector, and gives
up nothing.

**How it showed.** Root had run `kestrel db verify` on four validators, which left an empty file of root in each state. Two sectors of
each one's run then failed for 40 s. All four deleted the run, and every account was lost.

**Who found it.** A tester of the runbook.

**The cause.** Linux lets no user link another's file. The store took that refusal for a file system without hard links, and on such a
one it went on without keeping anything.

**The fix** removes that exception. Any failure to keep the state fails the write that would build on the loss, and the error names the
file. We do not copy instead: a copy cannot hold the sectors that fail, which are the ones that matter.

**The cost.** With such a file, or on a file system without hard links, a lasting bad sector ends every start until the operator acts.
[The runbook](../../../docs/disasters.md#when-something-is-wrong) says how.

**The test** is `no_sector_is_given_up_if_the_state_cannot_be_linked` in `crates/cli`.
