# The runbook let a node roll back while it kept an older state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

[The recipe for a rollback](../../../docs/runbook.md#roll-back) now says to wait while `data/state` has a `*.anchor` or a `rewound-*`, unless f + 1
other validators are complete.

**How it showed.** A developer found it by reading, and no loss was shown.

**The cause.** A build from before those names [ignores an anchor](bug-jump-could-not-be-undone.md#what-it-costs), and deletes the state from
before the jump. It does not use a `rewound-*`, nor keep the blocks that one needs.

**The fix** is in the runbook alone, since an earlier build cannot be changed. It can delay a rollback, and has no test.
