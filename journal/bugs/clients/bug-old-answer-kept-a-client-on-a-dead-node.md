# With a wrong clock, the command asked only the node that was down

**A true answer that looked old got its node a liar's penalty of 60 s.** It now gets 5 s, and after 5 s a call asks every node whatever its penalty, as in TypeScript.

**How it showed.** An independent tester (a model) ran `send` with a clock that was a minute fast, three healthy nodes and one that was down. Two payments took 61 and 91 s.

**Cost.** A node that has lied is asked once in each call that lasts over 5 s.

**Test.** `a_node_that_is_down_does_not_keep_a_call_from_one_that_has_failed_before`.
