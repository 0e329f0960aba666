# `send --once` called a payment final whose block was abandoned

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**After `db restore --abandon-above`, a payer's file still spoke for a block that the chain had taken back.** A saved outcome is now checked against the chain before it is repeated.

**How it showed.** It was a known caveat. An independent tester (a model) showed `final at 9` while the receiver had nothing (K20).

**Fix.** The file keeps the digest of its newest block. The outcome stands if the nonce is still used and any node's header has that digest. Headers outlast blocks, so pruning does
no harm. A row is reopened only on proof: a verified account whose nonce is free, a poll by which the chain is shorter, or a verified block without it. Its same bytes are then sent
again. If the headers differ and the block is gone, the command fails. To verify the header itself would take every header from the newest down, which is 10 GB a year.

The record had the same fault: it waited for an abandoned height. Such payments are now withdrawn from it, and only their own commands send them again.

**Cost.** One or two requests for a file that is paid. A lying node can conceal an abandonment by giving the old header, if the key has since used the nonce again. A file of an earlier release has
no digest, so there the check needs the block.

**Tests.** `a_payment_whose_block_was_abandoned_is_made_again_before_it_is_called_final` and the two after it in `verdicts.rs` failed without the fix.
