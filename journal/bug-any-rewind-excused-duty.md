# Any rewind excused a node from `duty`

**The checker let the time to duty count from a rewind whenever nobody was complete, and did not ask why.** So it would have passed nodes
that all gave up the last whole state for no reason, which the checker of `59d6e77` failed. It now asks for a cause: a liar or a harmed
disk earlier in the run, or a node that is still away.

**How it showed.** On a planted record, in which four honest nodes restart in turn and jump. No real run was seen to use the excuse so.

**Who found it.** A tester who compared the judges with those of `59d6e77`.

**The cost.** None.

**The test.** `test_duty_waits_for_a_rewind_only_if_a_fault_has_left_nobody_complete` in the checker.
