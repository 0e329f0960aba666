# On an old chain, a joiner that restarted early hung for minutes

> **Replaced.** See [vote-log](../../consensus/vote-log.md).

- **Decision.** At its start, consensus cuts the range of epochs that its store of recent blocks must search to the
  newest 17, and deletes the files of older ones.
- **Main figure.** On a chain a year old, the audit of `59d6e77` saw such a validator not vote for over 500 s. It now
  votes within seconds on a chain of a billion epochs.
- **Status.** Fixed.

**How it showed.** A blank validator joins, and is restarted before two more blocks are final. On a halted chain that is
any time, and the runbook has operators start blank validators on a halted chain.

**Cause.** The engine's store of recent blocks, *marshal*, notes the lowest and the highest epoch that it has written
to. At its start it looks for 15 folders for every epoch between them. After a leap the lowest is still that of genesis,
until more blocks are final.

**Fix.** `drop_epochs_leapt_over` (`consensus/blocks/start.rs`) raises the lowest epoch in that note. A first fix went by
the newest epoch that the validator had marked. But the leap is written before the mark, so a crash between the two
still hung. It now goes by the note's own highest epoch. The files below can go, because [voted blocks are kept
elsewhere](bug-voted-blocks-deleted.md).

**Cost.** It writes marshal's private metadata, so a new release of the engine may break it. The tests would show that.

**Tests.** `a_joiner_of_an_old_chain_that_restarts_before_its_first_blocks_votes_at_once` and
`a_joiner_of_an_old_chain_that_restarts_before_marking_its_epoch_votes_at_once`, in `crates/consensus/tests/cluster/halts.rs`. Without the fix neither
ends.

**Who found it.** The audit of `59d6e77`.
