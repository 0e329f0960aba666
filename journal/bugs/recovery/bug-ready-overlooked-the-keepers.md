# Readiness overlooked keepers outside the working set

**Replacing three keepers in turn by `/health/ready` erased the old blocks everywhere, with no fault.** A node now searches all addresses, and is not ready until it has its blocks.

**How it showed.** Three independent testers (models) found it separately (O1, R1, H5). Among 4 validators and 43 followers, each wiped keeper was ready at its first probe with `lost_blocks: 65`.
After three wipes no node had blocks 1 to 50.

**Cause.** The survey asked only the working set, which has 8 random followers. What none of those offered counted as lost, and lost blocks did not fail the route. That was on purpose, so that one lost block would not take every node out of service.

**Fix.** By [the rule of positive evidence](../../recovery/positive-evidence.md), a block that was not found fails the route until the operator names it in `lost_blocks`. The survey tries 12 further addresses every 3 s,
and the fetch uses those that it found. In the tester's network, keepers were then ready with every block 8 to 12 s after their start, in the last ten wipes of a run that first probes at 8 s.
The cost: a node without `history_blocks` that joins a chain whose old blocks are gone needs a setting before it is ready.

**Test.** `a_keeper_is_not_ready_without_its_blocks_until_it_finds_them_or_they_are_declared_lost` fails on the earlier build with "it is ready without block 1".
`a_joiner_finds_the_only_keeper_among_more_followers_than_its_working_set_holds` covers the search.
