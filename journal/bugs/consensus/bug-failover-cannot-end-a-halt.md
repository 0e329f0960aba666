# A failover could not end a halt in which another validator had restarted

**A restarted validator waited for the attestation of a promoted standby that nobody could call.** The standby now brings it. Since [terms](../../consensus/terms.md), such a failover must also be forced.

**How it showed.** An independent tester (a model) had one validator of four down, killed a primary, restarted a third and promoted the standby. All three were on the mesh, and no block came.

**Cause.** A restarted validator votes only after a quorum has answered its poll. Polls go to the addresses in the set, so none reached the standby.

**Fix.** During a halt, a validator that nobody has polled for 3.5 s [calls the others](../../network/state-sockets.md#the-messages-of-the-small-services-at-fae65c84). One that waits to vote gives it a nonce, takes its attestation, and asks the rest on the same nonce.
A second poll of its own keeps this out of the schedule of ordinary ones. Sending attestations over the mesh was rejected unbuilt, since consensus knows nothing of polls.

**Cost.** In a halt, such a validator calls each other one up to twice a second. The restarted one needs this build. Offers make nobody current, so with a bare quorum queries are refused until the name leads to the standby.

**Test.** `only_a_forced_failover_ends_a_halt_in_which_another_validator_has_restarted` fails without the fix.
As an expected failure it slept for 15 s. It now waits for the standby's `finalize`, with the patience of all tests on a busy machine. The tester's whole script takes 22 s.
