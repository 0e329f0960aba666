# After an abandoned change of the set, watches take abandoned blocks beside a current node

**This is open.** If the abandoned blocks hold a handover, `kestrel transfer` and watches learn it from a node that still has them, and call an abandoned payment verified.

**Who found it.** An independent tester (a model), in three runs of three, with a cut-off follower and a current validator. `441817a2` has it too.

**Cause.** To such a client, the current head is signed by retired keys. [The sieve](bug-watches-took-abandoned-blocks.md) finds no current node, and the certificate counts.

**No fix was tried.** If a retired set's fresh head could refuse a block, then leaked keys could stop any watch on a halted chain. The two cases look alike, as they do to [`send`](bug-abandoned-set-locked-a-key.md).

**What to do.** Stop every node that has the abandoned history, and start the client again from a checkpoint of the new one.

**Test.** `a watch gives no abandoned block that follows an abandoned handover`, in `clients/typescript/test/abandoned.test.ts`, is expected to fail.
