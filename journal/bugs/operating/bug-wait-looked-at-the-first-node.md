# A wait looked only at the first node of a list

**`kestrel wait --api A,B` passed while B was down.** The condition must now hold on each node of the list.

**How it showed.** It was among the leads of independent testers (models), and the test below showed it.

**Cause.** Other commands take the later nodes as spares. The wait took the first and ignored the rest, although no node can stand in for another there.

**Test.** `a_wait_goes_by_every_node_of_a_list` fails without the fix.

**The attack on the fix.** It waited for each node by itself. An independent tester (a model) named all three keepers, which passed `safe-to-wipe` one after another as their turns ran out, and wiping them lost the history.
All must now pass in the same round. `a_wait_on_two_nodes_ends_only_if_the_condition_holds_on_both_at_once` fails without that.
