# A failover cannot end a halt in which another validator has restarted

**Open.** No fix has been tried.

**How it showed.** An independent tester (a model) had one validator of four down, killed a primary, restarted a third and promoted the standby. All three were on the mesh, and no block came.

**Cause.** A restarted validator votes only after a quorum has answered its poll. Polls go to the addresses in the set, so none reaches the standby. Pointing the primary's name at it ends the halt.

**What might fix it.** A validator could attest over a connection that it has dialled.

**Test.** `a_failover_ends_a_halt_in_which_another_validator_has_restarted` is expected to fail.
