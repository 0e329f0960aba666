# Paying in bulk from TypeScript

The client follows only a sender's lowest open nonce, and each block settles all that it holds, so 10,000 payments are signed, final and verified in 11 to 12 s.

**The problem.** Of 1,000 calls of `send` at once, all timed out, and 219 were paid later without the caller knowing. Each answer's certificate was checked anew, at 35 ms, and
each call fetched and hashed the same block for itself.

**The design.** `send` is the case of one transfer in `sendAll` (then `settle.ts`, since [replaced](typescript-paying-machine.md)). The steps for one payment had been hardened against nodes that lie, hang or have dropped
blocks, so they were kept as they were, and run for the first open transfer. They now return the block that used its nonce, and no longer an outcome. That also removed
the special cases by which a conflict was thrown through the code that picks nodes. Calls of `send` in the same tick are joined into one list.

A second loop for lists, which submits all and then reads every block, was not built: it would have repeated those steps, and read blocks that hold nothing of the sender's.
Neither was a limit on requests in place of one on calls. Time spent in such a queue would count against the call, and against the node as slowness.

| Change | What it gains by itself |
|---|---|
| Good certificates are remembered | 35 ms an answer. 1,000 calls of `account` at once take 2.6 s, where 81 to 169 timed out |
| One sender's transfers share their requests | A few requests for each block, in place of at least four for each payment |
| The last four blocks are kept, by node and validator set | Many senders hash a block once. Not measured alone. A liar's block serves no other node's answer |
| 256 calls run at once, and a call's time starts with its turn | Not measured alone. A place is given up after 5 s, since a call may wait for a nonce that is behind it in the queue |
| The key is expanded once, and small-order addresses are found in a table | A signature takes 0.66 ms, down from 1.33 ms. The table's part is 0.08 ms |
| The platform checks the signatures of 16 or more | 1.4 ms each before. All of `sendAll` now takes 0.28 ms of CPU a payment. Only the platform's yes counts, since it is stricter than ZIP 215 |

The platform cannot do the signing, because its signatures are deterministic, and a receipt rests on a signature that no other call has made. So signing is half of the time.

**Figures.** Four validators with 20 million accounts, the debug build, loopback, on ten cores of a machine with a load average of 55 to 85. Every recipient's balance was then proven.

| Payments | `prepareAll` | `sendAll` | Peak memory |
|---|---|---|---|
| 10 | 0.5 s | 1.0 s | 100 MB |
| 1,000 | 0.8 s | 1.0 s | 106 MB |
| 10,000, three runs | 5.1 to 6.9 s | 5.2 to 5.9 s | 129 MB |
| 100,000 | 38 s | 18 s | 277 MB |

1,000 calls of `send` at once took 1.2 s. One payment from each of 1,000 senders took 7.4 s, since each sender is followed by itself.

A saved list of 10,000 was sent by a process that was killed 20 times at random, and each row was paid once. The list was final after the eighth kill,
so the later ones hit only its proving. With the first of the client's three nodes killed 2 s into the call, `sendAll` took 5.5 s, and all were paid.

## Nodes that withhold a block

A node that gave its status and then no block cost 10 s, so three of them used up a call. The probes of status are gone. An attempt now ends once no byte of the block has come
in 2 s, and the next node is asked while that download stays open. A slow link is not swamped, since bytes keep coming on it. `sync` asks all nodes after 3 s, as
other small questions do. A node that drips bytes still costs 10 s.

**A wrong guess.** Warnings about leaked listeners were first put down to that new timer. They came from the 32 tries after a `gone`, each of which left a listener on the same signal.
