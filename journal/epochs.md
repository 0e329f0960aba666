# Epochs, and following the tip

Code: `crates/consensus/src/engine/epochs.rs`, `transport/demux.rs`, `blocks/`.

## The problem

An engine has one fixed set of validators, so there is one engine an epoch. Something must stop one
and start the next. The same node may also start with no history, come back after an hour, be added to
the set or be removed from it.

## One input for all of it

Consensus watches the node's verified tip and nothing else. If the block after the tip is in a later
epoch, the running engine is dropped and a new one starts there. If the tip is beyond what consensus has
itself delivered, it becomes the floor of the block store, and its certificate is fed to the engine as if
from a peer. A normal boundary, a blank start and a return from an outage run the same few lines.

The alternative was to switch on our own final blocks and to treat a jump as a special case. That is
two paths, of which one would rarely run. The price of ours is that a boundary waits for the node to take
the block.

A blank node starts at once, at genesis, and is moved when its tip arrives. Dialing and the
[fence](double-signing.md) thus run while the tip is being fetched. The floor's block is handed over with the floor,
since the engine would otherwise download it again.

## At a boundary

- **Votes that come early are kept.** Nodes switch at slightly different times and a vote is sent
  only once. The library's multiplexer drops messages for an epoch that is not open, so we sort them
  ourselves and keep each peer's last 8.
- **The last block may be notarized and not final.** The next leader must then propose it again. It
  waits for the block time first, and normally the epoch ends meanwhile. The repeat goes through the
  guard like any proposal.
- **An absent first leader cannot be skipped**, as a new engine has heard from nobody. That costs the
  1.5 s timeout. The worst gap measured was 2.1 s, with a third absent ([pacing.md](pacing.md)). We
  thought of feeding the new engine made-up signs of life, and left it, since the time is made up.
- **Newcomers connect ahead.** They enter the mesh when their change is in a final header, and clear
  their fence against the old set, so that they may vote in their first view.

## Disk

The engine keeps the votes of two epochs' last few views, and the candidate blocks of the last few
dozen. History is the node's.

At first the library's store of *final* blocks was on disk too, as it expects. Then two joins missed
their limits (6.0 s against 5, and 10.4 s against 10) on a machine at a load of about 150. We did not find the
exact cause: the whole chain stalled for seconds there. But it made us count consensus's syncs with `strace`, and
slow each of a joiner's syncs by 20 ms (real nodes, 1 blank of 4, loopback, empty blocks, a busy machine):

| Final blocks | Syncs in the first 3 s | Syncs a block | On duty with slow syncs: 5 joins |
|---|---|---|---|
| on disk | 151 | 19 | 2.6 to 4.1 s, median 2.95 |
| in memory | 121 | 14 | 1.9 to 2.2 s, median 2.09 |

Final blocks are now held in memory, the last 8. A candidate is already synced, and stays until the node
has archived it. At every start we delete the library's note of how far it got and move it to the node's
tip, so a restart is one more case of the leap above.

The library also makes ten files when it first stores a block of an epoch, which was between that
epoch's first proposal and our vote. We now provoke that as soon as the epoch begins.

The engine panics on a corrupt file, and release builds abort on a panic, so a few flipped bytes kept a
validator down for good. Now the panic leaves a report, the process replaces itself, and the files are set aside
(`damage.rs`). Checking every file at each start instead would slow every start, and miss later damage. It
rests on the wording of the engine's panics, which is fragile: our first list missed one, and 4 of 10
trials aborted. With that added, 13 of 13 trials with 1 to 200 flipped bytes were on duty within 2 s of their last start.

Two costs remain that we cannot remove from outside. The library's runtime calls `syncfs` when it starts, which
waits for every other writer on the file system; that is one reason why consensus has threads of its own. And a node
that is killed within a block or two of a leap looks, at its next start, for the files of every epoch
that it leapt over. On a chain that is a year old that would take minutes, once (reasoned).
