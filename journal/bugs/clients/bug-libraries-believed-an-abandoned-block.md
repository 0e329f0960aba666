# The libraries gave a receipt from an abandoned block

> **Replaced.** A chain id now has one history, and clients keep [the poll rule](../../clients/poll-rule.md).

**Both libraries now settle a payment only by a block to which headers lead down from a current answer.** A liar that calls the abandoned history current can still mislead them.

**Who found it.** A review of the code, after [the same bug in the command](bug-abandoned-block-settled-a-payment.md). We then showed it on real nodes:
beside a cut-off follower, TypeScript's `sendAll` said `paid` four times of four, and the receiver had nothing. In a mock, an abandoned rival gave `never` for a payment that was made.

**Cause.** An abandoned block keeps its certificate, and the libraries asked for no more.

**Fix.** The command's walk moved to `client/lineage.rs`, and runs inside the library's search, so the command's own second pass is gone. `lineage.ts` is its like. As before, a node's word
is taken after 2 s of headers, if no other denies it. Once a node is seen to have another history, the search checks every block that it reads.
TypeScript asks a node for a current answer at a block's height before it reads that block, and asks all nodes if the newest answer is old.

**What the first version missed.** Behind a balancer, one page of abandoned headers made the whole URL a liar, so such a page is now asked for again. On real nginx, the height came from one node and the
block from the other, in four runs of four, which also ended the call. The search now goes on. Before the fix, the command too ended in doubt there, in 11 of 11 runs, and now in none.

**Two leads.**

- `send` skipped the check for a block above the sender's account. That gave no wrong answer on real nodes, with the chain at height 6 and a follower at 80, since reading a block raises the
  least height of later answers. The rule is gone: a search reads nothing above the answer from which the walk starts.
- Six paid files had ended in doubt over `unused_at`. A mock shows a cause: an abandoned block without the payment hid the true one at its height, and the search blamed the caller.
  Each block must now be its predecessor's child, and the last must stand. Our runs on real nodes failed on the headers instead.

**What stays open.** A poll names only heights, so nothing that a client can verify tells which of two certified histories goes on. A liar wins if it is the only node that answers, or if the new chain has yet to pass its blocks.
That would take attestations that name a block, which is a new protocol. [Watches](bug-watches-took-abandoned-blocks.md) have a weaker check.

**Cost.** Up to 3 s of headers for an old payment, and then 33 small requests for each of its blocks. A liar's denial has all headers read. TypeScript asks for one more account for each block.
If no node gives the headers, a payment stays open although its block was read.

**Tests.** `the_library_gives_no_receipt_from_an_abandoned_block`, `an_abandoned_block_does_not_hide_the_one_that_holds_a_payment`, `clients/typescript/test/abandoned.test.ts`, and
`checker/reproductions/library_believes_an_abandoned_block.py`. Each language has an expected failure with a liar. Older mocks whose blocks were no chain now are one.
