# Three ways to block the front of a queue

- **Decision.** A known overdraft counts as a gap. A waiting nonce lends its place only to the 16 before it. A gap that only a read has shown has the unknown senders behind it read too.
- **Main figure.** Beside an overdrawn payroll that is sent again, 8,000 payments of other senders are final in 19 s. Before, half of them never were.
- **Status.** Current. It amends [one order in the outbox](../../mempool/one-order.md).

An independent tester (a model) found all three on real processes: four validators with a limit of 500, and clients at two followers. Each figure is one run, on a busy machine.

## What follows an overdraft

A payroll's first row lacks funds, and its other 12,000 do not. Those had no gap before them, so they were due, and each had to waste its own five turns before it was parked.
Sent again every 10 s, they woke at their old places, which the new order keeps. So the senders behind them at that address were never served.

A recheck now notes the first nonce that the funds do not cover. Later ones are early, unless they leap. Once that nonce is used, the account is read again.
To forget the overdraft then would be simpler, but an account that is topped up one payment at a time would block the front each time.

| 8,000 payments behind it, which take 16 s alone | `728ee5cb` | Before | Now |
|---|--:|--:|--:|
| Sent once | 39 s | 41 s | 18 s |
| Sent every 10 s | 42 s | 3,888 left after 60 s, and empty blocks | 19 s |
| The same, from another address | 19 s | 19 s | 17 s |

## A far nonce

What fills a gap takes the place of the nonce that waits. So a sender that had once sent nonce 10¹² got the front for all its later transfers. Four of ten other senders at its address were
still unpaid after 40 s. Without that nonce they took 7 s, and now they take 6 s.

| Bound on taking a place | The worst 30 blocks in the simulation, resent | Refused, 40 senders |
|---|--:|--:|
| None | 99% | 94% |
| Not older than 32 blocks. Our first guess | 92% | |
| A gap of 4, or else that age | 99% | 82% |
| A gap of 16, or else that age | 99% | 94% |
| **A gap of 16** | 99% | 94% |

A sender can still prepare places, 16 for each nonce that it leaves waiting. That makes about 260,000 at most, and a pool would let it queue more than that from other accounts.

## Senders that the node has never seen

Such a sender's transfer counts as due. If each has sent its second nonce here, and its first to another node, the front is full of transfers that each waste five turns.
With 6,000 such senders 12 blocks were empty, and with 15,000 there were 39.

To read every account ahead of its turn would cost time in each overload, when there is least. So each gap that a first read shows has the next 16 places searched for unknown senders.
The search spreads as far as such gaps do. Both cases now lose six blocks, until the first turn has failed. A node reads about 8,000 accounts a second, so at the default limit this should gain little. That was not measured.

With all three changes, the simulation's worst 30 blocks for nonces that arrive backwards hold 95%, where they held 94%. That is the bound, with nothing to spare.

The test that a backlog is read only as far as it has had its turn used such gaps. It now uses transfers without funds, with the same figures.

## What stays open

- **Clients that shuffle more than the pools hold.** With 30,000 transfers of 1,000 senders and two pools of 9,500, blocks held 23%, against 3% with `728ee5cb` and 98% with room. With eight senders they held one transfer on average.
  Each batch is nearly all early, and is taken whole or not at all. Letting it in whenever its client has nothing due gave 18%, and was dropped. The pool would have to evict far nonces that it has accepted, which is what failed before.
- **Eight senders whose nonces are shuffled over four nodes** fill 85% of 30 blocks, since leaps take time to grow. `728ee5cb` filled 1%.
- **A clean stop** forgot 14,404 of a backlog of 20,000, since each peer adopts the same first 4,096. In a halt behind a balancer, 219 of 2,000 stayed unpaid. It also dropped parked transfers without a word, and now counts them in its warning.
