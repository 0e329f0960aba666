# `send` took a hidden final block for an abandoned one

**This is open.** A poll that ends below a payment's block does not prove that the chain has abandoned it.

**How it showed.** An outside check of the promises ran four validators of `b4bc70fd`, of which one was down and one hid finality.
A payment with nonce 16 was reported final in block 18, which the others then lacked for 20 s. The key's next `send` signed nonce 16 again.
It later said, truly, `not paid, and safe to make again`. That run of 2,199 payments had no wrong or double payment.

**Cause,** by reading. `sender_after` in `cli/send/standing.rs` accepts a quorum's word that the chain ends below a block that the key's record has
seen. With one liar, a quorum can say so of a final block. The same step reopens the rows of a `--once` file, and whether that can pay twice is not known.

**To try.** Demand another block at that height, or a final block above it with the nonce still free, and wait otherwise.
No fix has been tried, and it has no test yet.
