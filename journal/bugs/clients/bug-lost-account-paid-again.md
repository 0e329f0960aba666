# A paid name paid again after its account was declared lost

**The payer took the sender's first nonce on the new chain as proof of what the old one had paid, but a lost account begins again at 0.** Nonce 0 now proves something only if the genesis says that no account was lost.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** A payment was final in a kept block, but its command had not waited. One flipped bit cost the sender's account, and the chain was founded anew with `--declare-lost`. With new funds, the same command paid again: 600 for 300. With a deadline it exited with 5, "never paid".

**The cause.** Nothing that a client can read told a lost account from one that had never paid.

**The fix.** [The genesis now says when every account has come through](../../clients/payments-across-a-refounding.md#the-payers-word-and-lost-accounts). Without that word, the payer reads the new chain's blocks for the first nonce, and exits with 4 if that is 0,
unless the payment was signed after the last kept block. That holds for payrolls, `submit` and `cancel` too.

**The tests** are `the_nonce_of_an_account_that_was_declared_lost_proves_nothing` and `the_loss_of_other_accounts_holds_up_no_payment_that_is_proven_unpaid`.
