# A test lost the leaf of fees, once in sixteen runs

`an_account_that_no_disk_has_is_named_and_stops_no_other_payment` failed in one run of CI: four validators held a payment for 140 s and never made it final. Thirteen runs of it alone passed.

**The wrong guess.** We suspected that day's changes to the mempool and to queries.

**The cause.** The test loses the sixteenth of the keys that holds a payee, and its accounts come from a random seed. The log named the range `90/4`, and the key of the leaf of fees begins with `99`.
[No payment passes without that leaf](../../clients/protocol-3-in-the-node.md#storing-the-coming-leaves), which the list of limits did not say.

**The fix.** The test picks a payee outside that range, and asserts what it did before. The limit is now in the list. We did not force the range to see the failure again.
