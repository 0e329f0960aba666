# A payment that waited longer than the history could not be proven

**Both clients gave up at the first block that was gone, although a later block held the payment.** They now ask every
node for its height, and also read the newest 256 blocks.

**How it showed.** A tester of the clients ran validators with `history_blocks = 30`, and had a payment from height 2
become final in block 48. One of two nodes denied knowing it. `kestrel send --resume` said "may or may not be paid", and
the TypeScript client threw `gone`. Nothing was paid twice.

**The cause.** Only one node was asked for the height. Without one, the search began after `unused_at` and ended at the
first block that no node had.

**The fix.** When a block cannot be had, the Rust client reads the blocks that any node names, and then goes down from the
newest. The TypeScript client asks all nodes before it searches, since a caller's signal may leave no time afterwards.

**The cost.** A payment whose own block is gone takes up to 256 more blocks and one request to each node to be given up. In
TypeScript, a node that hangs delays a search by 3 s.

**The tests** are in `crates/cli/tests/cli/waited.rs`, and the two about blocks that are gone in
`clients/typescript/test/faults.test.ts`.

## What stays open

No node can name the block of a *rival*, which is another transfer with the payment's nonce, since nodes index transfers
by id. So a rival is not found if the first blocks are gone and it is over 256 blocks old. The same holds for a payment in
a block that is kept, and is older than every node's `indexed_blocks`.

To read every kept block would find both. We left that out, because far more often the block sought is itself gone, and
each such payment would hold up its key while the whole history is downloaded: 1.3 TB for a week at 15,000 transfers a
second. That was [fixed later](bug-rival-beyond-the-newest-blocks.md).
