# Carrying a payment over was retried for ever once the first blocks were dropped

**It now exits with 4, and says to ask a node that keeps the history.** It still needs those blocks.

**Who found it.** An independent tester (a model), soon after [the fix for lost accounts](bug-lost-account-paid-again.md).

**How it showed.** `d595354a` had made a new chain's genesis, and the nodes had dropped block 1. An open payment could be neither carried over nor cancelled, and exited with 1, on which the manual's loop goes on.

**The cause.** That genesis does not say that every account came through, so the payer reads the new chain from block 1 for its first nonce.

**Why it needs them** (*reasoned*). An account that has kept its nonce n and not paid since looks the same as one that was declared lost and has paid n times. Taking it for the first is what paid twice.

**The test** is `a_payment_that_needs_the_new_chains_first_blocks_says_so_and_ends_the_retries`.
