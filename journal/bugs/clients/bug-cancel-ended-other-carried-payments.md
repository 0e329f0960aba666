# On a new chain, one cancel ended the key's other payments

**Each payment that is made anew after a refounding tries the key's nonces from the first on, and so met every cancel.** On such a chain a cancel now names its payment, and the successors of other payments pass it.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** Three withdrawals were paid in blocks that a refounding left out. The first was cancelled. The other two then exited with 5, "a cancel took its nonce", and could never be paid.

**The cause.** Copies pay once between them because they all try the same nonces in the same order. A cancel said only which nonces it took, so any payment that came to one had to take it for its own.

**The options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Begin each payment at the key's next nonce | Two copies would begin at different ones, and both pay |
| Send no cancel for a payment that was never carried over | A copy with `--carry-over` could pay, and the cancel of any new payment would still end the others |
| Name the payment in the cancel's reference | Earlier releases and the other clients would not take that for a cancel, and would sign anew |
| Name it by its ticket | Copies that `441817a2` has signed anew have different tickets (*reasoned*), so one could pass its own cancel |
| **The salt has a mark and four bytes of a hash of the payees and amounts** | All copies have those, and every release still reads a cancel |

A payment that still has its first nonce is ended by any cancel, as before, and so is every payment on a chain that continues none. The TypeScript and Python clients carry nothing over, and are unchanged.

The name first covered only each row's first payee and amount. Another independent tester (a model) then ended a payment with another reference, and a split with other later parts. It now covers every part and reference.

**What stays.** Equal payments share the name, so the cancel of one still ends the other, which then says so. A copy that `d595354a` runs still stops at any cancel, and so exits with 5 for what an upgraded copy pays.

**The tests** are `on_a_new_chain_a_cancel_ends_only_its_own_payment_of_those_that_are_made_anew`, and `on_a_new_chain_a_cancel_spares_a_payment_that_differs_only_in_its_reference_or_a_later_part`.
