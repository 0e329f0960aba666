# A test deleted checkpoints that a stopped node was still writing

**Two tests of lost handovers now start their nodes on a copy of the folder that leaves the checkpoints out.** Under load they failed 69 times
of 80 before, and none of 80 after. The node was right.

**How it showed.** `validators_that_have_lost_only_their_handovers_go_on_once_a_peer_has_given_them` failed an assertion of its set-up,
"some file still proves its tip".

**Who found it.** The test suite, on `ff1869b5`.

**The cause.** A node saves its own checkpoint in the background once a new set has signed its tip. The tests stop a node by cancelling its
tasks, which does not end a write that has begun. So the checkpoint could appear after the test had deleted it, and name the set that the node
was meant to have lost. Until `1157a6b1` added the assertion, such a run passed without testing anything.

**The fix.** The stopped node does not know the copy's folder, so nothing can appear there. The handovers are damaged in the copy. All
assertions are as before.

**The test.** Both tests, 40 times each, in 20 processes at a time on eight busy cores.
