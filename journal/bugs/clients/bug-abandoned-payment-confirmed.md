# A refounding confirmed a payment of an abandoned block

**A saved outcome was believed if its height was kept, although the kept block was another.** It is now checked against the sender's nonce on the new chain, as on its own.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** A chain of `728ee5cb` had used `--abandon-above`, which took back a payment. After the refounding that the changelog asks for, `send` printed `final at 7`, and the payee had nothing.

**The cause.** The genesis names only the last kept block, so the digest was compared only at that very height. The check of the nonce was left out for an earlier chain.

**The fix.** If the new chain has not used a nonce that the file calls used, the command exits with 4 and says to look in the old blocks. It signs nothing, since an account that was declared lost looks the same.
The key's next payment takes that very nonce, so its folder keeps the lowest nonce that it has sent on the new chain. To read that from the blocks instead could take hours for each old payment.

**What remains** (*reasoned*). If another payment took that nonce in the history that was kept, or from another folder, nothing speaks against the file. The new chain has no old headers, and before protocol 3 no leaves of blocks. To ask for the old blocks before every confirmation would hold up all payers for the sake of chains with two histories.

**The test** is `a_payment_of_an_abandoned_block_is_not_confirmed_by_a_chain_that_keeps_its_height`.
