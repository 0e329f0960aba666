# Keeping all that was verified

**Decision.** Nothing that a node has verified is dropped to save disk or CPU, and a node reports as held only what it has synced.
Before, three clean restarts that each skipped 17 blocks lost a quarter of the state, and a power cut could undo 1% of a fill that had been reported.

The mend was made in the first store. [The store that replaced it](store-cells.md) needs no list of earlier heads, and passes the same tests.

## How the defects came about

The brief promises that a restarted joiner keeps every node that it verified. Four places traded that away, each for a local gain,
and none of them was weighed against the promise.

| Place | What it dropped | Why it was written so |
|---|---|---|
| The list of earlier heads | After a jump the old head is kept until the new one is complete. Only two were kept, so a third jump dropped one | Each could cost a state's worth of disk |
| The queue of verified paths | Paths beyond 200 a second for queries, and anything beyond 64 MB | Storing a path cost more CPU than fetching it again |
| A clean stop | That queue, and the witnesses of blocks that were not yet final | Nobody had thought of them as state |
| The status | It reported the head in memory, which was synced every two blocks or every 1% of the fill. On a halted chain that could be never | Fewer syncs |

## Why the tests missed them

The store's model owed only what was held before the *last* jump, so it described the code and not the promise. The independent checker
excused any fall of `fill` after skipped blocks, because right after a jump `fill` is 0 by design. The power cut's test allowed a loss of 15%.

## The options

| For the queue | |
|---|---|
| Drop pieces when it is full, as before | Breaks the promise |
| Store each path before its query is answered | A query would wait for a block's write |
| **Keep everything, and refuse cold queries while over 64 MB wait** | The refusal is retryable, which the second promise allows |

| For the status | |
|---|---|
| Sync before each import returns | One sync for each chunk of 150 KB, on the path of the fill |
| **Report the share at the last sync, and let upkeep sync whenever the fill is ahead of it** | `fill` lags by one round of upkeep, which is 100 ms and a sync |

A store that was opened after `kill -9` syncs once before it reports anything, since what it found may have been in the kernel's cache alone.

## Tests

Each fails on `487d791`, where `progress` stands in for `saved`, and a wait of 5 s for `Syncer::flush`.

- `any_number_of_restarts_and_jumps_keep_all_that_was_verified`: eight restarts and jumps, and then only the changed leaves may be fetched.
- `a_power_cut_keeps_all_that_was_reported_as_saved`, `a_flush_keeps_the_witness_of_a_block_that_is_not_final` and
  `every_path_that_a_flood_of_queries_fetched_survives_a_clean_stop`.
- The store's model now owes all that was held before any jump. Its seed 3 failed on the old code. With the new store it excuses a node
  whose position a later verified node has taken.
