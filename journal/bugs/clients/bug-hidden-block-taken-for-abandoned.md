# `send` took a hidden final block for an abandoned one

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**A poll that ends below a payment's block does not prove that the chain has abandoned it, so `send` now waits for the chain to reach that height.**

**How it showed.** An outside check of the promises ran four validators of `b4bc70fd`, of which one was down and one hid finality.
A payment with nonce 16 was reported final in block 18, which the others then lacked for 20 s. The key's next `send` signed nonce 16 again.
It later said, truly, `not paid, and safe to make again`. That run of 2,199 payments had no wrong or double payment.

**Cause.** `sender_after` in `cli/send/standing.rs` accepted a quorum's word that the chain ends below a block that the key's record had
seen. With one liar, a quorum can say so of a final block. The same step reopened the rows of a `--once` file.

**Options.**

| Evidence of an abandonment | Verdict |
|---|---|
| A lower block with a later timestamp | Safety assumes nothing of timestamps |
| The chain advances below that height | So it does while hidden blocks come to light |
| Only another block at that height | Sound, but after a restore of a day-old backup every key would wait for a day |
| **That, or a poll that ends two epochs lower** | Liars cannot hide the end of an epoch from a quorum that goes on to the next |

**Cost.** After an abandonment, a key's next command may wait for up to 120 blocks. With longer epochs it fails until the chain is that near, unless it is given `--accept-abandoned`.

**Tests.** `a_final_block_that_is_hidden_is_not_taken_for_abandoned`, in `cli/tests/cli/standing.rs`. Two tests in `verdicts.rs` expected a payment in the very next block. They keep that case with the flag, and have one without.
