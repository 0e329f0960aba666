# A removal counted on a validator that had leave to stop

**With one of seven down, one operator passed `safe-to-stop` and another `validator remove`, and the chain halted at the handover.** The removal is now refused.

**How it showed.** A review of the code suspected it, and an independent tester (a model) halted a chain so in 2 runs of 2.

**Cause.** Only the gates heard of [a node's turn](../recovery/bug-two-operators-passed-a-gate.md). The census before a change did not.

**Fix.** A node's report says that it is leaving, from the start of its notice. It then counts as no signer, and before a wipe as no copy. A change that was sent earlier has those 10 s to become final, and then shuts the gate.

**Cost.** A change can be refused for 30 s after a wait that nobody acts on. A stranger who reaches a validator's API can keep that up, and `--force` overrules it. A change that takes over 10 s to become final can still cross a stop.

**Test.** `a_removal_is_refused_if_the_rest_would_need_a_validator_that_has_leave_to_stop` fails without the fix.
