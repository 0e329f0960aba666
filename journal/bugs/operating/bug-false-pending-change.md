# One node could block changes of the set by showing one as pending

**`kestrel validator` numbered its change after those that its first node showed as pending.** It now takes the number from
a verified block alone.

**How it showed.** A node held a change that the governors had signed and never sent, and showed it as pending. Their next
change got the number after it, and failed after 30 s, though an honest node was named too. That also blocked the only way
to withdraw a signed change.

**Who found it.** A tester who attacked [the use of several nodes](bug-governing-through-one-node.md), on `e69ea2a`.

**The cause.** The governors' signatures show that a change was approved, and not that it is on its way.

**The fix.** If the node shows changes as pending, the command waits up to eight blocks for them to become final. Then it
goes by the newest verified block. If a pending change still comes first, the command says so, and fails.

**The cost.** A change that follows one sent with `--no-wait` waits for that one. A lying node can delay the command by
eight blocks. With `--out` and `--no-wait` nothing is verified, and the number is still a node's word.

**The test** is `a_node_cannot_block_changes_by_showing_one_as_pending_that_was_never_sent`, which failed without the fix.
