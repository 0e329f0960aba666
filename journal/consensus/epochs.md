# Epochs, and following the tip

- **Decision.** Consensus watches one input, the node's *tip*, which is the newest final block that it has verified. The
  end of an epoch, a start with an empty disk and a return from an outage all run the same code.
- **Main figure.** The longest gap between blocks at the end of an epoch was 2.1 s, with a third of the validators
  absent. Keeping the engine's final blocks in memory cut its disk syncs from 19 to 14 a block.
- **Status.** Current. An absent first leader [is now skipped](collectors.md#votes).

Code: `crates/consensus/src/engine/epochs.rs`, `transport/demux.rs`, `blocks/`.

## The problem

The *engine*, the library that runs the consensus protocol, works with one fixed set of validators. The set can change
after each *epoch*, a fixed number of blocks, so there is one engine for each epoch. Something must stop one engine and
start the next. The same node may also start with no history, come back after an hour, be added to the set, or be
removed from it.

## One input for all of it

If the block after the tip is in a later epoch, the running engine is dropped and a new one starts there. If the tip is
beyond what consensus has delivered itself, it becomes the *floor* of the engine's store of blocks, below which nothing
is fetched. Its certificate is then given to the engine as if it came from a peer. Those few lines cover every case.

The alternative was to switch epochs on the blocks that this node finalizes itself, and to treat skipping ahead as a
special case. That makes two paths, of which one would rarely run. The price of our design is that the next epoch waits
for the node to accept the last block.

A node with an empty disk starts consensus at once, at genesis, and is moved forward when its tip arrives. So it dials
its peers, and asks them [what it may safely sign](double-signing.md), while the tip is still being fetched. The tip's
block is handed to the engine with the floor, since the engine would otherwise download it again.

## At a boundary

- **Votes that come early are kept.** Nodes switch epochs at slightly different times, and a vote is sent only once. The
  library's multiplexer drops messages for an epoch that is not open. So we sort messages ourselves, and keep each
  peer's last 8.
- **The last block may be notarized but not final.** The next leader must then propose it again. It first waits for one
  block time, and normally the epoch ends meanwhile. The repeat passes [the signing guard](signing-guard.md) like any
  proposal.
- **An absent first leader could not be skipped**, because a new engine has heard from nobody. That cost the timeout of
  1.5 s. The [worst gap that we measured](pacing.md) was 2.1 s, with a third absent. We thought of feeding the new
  engine artificial signs of life, but left it then, since later blocks make up the time.
- **New validators connect in advance.** They join the validators' network as soon as their admission is in a final
  header. They ask the old set what they may sign, so that they can vote in their first view.

## Disk

The engine keeps the votes of the last few views of two epochs, and the proposed blocks of the last few dozen views. The
node keeps the history.

At first the library's store of *final* blocks was on disk too, as the library expects. Then two joins missed their time
limits (6.0 s against 5, and 10.4 s against 10), on a machine with a load average of about 150. We did not find the
exact cause, since the whole chain stalled for seconds there. But it made us count the syncs of consensus with `strace`,
and slow each of a joiner's syncs by 20 ms. These are real nodes on loopback, with 1 joiner among 4, empty blocks and a
busy machine:

| Final blocks | Syncs in the first 3 s | Syncs a block | On duty with slow syncs: 5 joins |
|---|---|---|---|
| on disk | 151 | 19 | 2.6 to 4.1 s, median 2.95 |
| in memory | 121 | 14 | 1.9 to 2.2 s, median 2.09 |

The last 8 final blocks are now held in memory. Each was already synced as a proposal, and that copy stays until the
node has archived it. At every start we delete the library's record of how far it got, and move it to the node's tip. A
restart is then one more case of skipping ahead.

The library also creates ten files when it first stores a block of an epoch. That used to fall between the epoch's first
proposal and our vote. We now trigger it as soon as the epoch begins.

The engine panics on a corrupt file, and release builds abort on a panic, so a few flipped bytes kept a validator down
permanently. Now the panic leaves a report, the process restarts itself, and the files are set aside (`damage.rs`).
Checking every file at each start would slow every start, and would miss later damage. Our way depends on the wording of
the engine's panics, which is fragile. Our first list missed one message, and 4 of 10 trials aborted. With that one
added, 13 of 13 trials with 1 to 200 flipped bytes were on duty within 2 s of their last start.

Two costs remain that we cannot remove from outside the library. Its runtime calls `syncfs` when it starts, which waits
for every other writer on the file system. That is one reason why consensus has threads of its own. And if a node is
killed within a block or two of skipping ahead, its next start looks for the files of every epoch that it skipped. On a
chain that is a year old, that would take minutes, once (reasoned).
