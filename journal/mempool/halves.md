# A leader is sent one block, also behind a backlog

- **Decision.** Behind a backlog, the leader after next is sent one block's worth from one half of all senders, and the halves alternate by height.
  A leader takes nothing after its cut, and one that is only slow brings no further leader a load.
- **Main figure.** Among 300 modelled validators, a burst is forwarded 1.7 times, down from 4.0.
- **Status.** Current. **Copies still grow with clients that resend,** until a leader holds four blocks. Behind a large backlog [the first leader now takes the second's half last](../consensus/feeding-the-next-leader.md).

## The problem

[Among 300 real machines](../runs/separate-machines.md#300-validators-the-second-time) a backlog never drained. The nodes' counters show 27.1 million forwarded transfers for 3.35 million final ones.
That is 8.1 copies, or about 120,000 for a block of 15,000. The leaders' logs show a cut 0.5 to 0.8 s after they began, and a third of the blocks end on a whole batch, so those ran out of time.
The machines could carry about the load, and the copies took time from each leader just when it needed it. We cannot say how much, since no profile was taken.

The copies had four causes:

1. The second turn had credit for two blocks, from the front of the outbox, which the first leader was about to use.
2. Between its cut and its proposal a leader had emptied its inbox, and still said that its turn was coming. So it gave credit for another whole block.
3. A leader that took over 400 ms for a call stopped counting, so a further one was fed. On slow machines that made the next one slow too.
4. Clients send a payment to one more node every five blocks, and each of those forwards it.

## The design

The half is the parity of the sum of a sender's address bytes, and is the lowest bit of a transfer's position in its queue. A cursor keeps one position for each half.
All nodes agree on both the half and the height, so one sender's nonces and one transfer's copies go to the same leader. What a leader leaves is at the front for the next but one.
A first turn is fed both halves, as far as it has credit. So without a backlog nothing changes, and whoever chooses keys of one half delays only itself.

## What each change gained

`scenarios/model/backlog.toml` with 21 of 31 validators up, behind about 430,000 transfers, one run each:

| | Copies | Drained a second | The host added |
|---|--:|--:|--:|
| `c194c90c` | 4.94 | 23,277 | 10.3% |
| Halves, and credit for one block | 3.30 | 22,755 | 0.7% |
| Also nothing after the cut, and the doubled earned credit below | 2.50 | 22,561 | 0.5% |

**So at this size the drain did not change.** The model's signatures are cheap, and a block's size follows the time at which its leader had executed the parent. [Among 300](../runs/model-of-300-with-halves.md) it rose from 19,800 to 22,600 a second.

The crate's simulation has no CPU time, so it shows only copies and waits. The load is 1,000 a second, and blocks end at 30 to 100% of a limit of 2,100.
A leader cannot know that ahead, so about 1.7 copies are the floor behind a backlog. Copies; the longest wait in s:

| 100 validators | Before | Credit for one block | Also halves | Also the doubled earned credit |
|---|--:|--:|--:|--:|
| Steady, a third absent | 1.22; 1.6 | 1.22; 1.6 | 1.22; 1.6 | 1.22; 1.6 |
| A burst, resent | 4.16; 8.7 | 3.56; 9.1 | 2.94; **11.0** | 2.74; **10.7** |
| A halt of 15 s, sent once | 3.63; 17.0 | 2.98; 16.9 | 2.18; 17.8 | 2.15; 17.8 |
| The same, resent | 6.22; 16.6 | 5.07; 16.6 | 4.03; 16.9 | 3.82; 16.9 |
| A halt of 45 s, resent | 9.44; 46.6 | 7.63; 46.6 | 6.88; 46.9 | 6.43; 46.9 |

The price is in the tail: what a leader leaves now waits for two blocks.

The third cause showed in a run of the model whose host was starved: up to 260,000 were forwarded in one view. In the simulation, with leaders that take 350 ms over each batch:

| Copies | Slow leaders stop counting | Only those that never answered do |
|---|--:|--:|
| Steady, 4; 100 validators | 2.08; 3.32 | 0.92; 1.35 |
| A burst | 2.01; 4.04 | 1.56; 2.95 |
| A halt of 15 s, resent, 100 | 5.04 | 3.85 |

The median wait rose by up to 160 ms there. A follower now takes up to 3 s, not 0.4, to pass two leaders in a row that hang just after they were greeted.

**[Overlapping calls](overlapping-calls.md) were no cause.** Without them, the copies in all eleven simulated cases were within 0.05. `a563b639` touches only the leader's window for slices, and was not run apart.

## Slow machines still drain slowly

    kestrel-lab model scenarios/model/backlog.toml --validators 10 --blank 3 --set model.slowdown=3.2 --set model.slowness=2

That takes two minutes on two cores, and shows the real run's symptom. At a load of 15,000, `c194c90c` drained 15,641 a second with 3.88 copies. `8597bd37`, in which leaders also read ahead, drained 16,967 with 1.97. Each is one run.
So **forwarding was not the main reason why that backlog stayed.** Likewise, 22 slow real machines forwarded 2.07 copies at `5a61dcb4`, and drained only 11,500 to 17,000 a second.
Nearly all of the 40 blocks that we looked at there ended on a whole batch or at the limit: their leaders lacked time, and not transfers.

## What failed, and what was not built

- **Credit for one block let liars delay a busy node:** with 16 of them the worst wait was 4.4 s, and [the test](../bugs/mempool/bug-claimed-backlogs-held-the-credit.md) allows 3. The second block's credit had been slack.
  Doubling only the earned part gave 4.3 s, doubling only its growth 3.6, and doubling both 2.8, which we kept. Sending at once after an answer with new credit gave 4.7.
- **Charging a peer's credit for its copies** (the commit "mempool: copies cost their lane credit and weight", reverted) brought the halt of 45 s from 6.4 copies to 4.3, or to 4.4 where copies also cost weight. But leaders then ran dry, and the longest wait rose to 50.2 and 47.9 s.
  A copy costs its bytes and two hashes, and no signature, so a full block is worth more. We had expected that taking the weight from lanes of copies would leave one winner. By itself it gained nothing.
- **Starting the second turn after what the first was sent** needs no halves. But a sender's later nonces would then wait at a leader that lacks the earlier ones, whenever the first block ends early. Not run.
- **Offering short names before the bytes** is the only way that we see to make resending free. All peers offer at the same moment, so the leader would have to promise a name to one of them.
  A liar could then keep a transfer out by offering its name, unless there is a second round. Not built.
