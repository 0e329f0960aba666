# A removal counted on a validator that had leave to stop

**With one of seven down, one operator passed `safe-to-stop` and another `validator remove`, and the chain halted at the handover.** The two now take turns.

**How it showed.** A review of the code suspected it, and an independent tester (a model) halted a chain so in 2 runs of 2.

**Cause.** Only the gates heard of [a node's turn](../recovery/bug-two-operators-passed-a-gate.md). The census before a change did not.

**First fix.** A node's report says that it is leaving, from the start of its notice. It then counts as no signer, and before a wipe as no copy. The change was refused if it needed that node. That had two faults:

- **It refused sound changes.** The outside check of the promises passes gates all the time and stops nothing, as a monitor might. It found P34 broken in 3 of 6 changes. Its records were lost, and in two shorter runs it got only warnings of leavers, so this is the likely cause and not a proven one. Each new wait prolongs a leave, so waiting alone would not have helped.
- **It guarded only one order.** A change had the gate's 10 s of notice to become final. With a dead machine first in `--api` it took 13 to 14 s, and an independent tester (a model) halted a chain so in 2 runs of 2.

**Fix.** The census now carries the change. A node that is shown one which is still to come grants no leave for 15 s, and the command repeats that until it ends.
So the leaves that were granted lapse within 30 s, and the command waits for that if it needs those nodes. One that is stopped meanwhile has the change refused. 

**What that fix broke.** At first the census carried the governors' approvals, before the verdict and in clear text. An independent tester (a model) recorded them at the port of a candidate that was refused, submitted them, and halted the chain in 2 runs of 2.
The census now has only a *notice*: one governor's signature under another namespace, which approves nothing. Showing fewer approvals than the threshold was rejected, since that may be 1.
A notice has no date, because governors may sign offline days before. Whoever has seen one can repeat it, so a gate is shut for at most two minutes in three.
A further tester then halted a chain by retrying a refused removal until the gates opened, since the command was not told. A node now says half a minute ahead that its gate opens, and is then not counted. A later change begins a new period.

The notice is a new field in a change's file, so nodes refused a file that a program posted as it was. The outside check of the promises found that (P104). They now ignore the field, as `a_node_takes_the_signed_file_of_a_change_as_it_is` shows.

**Cost.** A change can wait 45 s. Gates stay shut for 15 s after a change that was refused. A change's file has a field that `441817a2` refuses. Nodes of that release take no part, nor do files that only it has signed, and the gates open 15 s after the command ends, even if its change is then still to become final.

**Tests.** In `cli/tests/cli/margin.rs`: `a_removal_is_refused_if_the_rest_would_need_a_validator_that_has_leave_to_stop`, which now stops that validator since the command waits for it,
`a_removal_outlasts_waits_at_a_gate_that_nobody_acts_on`, `no_gate_passes_on_a_validator_that_a_change_on_its_way_counts_on` and `a_change_that_is_refused_has_shown_its_approvals_to_nobody`. The limit is tested in `chain/src/expected_change.rs`.
