# A height that a node holds in part is neither answered nor called `gone`

**If no peer keeps that height any more, the node refuses with `not_yet_available` until the height leaves `retain_blocks`.** On a halted chain that is for good, against P96. This is open.

**How it showed.** An independent tester (a model) restarted the only peer of a joiner on a halted chain, and asked for the three heights from before its fill had ended. It was refused for the 30 s that it asked, in 2 runs of 2, and on `441817a2`.

**Cause.** The versions from before a fill's end stay partial, and their paths come from peers. A restarted peer keeps only 16 versions.

**Why there is no safe answer.** `gone` is final, and the node cannot know that it is true: a peer that keeps the height may be cut off, restarting or unknown, and one that denies it may lie. Saying `gone` after a time would let a short cut bring back [a kept height that is called `gone`](../chain/bug-kept-height-called-gone.md), which is a wrong answer where this is a refusal. This was argued, and no such rule was run.

**Test.** `a_height_that_no_peer_keeps_any_more_is_answered_or_called_gone` is expected to fail.
