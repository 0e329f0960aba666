# Retired keys could have a payment made twice

**A retired set could show a block in which a transfer that nobody had signed took a payment's nonce.** Both clients called
that a proven conflict, and `kestrel send --once` signed the payment again although it was paid. The rival must now carry
the sender's signature.

**How it showed.** We attacked [the settling of old payments](bug-expired-exchange-guide.md) with a made-up node that had
the founders' keys. A payment was in block 1, and the command started from the checkpoint of the next set. The node showed
another block 1, which held the payment with a changed amount. The command put a payment with the next nonce in its file.
The TypeScript client threw `ConflictError`, whose advice is to pay again.

**The cause.** A client believes a retired set about its own blocks for one trusting period, and it checked no transfer's
signature, since validators do that. So a quorum of retired keys could invent a rival without the sender's key.

**The fix.** Before either client reports a conflict, it checks that the sender has signed the rival. Otherwise the block is
a lie, and the payment stays unsettled until an honest node is asked. A key that has never signed two transfers with one
nonce can thus never be told to pay again, whatever validators sign. If copies of a key have done so, retired keys can still
lie about which of them was paid, for that one period.

**The cost.** One check of a signature for each conflict.

**The tests.** `settling::retired_keys_cannot_make_up_a_rival_and_so_have_a_payment_made_again` in `crates/cli`, and the
test of a rival in `clients/typescript/test/forgeries.test.ts`. Both failed without the fix.

**Who found it.** A developer who attacked the earlier fix, and had not written it.
