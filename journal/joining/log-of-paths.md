# A joiner logs scattered paths, and stores cells only where its fill has been

- **Decision.** In each 256th of the keys (a *slot*) that holds under 2% and that the fill has not reached, a large block stores only the top branch.
  The rest of its paths goes to a log, which spare time *folds* into cells. The fill fetches a slot's top only just before its chunks.
- **Main figure.** At 1.5 billion accounts and 15,000 transfers a block, a blank store spends **3 µs a transfer in step with the blocks, where it spent 32,** and 14 µs of folding that can wait (6 before).
  With this change and flat paths, a joiner of one core cast 36 of 36 votes on time on blocks of up to 16,000. Before, it came on duty in none of 6 joins.
- **Status.** Current. It keeps [the decision to drop nothing](keeping-verified-state.md).

Code: `crates/store/src/{cut,path_log}.rs`, `crates/store/src/api/fold.rs` and `crates/sync/src/fill/window.rs`. [The store's files](../../docs/store-files.md#the-log-of-paths) has the rules.
Unless it says otherwise, each figure is one run on a virtual machine with AVX-512, at a load average of 50 to 140 on 32 cores.

## The problem

An independent reviewer (a model) traced joins on full blocks at `728ee5cb`. A joiner of one core spent 21% of its time on storing a block's paths, and 21% on reading them back.
A path among 1.5 billion accounts is a cell of its own, nearly all hashes. The next path nearby reads that cell, hashes it and writes it anew, and saves two or three hashes by it.
With two states waiting, storing took a vote's priority, so the node fell behind, jumped, and began again. After 3 s the fill added the top of the whole trie, which every block then rewrote.

The reviewer's trial, with one core, blocks of 16,000 and one figure for each join:

| Change | Time to duty, s |
|---|---|
| None | none, 6 times |
| Two blocks' paths kept in memory, in place of five | none, twice |
| The fill off | 2.0, 2.5, 6.7, 7.8 |
| Only the fill's range stored | 10.0, none |
| The range, and two blocks' paths | 1.9, 2.1, 2.2, 2.3, 2.9, 5.3 |

That trial dropped what it did not store. Kestrel promises that a restart keeps every verified node (P6), so that was ruled out.
It also filled a small state at 1.4 MB a second, since its window was a fixed 256th of the keys, and waited for a lap of the sweep to move.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Log the peers' replies, and import them later | An import keeps only what the head names. Old replies hang below hashes that later blocks computed, so the log needs those too. A block's paths *after* it have both, and are no larger |
| Import the log newest first | It works until the first jump. The head names nothing from before that, so all of it would be dropped, where cells stay as stale state |
| A slot that was folded once stores every later block | A slow node is back at the old cost, with no way out. A joiner that began on small blocks could not take a surge |
| Let the fill overtake a slot's log, unfolded | It would save about a tenth of a fast fill's CPU time (reckoned from the 14 µs). But the log would then be older than the cells, and a fill that fails or is followed by a jump needs a second way to fold. See the next steps |
| **Fold oldest first, below a mask** | The slot's cells are simply an older version of it, so a jump is just a step that does not follow. Files go from the front, and memory is bounded by one batch |

Three details follow from the store's format, which did not change, so that a rollback opens it.

- **The cut is at depth 9, one below the slots.** A mask needs a branch of the tree, and one frame cannot both divide a cell and mask it. So the block that closes a slot makes its top a branch.
- **A block's record is an extent of its frame,** like its cells. A power cut takes both or neither, with no further sync.
- **The reported share never falls when a slot closes.** The checker allows a billionth. The frames' headers carry the old share until the cells have passed it. That is under 2% too high if a skipped block has left those paths stale.

## What it costs

`time_folding` gives a blank store, with no fill, blocks of 15,000 transfers among 1.5 billion accounts. Times are µs of CPU a transfer. *Verified* is the encoded paths of all blocks so far.

| | Reading | Storing | Folding and merging | Disk over verified bytes, at most |
|---|--:|--:|--:|--:|
| Every path in cells, as before (blocks 25 to 60) | 9.0 | 23 | 6.0 | 3.5 |
| Log, folded from 32 MB and half of the cells (60 blocks) | 1.5 | 2.4 | 17.6 | 2.3 |
| **Log, folded from 256 MB and all of the cells** (250 blocks, files in memory) | 0.7 | 2.2 | 14.1 | **1.8** |

**We first guessed that earlier folding means less disk.** It means more: each lap rewrites most cells, the 120 old versions keep the replaced ones, and a merge then writes all again.
The log alone takes 1.0. The bound counts each distinct node of any version once. Against the newest version's paths alone, the disk reached about three times those (reckoned).

The higher threshold let a few accounts that recur fill 256 MB, 2.5 times the disk of a store that does not log. We loosened that test, which was wrong, and an independent tester (a model) said so.
Now a sample of the keys tells whether a quarter recur, and the lower threshold then holds. The test has its first limit again. Below 32 MB of log there is no bound by the nodes.

Folding takes a fifth of a core at 15,000 a second. In a network with the fill off and the earlier threshold, a joiner of two cores cast 88 of 88 votes on time, and its log stayed at about half of its cells for all 90 s.
That chain carried 12,800 of the 15,000 offered, on six busy cores.

**Accounts that recur are fetched again.** With 3,000 transfers a block and nine keys in ten among a million, the cells used to give 70% of a block's keys after 300 blocks. The log gives 1% at most, and took 18 µs in place of 41, before it folded early for such keys.
A slot goes back to cells at 2%, which a state of 20 million reaches in minutes. By the reviewer's table, a witness is also about half as large again without the stored top.

**A joiner's logged paths serve no peer until the large blocks stop.** With 8 million accounts and the fill off, a joiner followed 34 s of blocks with a kill in between, and then lost all peers.
Within 6 s it showed 2.8% of the state, where the earlier build had 3.0% all along. We did not trace the rest, which is about two blocks' paths. No roll was timed: it imports, and so first folds the slots that it reaches.

## The fill

Each scan of the sweep also looks at the tops of the next slots, for four times the bytes that are queued and at least 16 MB. It stops at the first hole whose top is on its way, and goes on when that has come or failed.
The cursor for other joiners' offers does the same. A node with half of the state takes all of the top at once as before, since that makes what has not changed count again.

The allowance of 40 MB before duty stays, but not while paths are logged. To delete it would have made a damaged node or a halted chain wait 20 s for a fill that costs it nothing.
The fill is released after two prompt votes. With three it began a second later than before.

| | Before | Now |
|---|--:|--:|
| Simulated, 10 million leaves at 200 Mbit/s: blank; mending after 83 blocks; after 333 | 17; 2; 4 s | 18; 2; 5 s |
| 8 million accounts, 3,000 transfers a second, side by side: blank to complete | 18.4, 20.0, 17.3 s | 19.2, 19.9, 18.1 s |
| That with the release after three votes | 17.1 s | 18.9 s |
| Complete again after a stop of 25 s; of 14 s | 6.6; 4.7 to 6.2 s | 8.5; 4.7 to 5.8 s |
| Fetched twice after a kill at half of the fill | 3.5% | 0.2% |
| 1.5 billion accounts, 10,000 a second, 1 Gbit/s: MB a second once under way | about 110, 99, 85 | about 50, 93, 44, 93 |

**So a blank fill is about 3% slower, and the last row is not settled.** At best the link binds, and the larger witnesses take their part of it. In the slow joins that we traced, the window was never empty,
and 800 chunks waited to be stored by threads of low priority, at a load average over 200. That needs an idle machine.

## Faults

| Found by | Fault |
|---|---|
| A random test against a store that does not log | A restart did not sync what the killed process had logged for a query, so a later power cut took it although it had been reported |
| The store's test of overtaken drafts | An import waited for any block under way, even one that logged nothing |
| Reading | With `fill` at a constant zero, the repair would have taken the waiting fill for a standstill, and begun a roll |
| Reading | A fold between a skip's look at the store and its jump could lower the reported share |
| Reading | Paths that were fetched ahead and came in no block had always been dropped. They are now kept when they leave memory, and at a clean stop |
| An independent tester (a model) | The cells can be newer than the log after all: after a rollback, or a crash between a record and its frame. Folding then overwrote filled slots with older leaves. Three more faults lost slices that could not be read for a moment, or took a sound heap for rotten |
| An independent tester (a model) | A node that skips blocks lost the chunks that were on their way. We had judged that a skip need not know where the fill is |

One replay in twenty of the repair's simulation also began to differ. We first blamed the server's real-time steps, and changing those did nothing. A store loads and opens on threads, which numbered its files and drew its failing reads. Each seed now runs on one core.

## Next steps

1. **Let the fill overtake the log.** Today it folds a slot before it fills it, and then replaces those cells.
2. **Write the log past the page cache.** Storing is 2 µs a transfer, and 15 MB of fresh pages a block.
3. **A skipped block leaves the logged paths of every slot that it touches stale,** as a jump does, since it fetches only the hashes at depth 9. Whole paths would keep them linked, for a whole witness.
4. **Old versions keep replaced sparse cells that they cannot see,** which is most of the disk beyond the cells and the log.

## The rule in detail, at `fae65c84`

[The journal](log-of-paths.md) has the reasons and costs. The keys form 256 *slots*, by their first byte. A slot is *kept* if an import, such as the fill's, has reached it since the opening,
or 2% of it is stored. A block with 1,024 paths or more in the other slots stores only the top branch of each, and appends the rest
to this log, as one *slice* for each slot (`path_log/record.rs`). A slot is *closed* while it has slices, and all its paths then go there.

*Folding* verifies a slot's oldest slices again, and writes them below a mask. They count once the last is folded, and after a jump
are stale like any cell. `Store::maintain` folds while the log is over 256 MB and larger than the cells (32 MB and half of them, if a quarter of its keys recur), and from 2 s after the last large change.
An import first folds the slots that it reaches. A *note* in the log then says what has been folded.

- A frame that has not been synced counts only if its slices are whole. So a power cut leaves no hole whose paths are lost.
- No slice is folded over newer cells. So an opening writes down which slices have lost their frames, and which can only fill holes,
  since a note was lost or `728ee5cb` has run. A slot that lacks nothing drops its slices.
- What was reported as held stays so while the log hides it, also in the frames' headers.
- A damaged slice is dropped, and the older paths of its slot are then stale. During an outage or on a full disk nothing is. A file that cannot be opened gets a mark, `NUMBER.unread`, and is read once it can be.
- `728ee5cb` passes over these files. So a clean stop folds them for up to 8 s, and `kestrel db fold` does the rest.
