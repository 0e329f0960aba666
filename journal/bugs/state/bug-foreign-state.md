# A node answered from the state of another chain

A node that was given another chain's snapshot served its balances as final. A state's folder now names its chain, and
no answer comes from the state on the disk until a final block has named its root. It takes an operator's mistake, and
the answer had no valid proof.

**How it showed.** The audit of `59d6e77` gave a follower at height 6 a test chain's snapshot at height 25. It said
`ready` and `complete`, and gave a balance of 777 for an account that did not exist. Once the chain reached that height
it exited at every start, and blamed the build.

**The cause.** Every later head is computed from a final block or named by one. The first is read from the disk, and was
compared with nothing.

**The fix.**

- An empty file in `data/state` names the chain, and a snapshot carries it. A node refuses to start on another's.
- A folder can lack that mark. So at its start a node compares the root on its disk with the block of that height, and
  stops with a plain error if they differ.
- If it has no such block, it answers from that state only once the tip names it, or a final block has been executed on
  it, or it has jumped. That holds for `stale=true` and for the mempool's reads too. The audit's remedy guarded only
  current answers from a head at or above the tip.

**The cost.** A node that starts from a snapshot with no blocks refuses even stale queries until it has reached a peer.
So does one whose archive a power cut left behind its state. A start reads one more block. An unmarked foreign state
whose height the archive lacks still ends the node with `final block ... is invalid here`, unless it jumps.

**The test** is `the_state_of_another_chain_is_refused_and_never_answered_from`, which tries all three. It fails with
the planted bug `foreign-state-answered-from`.
