# A month ended at another block at each new tip

With two clocks 40 s fast, up to 32 payments were in neither month's statement, or in both. A month now begins where the chain first crosses its start.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** January ended anywhere from block 20 to 48, and each statement said that no payment was missing.

**The cause.** The median of 11 timestamps goes up and down. The node's bisection began at the tip and found any crossing, and the client accepted any.

**The fix.** `TimeSearch` goes back from a crossing until 8,192 blocks have had none. The Rust client runs it on linked headers. The node runs it for `/v1/heights`, which mends `heightAt` in TypeScript and `height_at` in Python. See [the decision](../../clients/successive-statements.md).

**The cost.** Each end of a month takes 8,192 headers, at the node and at the client. It was not timed on a chain that long.

**The test** is `a_time_begins_at_one_block_from_every_crossing_and_at_every_tip` in `crates/client`, with `a_time_begins_where_the_chain_first_crosses_it` in `crates/node`.
