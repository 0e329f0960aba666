# A client showed a deposit, and then a balance from before it

Both clients promise never to go back to an older height, but a block that `watch` gave did not count. Now it does.

**How it showed.** A program read the account of each deposit as it came. With a node that repeated an old true answer,
15 of 15 balances lacked the deposit. With an honest follower 1 of 120 did, since a node serves a block before it has
executed it.

**Who found it.** A tester of the clients, on `13e0537`.

**The cause.** The TypeScript `watch` did not raise the client's height, and the Rust one worked on a clone.

**The fix.** The TypeScript `watch` raises it, and Rust's clones share it.

**The cost.** Such a query may wait until the node has executed the block.

**The tests** are `a_client_takes_no_balance_from_below_a_block_that_its_watch_has_given` in `crates/cli`, and "no
balance is taken from below a block that a watch has given" in TypeScript. Both failed without the fix.
