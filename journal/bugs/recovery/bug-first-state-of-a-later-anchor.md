# The first state of a later anchor was deleted

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

Repeated rewinds now keep the first state that each anchor gave up. That is the one with what the node had fetched after the jump.

**How it showed.** In a test on a disk without room, three rewinds to a second anchor left only the last of their states.

**Who found it.** A tester, by reading.

**The cause.** The code that [deletes the states in between](bug-rewound-state-passed-for-whole.md#the-states-in-between) spared the first of all kept
states, and only then picked those of the same anchor.

**The fix.** It picks them first.

**The cost.** One more state can stay on the disk for each later anchor.

**The test** is `a_rewind_to_a_later_anchor_deletes_no_state_that_an_earlier_one_gave_up`, which had expected the deletion and now forbids it.
