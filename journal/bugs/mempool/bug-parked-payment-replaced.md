# A later equal payment replaced one that was parked

**A parked transfer now keeps its signature if an equal one is sent to the same node.** Before, the later signature took its place.

**How it showed.** A payment was parked for a missing nonce. After 30 s the same payment came with another hedged signature, and then
the missing nonce. The later one became final in 20 trials of 20, though [the API](../../../docs/api.md) says that it does not replace the earlier.
Nothing was lost or paid twice, but payers tell by the signature whose payment it was.

**Who found it.** A tester of the clients, on `ae96608`.

**The cause.** Both have one id. The pool skipped an id that was in its outbox, but stored a parked one anew, with the new bytes.

**The fix.** The later one still gives the parked one another try, but the bytes stay.

**The cost.** None.

**The test** is `an_equal_payment_with_another_signature_does_not_replace_one_that_is_parked`, in `crates/mempool/src/pool/tests/rivals.rs`.
