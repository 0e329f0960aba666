# Copies of whole homes that never ran can begin the chain again

> **Replaced.** The proof below overlooks memory. See [the mark in memory](../../consensus/mark-in-memory.md).

**Open, and no rule in the nodes can close it.** A copy of `data/` alone is noticed.

**How it showed.** It was a known cost of [newcomers](../../consensus/newcomers.md). On real nodes, three such copies of four began to vote without the fourth.

**Why no fix is possible.** A new home may be copied to its machine, and a chain must begin with f founders down. A second copy of the same homes has the same bytes, and hears the same messages.

These were only reasoned about:

- Waiting for all n founders lets one of them prevent the start, and does nothing if all n are copied again.
- A mark that expires rests on the wall clock, leaves the fork open until then, and halts a chain that is started late.

**Test.** `whole_homes_from_before_the_first_start_do_not_begin_the_chain_again` is expected to fail.
