# One reader took all that a node allows for queries

**Five limits on queries went to whoever came first.** They are now shared by address, or no longer held while a query waits.

**How it showed.** An independent tester (a model) asked a node that was not complete for 10,000 accounts in a loop (I11).
Another address's queries for two accounts got 503 in 98 or 99 of 100. A review of the code found the places of queries that wait for a height.

| Cause | Fix |
|---|---|
| One bucket for the keys of lists, charged also for held and repeated ones | An [`Allowance`](../mempool/bug-junk-used-everyones-allowance.md). Keys that no peer was asked for are refunded |
| One bucket for single queries | The same. Lists of up to 128 count here, so that long lists behind the same proxy leave them alone |
| 4,096 places in the queue of single queries | A `ConcurrencyLimiter` |
| 256 places to wait for a height | The same |
| A list waited for its height while it held room for its addresses, and its address's turn | It waits first |

**Cost.** The rates are the same. Several addresses together can get 24,000 keys of lists ahead, where 12,000 was the most, and
about 4,250 single keys, where it was 2,000. Each query takes a few more locks, which was not measured.

**Tests.** These fail with the fixes taken out: `lists_of_held_keys_use_up_no_allowance` and the two before it in
`crates/sync/tests/sim/loads.rs`, `one_address_cannot_take_all_places_for_queries_that_wait_for_a_height`, and
`a_list_that_waits_for_its_height_holds_no_turn`. In the tester's case all 100 queries are now answered.
