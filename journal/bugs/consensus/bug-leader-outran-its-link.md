# A leader outran its link

**On links of 8 or 3 Mbit/s, a backlog made views fail, with gaps of 9 to 11 s.** A leader's window now begins small, and follows what most of its relays have confirmed.

**Who found it.** [Our own runs](../../consensus/leaders-window.md#later), and a review of the journal.

**The cause.** The proposal waits behind the slices, and the view fails after 1.5 s. Three rules each let a leader send more than that.

| Rule | Now |
|---|---|
| The first window was 4,096, or twice the last block, and came back 32 blocks after a late slice | It is 512. The last block bounds the whole turn, and is not added to what is confirmed |
| A slice counted once the quickest third of its relays had it | It takes a majority, which needs no faulty one |
| A rate was all that was confirmed during a slice's flight, over that flight | It is over the whole time that the link worked on those transfers |

## The runs

`scenarios/thin-links.toml` offers four validators 3,000 transfers a second for 15 s, or 1,500 on 3 Mbit/s. Each cell is one run, with the blocks a second and the largest gap.

| Build | 8 Mbit/s | 3 Mbit/s |
|---|--:|--:|
| `c242aed4` | 0.50, 8.7 s | 0.54, 10.6 s |
| A majority, and a first window of 512 | 0.73, 7.0 s | 0.40, 11.4 s |
| The rate over the whole time, and a least window of 256 | 1.00, 1.9 s | 0.96, 1.6 s |
| All rules as they are now, beside four other networks on six cores | 1.00, 1.4 s | 0.76, 5.1 s |

**The wrong guess** was that judging by the quorum would do. The log showed the third rule: a header that was sent late and confirmed just behind 2,038 transfers credited them all to its 0.25 s, and the next turn sent 4,525.
The test's model then showed that the round trip cannot be measured anew in each turn: behind a backlog every slice queues, and a turn took 1.7 s.

**The cost.** The first block of a burst on an idle chain is smaller, since the window has to grow from 512.

**What remains.** On 3 Mbit/s five of the first 53 views still failed in the last run. We suspect the transfers that the next leader is sent, which are bounded only after a slice of its own was late.
On 1 Mbit/s the first window alone outlasts a view. The expected failure is `no_turn_outlasts_its_view_on_a_link_of_1_mbit_s`. We tried smaller windows in its model:

| First and least window | Turns of 19 that outlast their view on 1 Mbit/s | A burst's fifth turn on a fast link, with round trips of 330 ms |
|---|--:|--:|
| 512 and 256, as they are | 19 | 32,000 |
| 512 and 128 | 1 | 32,000 |
| 256 and 128 | 1 | 24,397 |
| 128 and 128 | 0 | 12,516 |

Only the last ends the failure, and it slows every burst on sound links, so that `a_fast_link_soon_carries_full_blocks_however_far_its_relays_are` fails.
The second passes that file's tests, but halves what a sound link starts from after a stall. It has not run on real links, and was not kept.

**The test** is `no_turn_outlasts_its_view_on_a_link_of_3_to_25_mbit_s`. The test of the old rules' figures was rewritten for the new ones, step for step.
