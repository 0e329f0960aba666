# Without a quorum, a joiner never became complete

A node now jumps to the state that its one peer serves, whether or not a quorum is in reach. Before, a joiner that came
back a few blocks behind a halted chain fetched nothing for as long as the halt lasted. `docs/promises.md` had assumed a
quorum, and no longer does.

## How it showed

In the audit, a joiner stopped two to seven blocks before a halt. It came back to one complete peer that had no older
version, learnt the tip, and fetched at most 2 KB in 90 s. With a gap of 20 blocks it jumped and completed.

## The cause

A gap of up to 16 blocks is replayed, which needs paths under the old root. A failed replay counted only while the node
was current, which takes a quorum. So it never jumped, and its fill asked under a root that nobody had.

## The fix

A failure also counts if a peer serves the tip. No step towards a jump now needs a quorum. Two more cases had the same
mistake. A validator that holds 99% waited for f + 1 others, and now takes one peer's showing after a minute. A joiner
that had crashed tried for ever to fetch the paths of the blocks whose state it had lost, which needs those blocks. It
now gives that up after a minute, if a peer serves the tip.

## What it costs

A request for one path after each failed replay. A liar can serve that path and then nothing more, and the node then
[goes back](../recovery/bug-jump-could-not-be-undone.md) after five minutes.

## Before the first block

That fix left out a chain that has no block yet, where a blank node waited for a quorum before it took the state of
genesis. A founder that starts with that state and no blocks vouches that the chain has not begun. So a wiped founder
that got it on one peer's word could have helped to begin the chain again.

A blank node that has heard of no block for 3 s now takes that state if a peer serves it (`node/state/genesis.rs`). It
first syncs the empty file `data/state/fetched-genesis`, and stays blank at every start while that is there. Snapshots
carry the file, and it goes once a quorum has said that the chain has not begun. Answers are current only on the word
of a quorum, as before.

That costs one sync. A node whose only peer hides the chain's blocks may fetch the state of genesis, and must then catch
up. An older build does not know the file, so do not go back to one on a node that has the file and no block.

The test of this also showed that the warning about too many empty disks was never logged if all had just started,
since it counted no provisional attestation. It now does.

## The tests

`halted-one-peer`, `one-peer-halted`, `halted-few-holes` and `halted-after-a-crash`.
`a_blank_node_completes_from_one_peer_before_the_first_block` and
`founders_that_fetched_genesis_from_one_peer_do_not_vouch_that_the_chain_has_not_begun` each have a planted bug.

As an expected failure, the first of those two allowed 10 s. A busy machine must not fail CI, so that limit is in
`timed_a_blank_node_takes_genesis_from_one_peer_within_10_seconds`, which `cargo xtask faults` runs after its scenarios,
and `cargo xtask timed` alone. CI checks the outcome, and the sum of the waits in `node/state/params.rs`.
