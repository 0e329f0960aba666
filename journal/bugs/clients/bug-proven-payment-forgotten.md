# A payment that was proven paid became "may or may not be paid"

**Only `send --once` wrote the outcome beside its file.** Now any command that proves that payment does.

**How it showed.** `send --once FILE` was killed after it had sent. `send --resume`, or the key's next payment, then proved it paid. Once the nodes had dropped that block,
`send --once FILE` failed for good, in both of two runs. Nothing was paid twice.

**Who found it.** A tester of the clients, on `c9fa989`.

**The cause.** The other commands saved the outcome only in the key's record, which the next payment replaces.

**The fix.** The record names the file of `--once`, and whoever settles the payment as paid writes that file's notes first. If it cannot, as when the file has moved, it goes on without.

**The cost.** The record has one more field, which earlier builds ignore.

**The test** is `a_payment_that_another_command_has_proven_stays_proven_once_its_block_is_dropped`, which failed without the fix.
