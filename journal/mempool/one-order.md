# One order in the outbox

- **Decision.** A node serves first the transfers that have no gap before them, by age, and a transfer that fills a gap takes the place of the one that waits for it.
  The last quarter of its room is kept for such transfers.
- **Main figure.** After three times the limit for 100 s, blocks hold 500 of 500. Before, they held 11 to 192, and the backlog grew at half load.
- **Status.** Current. The code is `crates/mempool/src/pool/outbox/order.rs` and `room.rs`.

## The problem

An independent tester (a model) gave four healthy validators three times their limit, and then half of it. Eight clients gave each batch to a node at random, as a balancer does.
No check of ours compared a block's size with the backlog. There were two ways to the collapse:

- **Resent.** Clients send again what is not final after 10 s. A transfer that had been parked, or had had its turn before an earlier nonce, went to the end of its queue.
  Its sender's later nonces then failed at the front of every other node's queue, used up the leader's credit, and were moved too.
- **Refused.** Pools hold 19 blocks, as the defaults do. Room went to whichever batch came next, so the pools filled with later nonces whose earlier ones had been refused.

The tester's patch kept a parked transfer's place. It gave 498 in the first case, and 17 in the second. The cause of both is that the order was that of arrival, and knew nothing of nonces.
Admission, rechecks and two ways of waking each corrected it by moving transfers, and only after they had wasted credit for five blocks.

## The design

| Rule | Replaces |
|---|---|
| A transfer is *due* if its sender's nonces lead up to it, from the one that the chain takes next, counting blocks in flight. Others are *early*, and get only the credit that is left | Moving a transfer behind an earlier nonce |
| What fills a gap takes the place of the nonce after it. Nothing loses its place by being parked | Waking at the end of the queue |
| A transfer that lacks a nonce wakes when it becomes due | Waking a run for its first nonce, and eight for each final transfer. That remains for those that lack funds |
| The less of the last quarter is free, the more of a batch must be due. Only then do early transfers give way, those of the client with the most | Letting a batch with a next nonce pass the pool's bound |
| Only due transfers count as a backlog for which the API holds clients back | Counting all |

A node cannot see that the nonces in a gap wait at another node. So a sender may *leap* by up to three times what became final of it in about four blocks.
That factor is the node's own. It loses a quarter in each block in which failed leaps are over a sixteenth of what the node gets into a block, and else grows by a sixteenth.

A sender whose next nonce is unknown is served by arrival. If its transfers have a gap, its account is read three blocks later. A full pool now refuses a batch before it checks the signatures.

For units of several records, "the nonce after" is written in three places: `lengthen_line`, `count_due_and_early` and `recheck`.

## What each part gains

All figures are from the crate's simulation (`simulation/surge.rs`), one seed each, with four validators, a limit of 500 and 2,000 senders unless stated.
Each is what the worst 30 blocks in a row held behind the backlog, in percent. **Bold** means that some transfers were still unpaid after 473 blocks. The least possible is 322.

| | Before | Without leaps | Without taking the place | Without the kept quarter | All |
|---|--:|--:|--:|--:|--:|
| Refused | **0** | 99 | 99 | **0** | 99 |
| Refused, 40 senders | **0** | 35 | **32** | **0** | 94 |
| Resent, half of the load by Zipf's law | **2** | 100 | 54 | 99 | 99 |
| Resent | **1** | | | | 99 |
| Resent and refused | **0** | | | | 99 |
| Resent, among 13 | **4** | | | | 99 |
| Refused, among 13 | **54** | | | | 99 |
| Refused, 60,000 senders | **0** | | | | 100 |
| Sent once, with room | 96 | | | | 99 |

Those columns were measured before the three corrections for the liars' test below, and while leaps shrank only at an eighth.
With that eighth, nonces that clients send backwards gave 93, so it became a sixteenth, and the least factor an eighth. The final code gives:

| | Four, resent | 13, resent | 13, resent and refused |
|---|--:|--:|--:|
| In order (still with the eighth) | 99 | 99 | 97 |
| Shuffled, 20 s at a time | 95 | 96 | 96 |
| Backwards, 20 s at a time | 96 | 95 | 94, **which misses the target of 95** |

At the default limit of 32,000 and with default pools, four validators hold 99 after a surge of 50 s, with and without resending (still with the eighth). That was not run on real processes.

On real processes, one run each with the build for tests and the eighth: both of the tester's scripts ended with 500 of 500. The tester's scenario for the lab carried 499 a second, where it had carried 263.
`scenarios/surge.toml` gives 500, and 417 with `728ee5cb`. That scenario of the tester's ends with more than the lab's last minute can drain, so it counts as failed at any speed.

`tests/cost.rs` shows no difference beyond its noise on a busy machine. For blocks of 30,000 with 200,000 waiting, the medians of two alternate runs were, in ms:
admitting 433 and 492 before, 510 and 421 now; taking 67 and 65, 77 and 55; settling 71 and 77, 89 and 80. Settling was slower in five of six pairs, by up to 0.6 µs a transfer.

## What failed

- **Eviction alone,** which is what we set out to build, is the column without the kept quarter. An evicted transfer that nobody sends again is a gap for ever. To refuse loses nothing.
- **A fixed length of leaps.** After a halt of 25 s, strict order gives a longest wait of 26.5 s. No factor met both that and full blocks:

  | Factor | The longest wait, s | Refused | Refused, 40 senders |
  |---|--:|--:|--:|
  | 1, less four nonces | 45.1 | 99 | 92 |
  | 1 | 31.1 | 99 | 90 |
  | 2 | 29.6 | 88 | 67 |
  | 4 | 28.9 | **0** | **0** |
  | From ¼ to 3, by results | 28.9 | 99 | 94 |

- **Beside 16 liars that claim backlogs, the longest wait rose** from 2.8 to 3.7 s, and the test allows 3. It was worse on all of eight seeds. Letting the second leader have early transfers gave 3.1,
  and serving a transfer at once that becomes due behind a reader brought the worst seed from 3.8 to 3.1. We then guessed at unknown senders, which changed nothing.
  The rest was that a node forgot a sender's pace whenever it held none of its transfers. With the pace in the history, all eight seeds give the old figures.

## What it costs

- **A `pending` transfer can be evicted** if it is behind a gap. With the design, every run ended with all paid.
- **Senders that a node has never seen cost one wasted turn** if their nonces come out of order. With all nonces of the first 20 s sent backwards, the worst 30 blocks held 87%. The node now [reads ahead once that has happened](../bugs/mempool/bug-the-front-of-a-queue-was-blocked.md).
- **A sender can keep an old place** with a later nonce that it leaves waiting. That passes only clients behind its own address, and [now only for 16 nonces](../bugs/mempool/bug-the-front-of-a-queue-was-blocked.md).
- Junk behind gaps from a funded sender can have mixed batches from its own address refused, for up to 600 blocks.

## A passed rival returns

A later transfer may pass an earlier one with its nonce only while the earlier lacks funds. It used to stay in front. Now the node adds up the payments to that sender, and restores the order of arrival
once the earlier may be payable. To restore it at any payment would let dust hold a correction back. A leader that already has the later one may still take it.
