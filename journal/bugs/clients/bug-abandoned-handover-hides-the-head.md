# After an abandoned change of the set, watches took abandoned blocks beside a current node

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**If the abandoned blocks held a handover, `kestrel transfer` and watches learnt it from a node that still had them, and called an abandoned payment verified.** They now refuse that block, but do not get the true one.

**Who found it.** An independent tester (a model), in three runs of three, with a cut-off follower and a current validator. `441817a2` has it too.

**Cause.** To such a client, the current head is signed by retired keys. [The sieve](bug-watches-took-abandoned-blocks.md) found no current node, and the certificate counted.

**Fix.** A head that fails is verified again from the client's first set, with that node's handovers alone. If the newest set gives no head within 3 s, the sieve goes by that one. It can only keep blocks out, so retired keys can still forge none.
None of the tester's eight commands then showed the payment.

**Cost.** While no honest node is current, leaked keys of a retired set that is still trusted can hold a watch up. We first took that for a reason not to try, but it costs only time, and the bug was a wrong answer.

**What stays open.** A client never takes back a handover, since it cannot tell this case from a forgery by retired keys. So it goes on refusing the true blocks. The tester also saw `send` fail so, in both languages.
Stop every node that has the abandoned history, and start the client again from a checkpoint of the new one.

**Tests.** `no_payment_is_shown_from_beyond_an_abandoned_handover_beside_a_current_node`, and `a watch gives no abandoned block that follows an abandoned handover` in `clients/typescript/test/abandoned.test.ts`. The test after that is expected to fail.
