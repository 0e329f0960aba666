# A leap to a tip that was only in memory

- **Decision.** Consensus skips ahead to a tip from peers, which we call a leap, only once the archive has synced that tip.
- **Main figure.** After half a minute with an unwritable archive on three of four validators, a restart and one lost disk
  halted the chain for good in four of six runs. No node served the last 30 to 50 final blocks.
- **Status.** Fixed.

**How it showed.** A tester made the file of blocks read-only on three validators, which went on voting. Then the fourth
lost its disk, and the three restarted with the file writable. Their tips stayed at 3, although 35 to 53 had been final.
Two such validators were enough if a third was down meanwhile.

**Cause.** A node shows a new tip before it has written it. Consensus leapt to each such tip, and deleted its copies of
the blocks below. After the restart the tip was the old one. Consensus had the newest certificate, but could not close the
gap below it, and so delivered nothing. The blocks were still in `data/chain/voted/`, which
[is read downwards from the tip](bug-voted-blocks-deleted.md).

**Fix.** The leap waits until the tip is on disk. Consensus deletes blocks in only two places, after a delivery and in a
leap, and both now follow a sync of the archive. While the archive fails, the validator keeps every block, and votes until
the epoch ends.

A developer found a second loss in the same place. The blocks that a leap skips went to the archive without their
certificates, which were then deleted. After a long failure no node might have had any for over 1,024 blocks in a row, and
such blocks cannot be proven to a client. The certificates now go with them.

**Cost.** A validator that has fallen behind waits for one sync before it leaps. While its archive fails, `data/consensus`
grows by each block. No format or message changes.

A chain that an earlier build has halted so goes on if you make an empty folder `data/consensus/damaged` on each
validator and restart it. That puts the voted blocks back into consensus.

**Tests.** `validators_whose_archives_were_stuck_bring_back_every_block_after_a_restart` and
`a_validator_that_skips_to_a_tip_hands_over_its_certificates_too`, in `crates/consensus/tests/cluster/halts.rs`. Each
failed without its part of the fix.
