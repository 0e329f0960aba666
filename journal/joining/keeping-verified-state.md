# Keeping all that was verified

- **Decision.** A node never drops verified state to save disk space or CPU time. It reports as held only what it has
  synced to disk.
- **Main figure.** Three clean restarts that each skipped 17 blocks used to lose a quarter of the state, and a power cut
  could undo 1% of a download that had been reported as done. Now neither loses anything.
- **Status.** Current. We made the fix in the first store. [The store that replaced it](../state/store-cells.md) needs no list of
  earlier versions, and passes the same tests.

## How the defects came about

Kestrel promises that a restarted joiner keeps every trie node that it has verified. Four places in the code gave that
up, each for a local gain, and we had weighed none of them against the promise. Below, a node *jumps* when it takes a
newer root without executing the blocks in between, and its *head* is its newest version of the state. The *fill* is its
background download, and `fill` in its status is the share of the state that it holds.

| Place | What it dropped | Why it was written so |
|---|---|---|
| The list of earlier heads | After a jump the old head is kept until the new one is complete. Only two were kept, so a third jump dropped one | Each could cost a state's worth of disk |
| The queue of verified paths | Paths beyond 200 a second for queries, and anything beyond 64 MB | Storing a path cost more CPU than fetching it again |
| A clean stop | That queue, and the witnesses of blocks that were not yet final | Nobody had thought of them as state |
| The status | It reported the head in memory, which was synced every two blocks or every 1% of the fill. On a halted chain that could be never | Fewer syncs |

## Why the tests missed them

The store's model test required only what was held before the *last* jump to survive, so it described the code and not
the promise. The independent checker excused any fall of `fill` after skipped blocks, because `fill` is 0 by design
right after a jump. The test of a power cut allowed a loss of 15%.

## The options

| For the queue of verified paths | Assessment |
|---|---|
| Drop pieces when it is full, as before | Breaks the promise |
| Store each path before its query is answered | A query would wait for a block's write |
| **Keep everything, and refuse cold queries while over 64 MB wait** | The refusal is retryable, which the second promise allows |

| For the status | Assessment |
|---|---|
| Sync before each import returns | One sync for each chunk of 150 KB, on the path of the fill |
| **Report the share at the last sync, and let maintenance sync whenever the fill is ahead of it** | `fill` lags by one round of maintenance, which is 100 ms and a sync |

A store that was opened after `kill -9` syncs once before it reports anything, since what it found may have been in the
kernel's cache alone.

## Tests

Each test fails on `487d791`. To run there, it uses `progress` in place of `saved`, and a wait of 5 s in place of
`Syncer::flush`.

- `any_number_of_restarts_and_jumps_keep_all_that_was_verified`: eight restarts and jumps, and then only the changed
  leaves may be fetched.
- `a_power_cut_keeps_all_that_was_reported_as_saved`, `a_flush_keeps_the_witness_of_a_block_that_is_not_final` and
  `every_path_that_a_flood_of_queries_fetched_survives_a_clean_stop`.
- The store's model test now requires all that was held before any jump to survive. Its seed 3 failed on the old code.
  With the new store, it excuses a trie node whose position has been taken by a later verified one.
