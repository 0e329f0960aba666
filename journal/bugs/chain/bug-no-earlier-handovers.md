# A node from a checkpoint said that there were no earlier handovers

It answered with an empty list, so a client with an older checkpoint could verify none of its answers and called it a
liar. It now refuses with 503, and fetches those handovers without waiting for its state.

**How it showed.** The set changed, and a follower was made with `init --checkpoint`. Until it was complete, `kestrel
balance` failed at once with "the node's answer does not verify". With the fill off that lasted for good.

**Who found it.** A tester of the clients, on `13e0537`.

**The cause.** The route gave whatever the node had, and the earlier handovers were part of the backfill, which waits for
the whole state.

**The cost.** A joiner verifies them beside its fill, as background work. That took 1.2 s for 1,000 handovers in [an
earlier measurement](../../chain/headers-and-set-changes.md#what-1000-changes-cost).

**The test** is `a_node_from_a_checkpoint_refuses_the_earlier_handovers_until_it_has_fetched_them`, which failed without
the fix.
