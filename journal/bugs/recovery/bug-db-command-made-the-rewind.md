# A `db` command made a rewind in the place of the node

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**`kestrel db stats` now leaves a request for a rewind alone, and `db verify` and `db snapshot` refuse while there is one.**

**How it showed.** In a test, a store had been asked to go back to its anchor. After `db stats` it had done so, and its next opening did not say that it was rewound.
A node needs that word. Without it, it [says `complete` of the older state unread](bug-rewound-state-passed-for-whole.md), and may jump again sooner. The state that was given up stayed on the disk.

**Who found it.** A tester, by reading the code.

**The cause.** Whoever opens the store next makes the rewind, and only that opening knows of it.

**The fix.** While a request is there, `db stats` reads the newer state through a view that changes nothing. At first `db verify` did so too, which [was a bug](bug-verify-before-a-rewind.md).

**The cost.** To check or copy the older state, the operator must first start the node.

**The test** is `no_command_makes_a_rewind_in_the_place_of_the_node` in `crates/cli`. It failed without the fix.
