# journal/clients

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Attacking the fixes to payments, searches and serving](attacking-the-mends.md). A `kestrel send` that is resumed or retried must name its payment, by its id or by a file of its own.
- [A watch resumes after a hash, and old books are counted anew](books-across-a-refounding.md). On a chain that continues another, a watch that begins above height 1 must name the hash of the block before, or the chain's id.
- [Cancelling is a part of the paying machine](cancelling-in-the-machine.md). The state machine now knows when it cancels, so all three clients replay the same transcripts of that.
- [Clients that get past bad nodes](client-failover.md). Both client libraries rank their nodes by one number, the time at which each node's penalty ends.
- [Clients send their time, so that a node notices a hidden pause](clients-send-their-time.md). A node polls before it answers if a client's clock, or its own wall clock, has gained over 2 s on the clock of its leases.
- [Successors that are derived from the lost payment](derived-successors.md). When a payment of `--once` loses its nonce, its successor is signed with the next nonce and a signature derived from the lost one, so copies of the file pay once wherever they run.
- [Every payment has a name](every-payment-has-a-name.md). Each payment of `kestrel send` is one file under its name, in a folder beside the key.
- [Showing the open bugs of slow calls without waiting for them](expected-failures-of-slow-calls.md). Each has a test that does not depend on the machine's speed.
- [An index by account, on followers](index-by-account.md). A follower can keep sorted files that give an account's last 50 payments among 50 million in 3 ms, and 1,000 in 50 ms.
- [Many balances at one height](many-balances.md). `POST /v1/accounts` reads up to 10,000 accounts through the same function as one, and a joiner with no state proves 1,000 cold ones of 20 million in 66 to 190 ms.
- [A payment that reports success is paid, once](paid-once.md). Each payment gets a randomized signature, and a client gives a receipt only if a final block holds those very bytes.
- [One state machine pays, and transcripts test it](paying-machine.md). The library and `kestrel send` now settle payments with one state machine that does no I/O.
- [Paying once with references, deadlines, splits and cancels](paying-with-bundles.md). The machine that pays knows a bundle by its first nonce, and needed only two new steps.
- [Streams of payments](payment-streams.md). The API streams one event for every final block, and ends the stream where the node lacks a block.
- [A saved payment goes on to the chain that continues its own](payments-across-a-refounding.md). A payment at or below the old chain's last kept block stands.
- [A payroll's reference is sent as written, or nobody is paid](payroll-texts.md). Checksums guard a payroll's addresses, and a total its amounts.
- [A payroll states its total](payroll-totals.md). A payroll and a genesis file are checked against a sum that their author states, and their addresses need checksums.
- [A payroll is the one way to pay](payroll.md). `kestrel send` pays a list of rows, and a single payment is a list of one.
- [Nothing is final without a poll from the last minute](poll-rule.md). A client gives a block, a receipt or an account at a named height only if it has verified a poll of that chain within the last minute.
- [Protocol 3 in the node](protocol-3-in-the-node.md). New chains begin with protocol 3, and old ones switch under load.
- [The ledger's side of protocol 3](protocol-3-ledger.md). The ledger can read, judge, execute and prove the bodies of protocol 3, and agrees with an independent model on 12,000 random blocks and 154,780 bodies near them.
- [Protocol 3: references, deadlines, shared accounts and receipts](protocol-3.md). Protocol 3 puts all that a bank lacks into records of 144 bytes, so a block is still a header and a list of those, and today's clients keep working.
- [A spare request beside one that hangs](spare-requests.md). After 1.5 s without a reply, a client sends the request again beside the first, with one such spare at a time for each URL.
- [Statements that follow each other](successive-statements.md). Successive statements must cover the chain with no gap and no overlap.
- [Protocol 3 in TypeScript and Python](three-clients.md). Both clients pay with a copy of the Rust library's machine and make its checks, and all three replay one set of transcripts and vectors.
- [Paying in bulk from TypeScript](typescript-in-bulk.md). The client follows only a sender's lowest open nonce, and each block settles all that it holds, so 10,000 payments are signed, final and verified in 11 to 12 s.
- [TypeScript pays with the same state machine, and replays the same transcripts](typescript-paying-machine.md). The TypeScript client now pays with a port of the Rust library's machine, and `npm test` replays the 32 transcripts that both share.

## Replaced

- [One place decides what `send` says, and a payment is named before it is sent](what-send-says.md). A failed `kestrel send` now words its outcome once, from what is saved.
