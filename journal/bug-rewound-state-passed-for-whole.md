# After a rewind, the older state passed for whole, and the newer one was deleted

**This is [the same mistake as after a state was put back](bug-put-back-state-passed-for-whole.md), whose fix misses the folders
`rewound-*`.** It is open.

**How it showed.** Four validators had 1.2 million accounts. Thirty sectors of one validator's state rotted while it was down. It jumped, and
queries fetched some of those accounts into its new state. The other three lost their states. It went back to its older state, said
`complete`, and deleted the newer one within 2 s. In both of two runs, 21 accounts that it had answered for were then on no disk.

**Who found it.** A tester who attacked that fix, on `f233dd6`.

**The fix that is left to try.** `Opening::begin` should also call `store.suspect()` if a rewound state is kept. With that search forced by other
means, the newer state stayed in both of two runs. But no node went back to it, so those accounts were still refused 70 s later.

**The test.** There is none yet.
