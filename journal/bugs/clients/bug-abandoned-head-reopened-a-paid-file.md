# An abandoned history had a paid file paid again

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**Beside a follower that had missed `--abandon-above`, a `--once` file that the new chain had paid was paid twice.** `send` now reopens a payment only if the history that denies it makes another block.

**Who found it.** An independent tester (a model). The follower was at height 41, and the new chain at 7.

**Cause.** The follower called its last block current. [The check for abandoned blocks](bug-refusal-passed-for-a-standing-block.md) began there, took the true block for abandoned, found a rival in the old history, and signed a successor.

**Fix.** Before the first outcome is taken back, the command waits for the next height, and checks again from there. To go by the answer's age would lock out every payer with a wrong clock.

**What stays open.** A liar can hold back the old history's last block, and show it as new. A payment that is still open has no saved block to set against that history at all.
[The libraries' entry](bug-libraries-believed-an-abandoned-block.md) says why.

**Cost.** One block, after an abandonment.

**Test.** `a_paid_file_is_not_paid_again_on_the_word_of_an_abandoned_history`.
