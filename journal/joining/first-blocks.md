# A joiner's first blocks

- **Decision.** A joiner goes on asking peers for blocks until consensus has had one of its own, and it guesses from its first answers which block it may not vote on. Relays do not hand it the pieces that it has missed.
- **Main figure.** In pairs of 14 joins, both changes together brought the first timely vote from 2.88 to 2.43 s on a starved host. On an idle one, every variant took 1.6 to 1.9 s. Handing pieces over gained 0.04 s there.
- **Status.** Current. About one first vote in ten is still late.

Code: `Chain::add` in `crates/chain`, and `is_spared` in `crates/consensus/src/voting/review.rs`.

## The problem

[Among 22 machines](../runs/shared-reads-on-22-machines.md) a joiner abstained twice, and we took those 2 s for a wait for pieces. **That was a wrong guess.** The first view is barred, since an earlier process may have voted in it,
and the block before that comes as the tip. Both reviews end after 2 s whatever happens. Among 22 small validators on one machine, 14 joins waited at most 79 ms for pieces, and first voted after a median of 2.0 s all the same.
So only a late vote on the second proposal can be won back. We listed each join's events, and found two causes.

**The tip from peers counted as word from consensus.** Consensus starts from that tip and hands it back, and the chain then left it 2 s to bring the next. A joiner that connected just after the next block's votes
learnt of that block only from its child, and then waited 130 to 690 ms for it. That happened in 4 of 16 joins on busy cores, and in 3 of 16 on a thin link. Beside the latter, the fix had none in 16.
After an epoch's last block no child would tell, which fits [the join that saw no proposal for 3 s](sharing-by-pace.md#the-first-blocks). But 22 joins with epochs of four blocks did not reproduce that.

**The barred block was spared only once the node had caught up,** which took a second among 22 machines. Until then its paths were fetched, for 0.4 to 1.8 s in our runs, in front of the next block's.
The answers that will bar it come sooner. Their median is now taken as a guess, which decides no vote: a liar can only keep a node from reading ahead until it has caught up.

## Runs

Four validators carried 20,000 transfers a second, with an MTU of 1,500 and round trips of 50 to 150 ms. The joiner had 300 Mbit/s and no fill. It was wiped and started 14 times, aiming at the moment of a proposal, which is the worst.
Each row is two networks side by side, on 16 cores each, from one build with switches. The figure is the mean time to the first vote that came within a second of its proposal.

| Each has the changes to its left | Neither | Asks on | And guesses | And pieces are handed over | The host |
|---|--:|--:|--:|--:|---|
| | 2.88 | | 2.43 | | starved |
| | | 2.24 | | 1.98 | somewhat starved |
| | | 1.59 | 1.62 | | idle |
| | | | 1.80 | 1.76 | idle |
| | 1.89 | | 1.77\* | | idle |
| | | | 1.69\* | 1.67 | idle |

\* With a trial that leaves a large first block once a quorum has outrun the node. Blocks of this size hardly trigger it.

One join of the 2.88 had no timely vote in its 3.6 s, and counts as 9. Without it the mean is 2.41, **so these runs show no gain beyond their noise for any one change.** The two that we kept each remove a wait or a fetch that the events show, in a few lines.
In every variant some first votes waited 320 to 760 ms for pieces after the proposal, and then about 500 for paths. We did not trace that. A connection that comes late, or TCP's slow start before the move to QUIC, would fit.

Three earlier comparisons on four shared cores, one of them among 22, were overloaded and showed nothing.

## Handing pieces over

`dea132d2`, which the next commit reverts, has each relay remember who of its audience was not connected. It sends those its pieces of the blocks that are not final, a round trip after they connect, when QUIC has taken over.
A peer gets each piece once at most, so connecting again draws nothing, and 99 joiners draw what they would have if they had been there. It was ahead in all three pairs, but by 0.02 and 0.04 s on the idle host, and the late votes stayed.
It has no test, and was not run in a large set at full load.

We also built a signal from consensus to the chain when a peer votes in a later epoch. Asking on covers that case with less.

## A needed joiner that took 7 s

With one of four killed just as a wiped one started, the first vote came after 6.6 and 6.7 s in two joins of six. The joiner was ready after 1.5 s. The two others were refused their own votes until about 6 s.
For a moment each had a lease from only one peer, and so had to begin again with a quorum, of which the joiner was a part. And that [helps nobody to begin](../bugs/consensus/bug-restarted-peer-forgot-its-lease.md) for 5.25 s.
That rule keeps two processes from signing with one key, so it stays.

## Not built: a starved leader that rests

A leader that is two blocks behind passes already. For the next one to send ahead, all must know that beforehand, so the starved one would have to say that it rests, also in a large set.
But faulty leaders and relays can make honest validators late, and so would choose who leads. A bound needs all to agree on who rests, where each now decides alone. And with exactly a quorum nobody is later than the certificate, so it would not help there.
`the_block_after_a_failed_turn_is_sent_ahead` is expected to fail.
