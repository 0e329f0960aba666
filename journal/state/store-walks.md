# Making the store readable, and two faults that this turned up

- **Decision.** The store's walks got plain names, worked examples with pictures, and assertions where they rely on an
  invariant. A test forbids import cycles in every crate. Running the store's race test on many more seeds found a
  deadlock.
- **Main figure.** A block takes the same CPU time as before: 82 to 90 ms, against 84 to 96 ms. The race test hung on 3 of
  its first 87 seeds before the fix, and passed on all of 300 after it.
- **Status.** Current.

Code: `crates/store/src/draft/walk.rs`, `crates/store/src/api/scrub.rs` and `xtask/tests/modules.rs`.

## The problem

The store's functions were short, but a reader could not follow them. The walk that finds what a change does to the tree
passed `old`, `want` and `sources` down a recursion, collected `tickets`, and ran in two modes without saying so. Names
such as *graft*, *patrol*, *salvage* and *place* had to be learnt from the code.

## What we changed

| Before | Now |
|---|---|
| `writer.rs`, `draft/graft.rs`, `draft/cell.rs`, `read/cut.rs` | `commit.rs`, `draft/walk.rs`, `draft/rewrite.rs`, `read/extract.rs` |
| `Place`, `Ticket`, `Sources`, `Want` | `Cursor`, `CellRef`, `Revealed`, `Selection` |
| patrol, salvage, upkeep | scrub, stale state, maintenance |
| An example in a comment, which nothing checked | A table of the walk's five cases, and an example whose records a test compares with the code's |
| Edits were made without reading their cell, on an argument in a comment | An assertion that the cell is complete and has the hash that the block saw. It stays on in a release build |

This added lines. We kept the algorithm, since [its design was measured](store-cells.md) and a model test holds it.

`kestrel-lab bench state --accounts 5000000 --blocks 150 --cores 1 --turns 1` ran the builds of `c2969bb` and `aac77af`
side by side, with their files in memory, for the seeds 1, 2 and 3. The machine had a load average of about 90 on 32
cores, so only CPU time is given. The later build also has [a new hashing kernel](standalone-state.md).

| | Before | After |
|---|---|---|
| A full node's CPU for a block, ms | 96, 89, 84 | 90, 86, 82 |
| A joiner's CPU for a block, ms | 96, 80, 98 | 99, 77, 102 |
| Millions of accounts imported for a second of CPU | 2.0, 2.2, 1.4 | 1.7, 2.3, 1.6 |
| MB written for a block | 3.68, 3.68, 3.76 | the same |

## Import cycles

Cargo forbids cycles between crates, but not between the modules of one. The test parses each crate, follows every path
through its re-exports to the module that defines the item, and looks for a cycle among siblings. A parent and its own
children may use each other, since a type is often implemented across a folder. The first run reported 26 cycles in nine
crates. A search for `use crate::NAME` would have missed the nine in `ledger`, whose modules import everything through
the crate's root. The test does not see a path inside a macro's arguments, or a method that is implemented in a sibling.

## Two faults

Both were older than this work. The race test runs blocks, jumps, a fill, readers and power cuts on threads of their own.
It has four seeds by default, and a seed does not fix its timing.

**The store reported too much as saved, for a moment.** The test failed once, on a busy machine. A jump to a new root
makes all of the state stale. The store wrote the jump's frame to the log, and only then lowered the share that it reports
as saved. A power cut between the two could leave less than had just been reported. No data was lost, since stale state
counts again after a fill has compared it. We could have widened the test's excuse for jumps, but the report is a promise,
so the share is now lowered before the frame is written (`aac77af`). A test without threads asks for it during that write.

**Two threads could deadlock over a damaged cell.** To see how rare the first fault was, we ran 120 seeds on two cores,
and the seeds 2, 35 and 86 never ended. One statement took a copy of the list of damaged cells and then the writer's
lock:

    let (damaged, watch) = (cells.damaged.lock().clone(), self.0.writer.lock().watch());

Rust keeps both guards until the end of the statement. So this thread held the list while it waited for the writer's
lock, and another held that lock while it waited for the list. Every later block would then have waited for ever, on a
node whose only fault was one bad sector. The documented order of the locks was right, and the line did not look as if
it broke it. It is now two statements (`f238263`), and a test starts the second thread while the first is writing its
frame. We searched the store for other lines that take two locks, and found one, which keeps the order.

**What we got wrong** was to take four passing seeds of a threaded test for evidence. Only one of the four flips bits, and
the deadlock needs two threads to repair damage at the same moment. That became likely when three runs shared two cores.
