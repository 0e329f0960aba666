# What a leader sends, and is sent, on a thin link

- **Decision.** A leader's window begins at twice the others' blocks. After a late slice it follows the link, and so does the credit that the mempool gives.
- **Status.** Current. It amends the window of [streaming](streaming.md), and [a later fix](../bugs/consensus/bug-leader-outran-its-link.md) changes its figures.

## The problem

Four validators on 8 Mbit/s, offered 3,000 transfers a second, carried 161 with slices and 681 with whole blocks. Blocks of 512 transfers, or 74 KB, took seconds to arrive.

The links were full of forwarded transfers. The mempool's credit follows the limit on blocks, which is learnt from the time between a proposal and its notarization. With slices the proposal comes *after* the bytes, so that time
no longer shows a slow link, and the limit often stood at 32,000. Then each call that took over 0.4 s made its sender feed one more leader: one node was calling for five turns at once.

## The steps

Each cell is one run of 30 s on a busy machine, in transfers a second. Such runs scatter widely. Each row includes those above it.

| Step | MTU 60,000 | MTU 1,500 |
|---|--:|--:|
| `6fd42fcf` | 277 | 514 |
| `7363a923`: credit is no more than a window that has been cut. Only a slice that takes over 0.6 s cuts it, since a lost packet can take 0.3 | 639 | 643 |
| `e5b206c8`: the rate counts all that was confirmed while a slice was on its way. Before, a late header behind a large slice cut the window to 512 on any link | 392 | 68 |
| `a5eae763`: that rate is divided by three. The first window is 4,096, or twice the largest notarized block | 558 | 824 |

The third row was a mistake that the header had hidden. A slice counts as confirmed when a third of its relays have it, so only a third of its bytes need have left. Windows grew to 6,500 on a link that carries 2,300 a second.

The first window of 8,192 was wrong both ways. On this link each leader's first turn failed a view or more. Among 300 nearly every turn is a first one, so it held blocks behind a backlog to 8,192. A late slice is forgotten after 32 blocks for the same reason.

## Alternately

Each network had one core for its four nodes, on a [busy host](../joining/lost-packets.md#what-it-gained), and 60 s were measured.

| | `6fd42fcf` | `2522a3bd` |
|---|--:|--:|
| MTU 60,000: transfers a second | 292, 325, 229 | 530, 505, 470 |
| Blocks a second | 0.28, 0.44, 0.46 | 0.84, 0.79, 0.71 |
| MTU 1,500: transfers a second | 444, 372, 293 | 401, 355, 376 |
| Blocks a second | 0.64, 0.84, 0.78 | 0.89, 0.85, 0.82 |

That is three quarters of the 681 of whole blocks, which was one run in other conditions. At 1,500 there was no gain in transfers.

`a563b639` then left the credit alone while the others' blocks hold 4,096 or more, so that one stall of a fast leader does not starve its next turns. That is reasoned, and has only its unit test.

## Later

We ran four validators on 8 Mbit/s again, with an MTU of 1,500, two cores and release builds, for 40 s. `c194c90c` carried 878, 1,040 and 865 transfers a second, with gaps of up to 7.2 s.
With the mempool's halves, [the roll call](absent-leaders.md) and [the leader's new timing](busy-leader.md), they carried 981, 810 and 677, with gaps of up to 9.0 s. That is no better, and may be worse.
Views still fail when a leader sends about 6,000 transfers at once. The window shrinks only if the *quickest* third of its relays is late, and we would next try judging by the quorum.
