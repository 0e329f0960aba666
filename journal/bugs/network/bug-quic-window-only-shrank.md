# QUIC's window only shrank beside the fill

**A cut for delay now ends with its burst, and one for loss wears off.** In a model, 600 KB after three seconds of another's queue take 148 ms, where they took 667.
We found it while looking for [the stalls of a second among 22 machines](../../runs/shared-reads-on-22-machines.md#at-15000-a-second) with an MTU of 1,500. On such machines the windows no longer collapse, **but joiners' paths are still late at times.**

**Cause.** A round trip with a queue of 50 ms cut the window to as little as a quarter, whoever had made that queue: the fill, other senders, or a machine that stalled. Three took it from 2 MB to 128 KB.
It grew only on a large burst beside a queue of under 20 ms, and most bursts are small. At 128 KB and 150 ms, a relay's piece of a full block takes five round trips, and the proposal waits behind it in the same stream.

**Fix.** When all that was sent has been acknowledged, the window goes back to the 2 MB of a new connection. After a cut for loss it goes back only to what that cut left, doubled for each 3 s since. A download has no such pause, and its figures are unchanged.
`RUST_LOG=kestrel_net::quic=debug` now shows cuts and losses.

| In the model, with a round trip of 100 ms | Before | Now |
|---|--:|--:|
| 600 KB on a gigabit link, after a queue of 60 ms that others made, ms | 667 | 148 |
| The same, 20 s after heavy loss | 522 | 148 |
| Bursts that take half of 20 Mbit/s, ms | 600 | 600 |
| Their loss, with a queue of 100 ms | 0 | **6%** |
| Their packets' mean wait, with a queue of 2 s, ms | 21 | **225** |
| The same bursts on 5 Mbit/s with a queue of 20 ms: ms; loss | 660; 7% | **797; 19%** |

**The cost** is in the last three rows. On a thin link each burst fills the queue anew, and other connections wait in it.

**Real nodes.** Four validators carried 2,500 transfers a second, with a filling joiner on 80 Mbit/s. The two networks ran side by side on four busy cores, once each, for 48 s.

| | Before | Now |
|---|--:|--:|
| The least window that a sample saw | 128 KB, with no packet lost | 567 KB |
| Samples under 500 KB | 9 of 28 | 0 of 34 |
| Packets lost | 0 | 213 |
| The joiner's votes, p50; p99, ms | 186; 574 | 200; 655 |

So the window did collapse, but these blocks were too small to suffer from it, and **no stall was reproduced.** One run at the peak with this change alone still had two late votes.

**22 separate machines** then ran 15,000 a second with seven joiners, once with each rule. Both runs failed. Other machines were starved in each, and the second had a backlog before the join, behind a full node that lost 41% of its time.

| | Before | Now |
|---|--:|--:|
| Samples of 200 KB or less; the least | 2,056 of 10,843; 32 KB | 24 of 5,047; 75 KB |
| Packets lost | 26,699 | **43,167** |
| Joiners' votes during the join: on time; late for paths | 89.6%; 49 | 92.9%; 28 |
| Duty, s | 2.2, 4.8, 12, 27, 29, and twice never | 2.1, 2.1, 2.2, 31, 63, and twice never |

A sample is logged for each second in which a connection's window changed or it lost a packet.

| Not built | Why not |
|---|---|
| Keep a cut if the queue grew during the burst | It would spare thin links. But a stalled machine, and a fill that resumes, look the same |
| A higher floor | Every connection would keep it on a thin link too, also for a download |

**Wrong guess.** We looked for a timer of about a second. QUIC's probe after a lost tail comes after little more than a round trip.

**Tests.** `a_queue_that_others_made_does_not_slow_the_next_burst`, `heavy_loss_slows_the_next_burst_and_wears_off_without_large_ones`, and for the cost
`bursts_on_a_thin_link_take_little_more_than_their_bytes_and_do_not_flood_it`.
