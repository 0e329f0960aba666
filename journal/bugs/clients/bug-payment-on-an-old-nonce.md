# One old answer left a payment that nobody could settle

**A payment could be signed on an answer of any age, if no other node had a newer one just then.** If the answer's block is dated
30 s or more from the clock, both clients now ask for [a quorum's word](bug-old-balance.md) on the newest block first.

**How it showed.** An exchange's own node was down for 2 s. Its other node replayed one true answer, from before the wallet's last
payment. The command signed that used nonce. The block that would prove the conflict had left every node's history, so each later
run failed with "may or may not be paid". Nothing was paid twice.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** We had argued that an old nonce is harmless, since it ends in a proven conflict. That needs the old block.

**The cost.** With a clock that is 30 s wrong, a payment takes a poll longer, which is half a second or more. On a chain that has
been halted for 30 s, a new payment needs a quorum to be in touch.

**The tests** are `no_payment_is_signed_on_an_old_answer_without_a_quorums_word` in `crates/cli`, and "no payment is prepared on an
old answer without a quorum's word" in `clients/typescript/test/faults.test.ts`. Both failed without the fix.
