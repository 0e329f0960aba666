# An old balance passed for recent on the poll of a retired set

Validators that were cut off at their set's last block still attested that nothing came after it. A client now never takes
that block for the newest.

**How it showed.** Two of four validators were replaced, and three of the old set were cut off at the handover. The new set
went on, and made a payment. A node with no key hid the handover, and fetched attestations from the three. `kestrel balance`
printed the balance from before the payment as verified.

**Who found it.** A developer suspected it by reading [the fix for old balances](../clients/bug-old-balance.md), and a tester showed it
on `e69ea2a`.

**The cause.** A poll proves that a height is the newest because the same set must vote on the next block. That does not
hold for a set's last block.

**The fix.** If the answer's block is a handover, both clients ask for a higher one, which makes them learn the new set.

**The cost.** Such a call waits for one more block and another poll. It fails on a chain that has halted at a handover.

**The tests** are `the_last_block_of_a_set_does_not_pass_for_recent_on_that_sets_word` in `crates/cli`, and one of that name
in TypeScript. Both failed without the fix.
