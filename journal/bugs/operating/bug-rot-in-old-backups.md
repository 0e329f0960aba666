# A backup vouched for blocks that had rotted

**`db backup` said `every block` from the files' tables alone, and never mended a block below its oldest piece.** Each run now reads a part of the history again, mends it, and claims only what it has read or written.

Headers had the same hole. Pieces and handovers did not, since each run reads them. `--follow` had a second one: it read the blocks above its pieces only at its start, although a restore cannot do without them.

## Options

History grows by up to 190 GB a day. The rejected options were not built, and their figures are arithmetic.

| Option | Verdict |
|---|---|
| Read all of it in each run | A month takes eight hours at 200 MB/s |
| Read for a fixed time | What it covers depends on the machine's load, and falls ever further behind |
| Read all that the node still has | That is everything without `history_blocks`, and otherwise never looks at the rest |
| Read in proportion to the new blocks | Chosen |

A pass is one run, or an hour of `--follow`. Let *n* be twice the blocks that the chain has added since the last pass, and at least 4,096. It reads these blocks and their headers from the device:

1. Those above the oldest piece.
2. With `history_blocks`, those that the node may drop within *n* blocks. It is the last chance to mend them.
3. The next *n* of the rest, downwards and then from the top again. The file `turn-N` keeps the place. So a round takes at most about half as long as the history took to grow.

A damaged record becomes a gap, and the code that takes new blocks fills it. Those are taken between slices of a second, so `--follow` keeps up meanwhile.
By arithmetic, an hour's pass at full load reads about 40 GB, or 11 MB/s. If any block was left unread, the line counts the sound, the lacking and the unread ones.

## Tests

`history_that_rots_in_the_folder_is_mended_from_the_node_or_else_reported` fails without the fix. The older test of a rotten block had passed only because its pieces were of height 0.

`a_backup_that_follows_under_load_mends_rot_at_each_renewal_and_still_restores` shortens the hour to two blocks, at a light load. Nothing has run at full load. A round of several passes was run once by hand, without load, in a build with passes of 5 blocks and a least *n* of 4. Three blocks and a header were damaged under a running `--follow`,
and a restore failed. Four passes later one verified every block. No line in between had said `every block`.

## Limits

Rot in a block that the node has dropped is reported in its turn, and only a backup from a node that still has it mends it. A node whose `history_blocks` is lowered drops blocks without that last reading.
