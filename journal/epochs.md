# Epochs, and following the tip

Code: `crates/consensus/src/epochs.rs`, `mesh/sorter.rs`, `blocks/`.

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

The engine keeps the votes of two epochs' last few views, and 16 to 48 final blocks for peers that
missed them. History is the node's. A block is written twice here (as a candidate, and as final) and once
more by the node. We have not tried to save those writes.
