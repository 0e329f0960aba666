# Recovery in the node: no restart, no census, no mark

- **Decision.** The node leaves holes, jumps and the keeping of blocks to [one repair](one-way-to-recover.md). It no longer
  restarts itself to change states, and asks no validator for leave to jump. `385e602` is the last commit with all of the old ways.
- **Main figure.** The change took 9,884 lines out of `crates/node`, tests included, and added 200.

## The problem

Six watchers ran beside each node, and six of its errors meant "start me again". They rested on unsigned reports of who was
complete, so each had a timer against liars. The checker had to excuse both the restarts and the minutes that they took.

## A state without its block

A state that was copied by hand said `complete`, and refused queries until a block confirmed it. A crash can leave the same
files, and a restart must not look like a loss.

| Option | |
|---|---|
| Mark snapshots with a file, as before | Misses every copy by hand |
| Write no state before its block is synced | A hung sync of the archive would stop the node after 16 blocks, where it now goes on |
| Show no height until it is confirmed | Hides how old a restored snapshot is |
| **Say `opening` until it is confirmed** | That already means "cannot say yet" to the checker and the runbook. The mark goes |

The two in the middle were judged by reading, and not built.

## A file that is deleted under a running node

The node has it open, so no read fails. It went on calling itself durable until the scrub came to that piece, which can take
12 hours. Each step of the scrub now lists the folder, and checks any piece that has lost a file. That is every 4 s.

## Earlier folders

`tests/pins/unsealed-network.tar.xz` has six homes that a release build of `385e602` wrote. Each opens with all that it
held. The one that had jumped also brings back the whole state when every validator's is gone. A folder with a kept state is
refused untouched. To finish a rewind would have meant keeping the code that was to go.

## What real processes showed

Of 61 tests on real nodes, 53 passed on the first build.

| Failed | Cause |
|---|---|
| Another chain's state gave `final block is invalid` | A start executed the next block before it compared the head with the archive. The census had hidden that by refusing the skip |
| `db verify` failed just after a repair | The node was stopped before it had sealed the range again. A clean stop now seals for up to a second |
| `db verify` said that 0 cells and 0 files were damaged | On a halted chain no frame recorded that the search for damage had ended |
| Unchanged accounts stayed missing beside a lost block | A roll asked for blocks that it did not need |
| Two tests of deleted behaviour | A timed-out read now counts as damage and does not end the node, and the log is read past the page cache |
| Two new tests | They asked the wrong port |

Two more showed later. A node gave clients the blocks that it keeps beyond `history_blocks` for its pieces, where the API
promises a 410. Only peers get those now. And if the end of the log cannot be read at a start, the node cuts it off and
executes those blocks again. No account is lost, but `db verify` names that segment as damaged until the node has merged past
it, which takes some blocks. The test now waits for that, as it had once waited for the kept state to go.

In `two-rotten-backups`, which had left the chain halted, 50,340 accounts were rolled in 0.9 s. That node was complete 4.2 s
after its start, in one run of a debug build.

The first batch of scenarios shared three cores between four runs, a build and ten test networks. Four of its eight finished runs
timed out before all nodes were complete. With two or three runs on those cores, all four passed with the same seed. Filling, sealing
and rolling are background work, so a machine that cannot keep up with its votes repairs slowly too.

## Tests that need a privilege

The tests of a full disk passed without doing anything where no file system could be mounted. The built-in harness cannot
skip at run time, and a probe in a build script would run in every release build. So they are a test program of their
own, on `libtest-mimic`, which reports them as ignored.

113 planted bugs went with the code that they were in, and ten were ported or replaced.

## The rule in detail, at `fae65c84`

A node is *durable* if it is complete, its pieces cover all keys, and it holds the blocks above them and the history that it is
set to keep. It fetches the blocks above its pieces once they have been lacking for 3 s, unless they span over 32,768 heights. Beyond
4 MB, that waits while the fill gains 1% a second. It also leaves room on the disk for another copy of the state. A
complete node that lacks such a block or a piece also seals its state anew.

A lag that takes under 1.5 s is replayed, and so is each block that a complete node has on its disk. Otherwise the node
jumps to the tip if its store is empty, or a peer shows a path under the tip's root. While a node with 99% of the state
can replay, peers must show it eight arbitrary keys. A node also jumps if:

- its head has not moved for 3 s, no roll at that height helps, and some disk has a newer piece; or
- it is complete, the chain has no account fee, and the replay would take over five minutes and longer than a roll.

A node with 99% of the state or more seals before it jumps, and replays meanwhile, unless it has pieces of all keys and the blocks above them.

Each jump sets the fill back. So after two that were not followed by eight blocks on time, a node replays up to three quarters of
`retain_blocks`, unless six replays in a row fail or blocks shrink by a third.
