# A power cut just after an epoch was marked halted the chain

- **Decision.** A validator marks an epoch, and starts its engine, only once the last block of the epoch before is
  synced in its archive.
- **Main figure.** In the audit of `59d6e77`, three honest validators made no block in 60 s.
- **Status.** Fixed.

**How it showed.** A validator learns an epoch's last block from one peer, marks the next epoch, and loses power before
its archive has synced. That peer is a liar, or is gone. The real window is milliseconds, and the audit widened it with a
stuck disk.

**Cause.** The tip is shown before it is on disk. The mark says that this validator may have voted in the next epoch, so
after the restart it fenced off the epoch before. But nobody could now show that this epoch had ended, and ending it
needed the validator's vote.

**Fix.** `Engines::begin` (`consensus/engine/epochs.rs`) waits for the node to sync the tip, and then makes the mark.

**Cost.** Each epoch's engine starts one sync of the archive later. A validator whose archive is stuck stops voting at
the end of the epoch.

**Tests.** `an_epoch_is_not_marked_until_the_last_block_of_the_one_before_is_on_disk`, in
`crates/consensus/tests/cluster/halts.rs`, fails without the fix. The scenario `marked-epoch` is the audit's
reproduction. It depends on timing: in its short form it passed our one run without the fix, in which the power cut did
not take the block.
