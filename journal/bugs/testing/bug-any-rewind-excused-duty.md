# Any rewind excused a node from `duty`

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**The checker let the time to duty count from a rewind whenever nobody was complete, and did not ask why.** So it would have passed nodes
that all gave up the last whole state for no reason, which the checker of `59d6e77` failed. It now asks for a cause: a node that is still
away, rot in a state, or a lost disk or a lie about state, blocks or finality since a quorum was last complete.

**How it showed.** On a planted record, in which four honest nodes restart in turn and jump. No real run was seen to use the excuse so.

**Who found it.** A tester who compared the judges with those of `59d6e77`. Two more found that the first fixes let a fault excuse
a rewind long after all had recovered from it, or though it could not cost any state.

**The cost.** None.

**The tests.** `test_duty_waits_for_a_rewind_only_if_a_fault_has_left_nobody_complete` and
`test_a_fault_from_which_all_have_recovered_excuses_no_later_rewind` in the checker.
