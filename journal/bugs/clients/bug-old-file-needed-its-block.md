# An earlier release's paid file needed its block

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**Such a file is now confirmed by the header alone if its payments were all that the block held. Otherwise it still needs the block, and that stays open.**

**How it showed.** An independent tester (a model) ran paid `--once` files of `441817a2` and `385e602` at a follower with `--fill off`. They failed with "may or may not be paid".

**Cause.** They hold a height and no digest. So [the check for abandoned blocks](bug-refusal-passed-for-a-standing-block.md) reads the block, which that node never gets.
If all nodes have dropped the block, the file is believed, even if the block was abandoned.

**The attempt.** A header has the hash of its block's transfers, and outlasts them. If that is the hash of just the file's rows, and the header is on the chain, they stand.
If it is the hash of nothing, the file is no longer believed. That is only the nodes' word, so it leads to doubt and never to a new payment.

**A second attempt.** Before a dropped block is believed, the receivers' accounts are read. One that has never spent and holds less than its amount puts the file in doubt.
That catches a new address, and says nothing of a receiver with other money. Its test is `an_earlier_releases_payment_is_not_called_final_if_its_receiver_has_never_had_the_amount`.

**Why no more.** The hash is of the whole list, so it says nothing of one transfer among others. The file's own time against the header's was rejected unbuilt, since a copy changes the one and
a wrong clock the other. To believe every refusal is the bug above. To believe no dropped block would fail every old, paid file on chains that never abandoned anything.

**Cost.** The header is asked for only after the 30 s for the block.

**Tests.** `an_earlier_releases_payment_that_was_alone_in_its_block_is_confirmed_by_the_header` and the next one in `cli/tests/cli/standing.rs` failed before. Two more are expected to fail.
