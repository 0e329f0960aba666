# A key's record vouched for a nonce whose block was abandoned

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**A successor skips the nonces that the record saw go to other payments, and nothing checked that those still stood.** Now none is skipped if the chain has another block in their place.

**How it showed.** An independent tester (a model) paid with nonces 0 and 1, and abandoned the block of the second. On another machine, an open file then paid its successor with nonce 1.
Its copy, beside the first record, skipped that nonce and paid with 2. The receiver had 600 for 300.

**Fix.** Each command hands the range of such nonces on to the next, so each first checks the block of the record's last payment. That alone leaves two ways round:

- The last payment may have been signed before the abandonment and settled after it. So a payment keeps the digest of the block that it `follows`, which is checked too.
- A successor may have skipped before the abandonment. So its file keeps the digest of the last block that it has skipped.

**Cost.** Each `send` after a key's first asks for one more account and up to two headers. Files and records have a new, optional field. If the check fails, the range starts anew,
and a successor then needs the blocks of the nonces before it. As [for a file's own block](bug-abandoned-payment-called-final.md), a node can conceal an abandonment with the old header,
and a block counts as standing if the nodes give neither it nor its header.

**Tests.** `a_successor_skips_no_nonce_for_a_payment_that_was_abandoned` and `copies_of_a_file_pay_once_though_the_block_of_a_skipped_nonce_is_abandoned`.
