# `safe-to-stop` passed on an earlier release's validator while a change waited

**In a half upgraded network, the gate passed although a key's rotation was final, and the chain halted at the handover.** The command now asks such a node for its next set.

**How it showed.** An independent tester (a model) halted a chain of four so in 2 runs of 2. On a node of this build the gate refused.

**Cause.** A node of `441817a2` has no `/v1/leave`, so the command judges its status. That has no `members_change_at_height`, and a missing field read as "no change".

**Fix.** For such a validator the command compares `current` and `next` of `/v1/validators`. The same reading hides broken links between the others, which that release does not report at all.

**Test.** `a_validator_of_an_earlier_release_may_not_stop_while_a_final_change_waits`.
