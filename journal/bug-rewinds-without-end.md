# Validators can rewind and undo without ever backing off

**This is open.** It came with [the bounds on undoing a rewind](bug-rewind-to-a-rotten-anchor.md), before which one liar could halt the chain.

**How it showed.** An account was lost on every disk, one validator was away, and a follower with the fill off served the newest block.
With a patience of 5 s, the other three rewound eight times in 150 s, and the chain made 20 blocks. With all four up there were two rewinds
and 68 blocks in 100 s. No answer was wrong.

**Who found it.** The tester who checked the promises on `56c2ebe`.

**The cause.** The pause before the next rewind grows with each undo, but `state/undo.rs` counts an undo only if every validator reports.

**The test.** There is none yet. `a602aff` took a final payment out of a test as unreliable, and this loop is what stalls that payment. The
fix should restore it.
