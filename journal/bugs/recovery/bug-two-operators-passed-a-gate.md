# Two operators passed a gate at once

**Each node counted the other, so two of four validators were both safe to stop, and two of three keepers both safe to wipe.** Nodes that cannot all be spared now take turns.

**How it showed.** A review of the design found it. Both tests below then showed it on real processes.

**Cause.** A wait only read, and reserved nothing.

**Fix.** The wait calls `POST /v1/leave`, and the node judges. While it can be spared, it says in its claim of copies that it is leaving, and grants leave only after 10 s of that.
A claim counts for 8 s, so of any two nodes the later one has heard of the other, and counts without it. It goes on saying so for 30 s after the grant, now [also after a crash](bug-crash-ended-a-turn.md).

| Option | Why not. None was built |
|---|---|
| Refuse while any other node is leaving | One liar would shut every gate for good. Counted as gone, it gains no more than by stopping |
| Back off at random after a clash | With a wait on each of 30 nodes, nearly every try would clash |
| Order by tickets alone | A newcomer whose clock is behind would overtake a node that already has leave. So tickets only say who may begin to leave |
| Reserve by a file in the home, or only from the node's own machine | A full disk takes no file, and `--api` would keep the bug. So anyone may ask, and a node that does not use its turn goes to the back |
| Reserve until the node restarts | A wait that nobody acts on would shut the other gates for good |

**Cost.** After a wait that is not followed by a stop, another node's can take 40 s longer. By calculation, a stranger who keeps asking delays a gate by about 80 s for each node ahead of it that cannot be spared with it.
`safe-to-stop` now has the node call every validator. An operator who takes over 30 s to stop the node is not protected, and a node on `441817a2` takes no turn.

**Tests.** `of_two_validators_that_cannot_both_be_spared_one_at_a_time_is_safe_to_stop` and `of_three_keepers_one_at_a_time_is_safe_to_wipe` fail without the fix.
`each_node_gets_a_turn_and_no_two_have_leave_at_once_whatever_their_clocks_say` tests the line alone.
