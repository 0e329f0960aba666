# A node could draw a verified balance on the user's terminal

**The text of a node's error was printed as it came.** Both clients now make it one line of at most 400 plain characters.

**How it showed.** A liar refused with a message that erased its own line, showed `balance 5000000` and `(verified)`, and hid the
true answer that came after it. `kestrel transfer` showed a transfer that never existed in the same way. Standard output was right.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** `kestrel status` escaped what a node says, but the clients' errors did not. A complaint about a malformed reply can
repeat a part of it too, so that is treated alike.

**The cost.** None.

**The tests** are `a_nodes_words_cannot_draw_on_the_screen` in `crates/cli`, and the one of that name in
`clients/typescript/test/faults.test.ts`. Both failed without the fix.
