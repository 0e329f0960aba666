# Machines were ready on a snapshot that they had not read

**Machines that started from one rotten snapshot were each ready before they had met the rot.** Data that was copied or restored now counts only once the node, or f + 2 other validators, have read it.

**Who found it.** An independent tester (a model), as a lead. In one run of three, each machine met the rot only 7 to 8 s after its start, with a state of 119 MB. Nothing was lost there, but at the real size that can outlast several replacements (*reasoned*).

**Cause.** A node waited for readings only of what it lacked, and a copy lacks nothing.

**Fix.** A start already knows copied data by its stamps. That data is now [awaited](../../recovery/only-a-reading-lets-go.md) like a lack, and asking `/health/ready` has the node read it. An image of another node's whole disk shows by its key.

**Tests.** `a_node_is_not_ready_until_it_has_read_a_state_that_was_copied_to_it`, and `gates/tests/runbook`.
