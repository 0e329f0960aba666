# One wait passed on more validators of an earlier release than could be spared

**`wait --for safe-to-stop --api A,B` judged a node of `441817a2` alone, so each counted on the other.** The command now counts without all the others that it names.

**How it showed.** It was a known issue, and the test below shows it with stand-ins for such nodes.

**Cause.** [Taking turns](../recovery/bug-two-operators-passed-a-gate.md) is left to the nodes, and that release takes none.

**Fix.** If any named node is of that release, each validator must be safe to stop with the margin and the copies that the others leave. The home's node counts once if the list has a process with the same time of start.

**Cost.** A named validator that is not signing anyway is taken off the margin twice. Two separate waits on such nodes still cannot know of each other, so the changelog says to run one at a time.

**Test.** `a_wait_on_validators_of_an_earlier_release_passes_on_no_more_than_can_be_spared` fails without the fix.
