# A client left its only healthy node unasked for 70 s

A node that had once timed out stayed behind the others for 80 s, even when those were down. A call now asks it too,
and one quick answer ends its penalty.

**How it showed.** Of two followers, one was paused for 12 s, and the other was killed 4 s later. The TypeScript `watch`
gave nothing for 65 s, and calls of `account` gave up.

**Who found it.** A tester of the clients, on `13e0537`.

**The cause.** Nodes with a long penalty were passed over, and a dead node's instant refusals earn none. The Rust client
did ask every node at the end of a call, but kept the penalty, so that each call took 15 s.

**The fix.** In TypeScript, a call that has gone 5 s without a node asks it. In both clients, a quick answer ends the
node's penalty.

**The cost.** While no node has an answer for over 5 s, a node that hangs holds up a TypeScript call again and again, for
10 s each time.

**The tests** are `a_node_that_once_hung_is_kept_when_only_it_answers` in `crates/client`, and "a node that once hung is
asked again, and kept, when the other is down" in TypeScript. Both failed without the fix.
