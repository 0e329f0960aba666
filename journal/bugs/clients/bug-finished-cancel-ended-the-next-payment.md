# A cancel that had returned ended the key's next payment

**If its target lapsed first, `cancel` succeeded and left its own bundle with the node.** A cancel that has been sent now ends only once its own nonces are used.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** A payment with a deadline of 4 s lacked funds, and was cancelled. The key's next payment took the same nonce, lost to the cancel, and exited with 5.

**The cause.** Cancels were sent in the place of the payments, by code that the state machine could not see. So it stopped as soon as the payments had ended.

**The fix.** [Cancelling is a part of the machine](../../clients/cancelling-in-the-machine.md) in all three clients. No payment lapses there once a cancel for its nonce has been given to a node. That costs a few blocks and the cancel's fees.
A `cancel` that is killed or gives up can still leave its bundle behind (*reasoned*). The payment that this ends says so, and is not paid.

**The tests** are `a_cancel_whose_payment_lapses_first_does_not_end_the_keys_next_one`, which fails on `d595354a`, and a transcript in `clients/transcripts/cancels.json`.
