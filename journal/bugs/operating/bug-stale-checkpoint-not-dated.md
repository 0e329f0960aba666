# `validator checkpoint --stale` could print an old time without a word

**If no node answered for an account within 2 s, the checkpoint kept the time that the command had started from, or took
that of the set's first block.** It could so have expired when it was printed. It now has the time of the newest block.

**How it showed.** A review of [the fix for halted chains](bug-checkpoint-at-a-handover.md) suspected it, and the test below
showed it. No false set was printed. But a node that is given such a checkpoint may refuse to start, during the very halt
for which the flag is there.

**The cause.** The command got the newest block by asking for an account. That needs the state, which a node on a halted
chain may be unable to get. It then asked only for the set's first block, and for the first set that is genesis.

**The fix.** It asks each node for its height, and verifies the highest of those blocks that a node shows. If none is
shown although the set has signed a block, it fails on a chain with a trusting period.

A tester who attacked this saw it fail in 20 runs of 232 on a healthy chain, just after a handover: the new set's first block was
made after the nodes had given their heights. The command now asks for them again once it has that block, and
`a_stale_checkpoint_is_printed_at_the_moment_of_a_handover` failed without that.

Another tester found that a node which claimed height 0 still got an undated checkpoint printed, with no warning. Genesis
had passed for a block of the first set. The command now fails in that case too, and so also before a chain's first block,
when genesis serves as well.
`a_node_that_claims_height_0_gets_no_undated_checkpoint_printed` failed without that. A node that claims an old height can
still make the time older than it need be, but never newer.

**The cost.** It fetches one whole block in place of one account. A node that lies about its height delays it by 2 s, by 10 s
if it hangs on the request for that block, and by 20 s if it drips it.

**The test.** `a_stale_checkpoint_has_the_time_of_the_newest_block_though_no_account_can_be_had` in `crates/cli`.
