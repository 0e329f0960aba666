# Watches and `kestrel transfer` took abandoned blocks

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Beside a cut-off follower with the old history, the exchange's program credited 70 to an address that held nothing.** A block is now passed over if headers show that the chain has gone on without it.

**Who found it.** An independent tester (a model), on real nodes after `--abandon-above`. `kestrel transfer` and `watch` also printed the payment, although a good node was listed.

**Cause.** As for [receipts](bug-libraries-believed-an-abandoned-block.md): an abandoned block keeps its certificate.

**Fix.** For a block that is over 5 s old, `client/verifying/sieve.rs` and `sieve.ts` ask all nodes for a current answer, and follow headers down from it. Far below that, the nodes' word on a page's last block serves all 1,024.

**A wrong guess.** We first also refused a block above the chain's end whose time is before that end's. But times need not rise with heights, so one faulty leader could have stopped every watch.

**What another tester (a model) found.** A TypeScript client that kept a head from the minute before the abandonment refused the true blocks for good. It now refuses a block only by a head that is newer than the read.
Behind `balance uri`, the fixed paths of the head and of a step could all go to the follower. Four accounts are now asked for, and each repeat of a step has [another path](bug-balancer-by-path-gave-one-word.md).
So has [each repeat of a request for a block](bug-watch-stuck-behind-a-balancer-by-path.md).

**What stays open.** Old blocks must be readable on a halted chain and beside liars, so the certificate still counts unless the proof comes. That is so if no node is current within 3 s, this clock is wrong by 30 s,
the headers take over 10 s, or the chain has yet to reach the block. A watch that has given one block of the new history takes none of the old. So stop every node that has the abandoned history.

**Cost.** A watch that is behind reads the headers too. It can wait 3 s a minute on a halted chain, and 13 s beside a liar.

**Tests.** `no_command_prints_a_payment_of_an_abandoned_block`, and four in `clients/typescript/test/abandoned.test.ts`. Each file has an expected failure without a current node.
