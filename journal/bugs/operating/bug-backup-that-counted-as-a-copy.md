# A backup counted as a copy when it was gone, or of another chain

**A folder in `backups` is now offered to peers only while it is there, and only below the first block that differs from the node's proven headers.**

Peers count offers to decide whether old blocks are scarce, and so whether a node is ready. A block was compared with the proven header only when it was
read, which a count never does.

- **Another chain's folder,** or one from the abandoned side of a fork, was offered whole, with no warning. On real processes a node with such a folder
  answered `not_yet_available` for a block that it could never give. Each listing now compares the newest common header, and if that differs, finds the fork by halving.
  Refusing the whole folder would be simpler, but after a fork its older part may be the only history.
- **A folder that was unmounted or deleted** stayed on offer until a restart, since a listing looked only at the heights that the last one lacked. This was found
  by reading. A listing now starts anew if the folder's newest block is below what was known.

Single files that vanish or rot below the newest still show only when a block is read, as in the node's own archive.

## Payers after a fork

After `db restore --abandon-above`, `send --once` printed `final at 132` for a payment that had been taken back, since its file holds that proof. The key's record
also kept that nonce as settled, so the next payment was not recorded. A deliberate fork is beyond the fault model, so the runbook tells payers what to do.

## What held

One file of a folder was damaged at random, 31 times. Each restore gave the right root or was refused and left no data, and another backup mended the folder,
but for the six times that a block below the pieces was hit. Killed runs, failing writes and a source that was wiped under `--follow` lost nothing.
