# A joiner behind a backlog works on the newest block

- **Decision.** An incomplete node weighs a jump again at each new tip, by the witnesses that its lag would take. A jump ends the loads that it overtakes.
- **Status.** Current. It was not enough on 50 Mbit/s, so leaders now [hold blocks back](../bugs/joining/bug-backlog-kept-a-joiner-off-duty.md).

## The problem

[Four joiners of nine](../consensus/block-limit.md#the-comparison) on one core took over 15 s to be on duty. Three of them had 50 Mbit/s, and began behind a halt of 15 s at 3,000 transfers a second.
We traced that case at `6fd42fcf`. The backlog was gone after 14 s, and the first vote came after 25. The joiner replayed every large block, with loads of up to 84,000 keys that took 5 s each.
It never jumped, since a running node replayed up to 16 blocks of any size. And each of its turns timed out, which made the next block twice as large.

## The steps

Four validators had 5 million accounts, on shared cores of a busy machine. Each row includes those above it. A star marks an MTU of 1,500, and so QUIC.

| Step | Duty, s | What the timeline then showed |
|---|--:|---|
| `6fd42fcf` | over 25 | |
| `fdd429c2`: a lag counts in transfers, times the share that is not held. Each tip weighs a jump again. A jump ends older loads. After two futile jumps, one more is allowed whenever blocks have shrunk by a third | 18.4 | The joiner read 13,000 keys for turns that it could not take |
| `2aed7148`: a leader that is two final blocks behind passes its turn | 18.0, 15.7, 18.4, 15.7 | The one key that allows a jump waited up to 1.9 s behind witnesses, and the jump then went to an old tip |
| `6692f4d5`: up to eight keys take the short lane, and the jump goes to the newest tip. Leaders now also sent larger first blocks | 18.7, 17.3, 18.2, 19.1\*, 16.2\* | That key took 0.07 to 0.2 s. But the node's tip was up to 7 s old |
| `7b87f935`, **not kept**: consensus fetches no whole block for 3 s while a long message is arriving, and waits 2 s longer for slices | 19.3, 13.0, 13.8\*, 14.9\* | |

With 200 Mbit/s, the link that is recommended for this load, `6692f4d5` took 2.3, 4.8 and 4.9 s.

## On one core each, it gained nothing that we could measure

The two commits then ran alternately, with one core for each node. The host was [busy in all but the first run](lost-packets.md#what-it-gained).

| Case | | `6fd42fcf` | `2522a3bd` |
|---|---|--:|--:|
| The halt, on 50 Mbit/s | Duty, s | 16.8, 21.1, 19.0 | 20.3, 22.3, 20.3 |
| | Finality p99, s | 8.2, 8.8, 11.1 | 13.5, 12.8, 12.2 |
| 5 s at four times the load, on 200 Mbit/s with 1% lost | Duty, s | 5.0, 8.6, 8.9 | 14.5, 7.6, 6.2 |
| | Finality p99, s | 4.3, 5.5, 4.2 | 7.1, 5.6, 4.8 |

So the run of over 25 s was a bad one of the old commit, and the first table flatters. **Payments behind the halt waited longer in each new run.** That was not traced.
The commits also differ in [when leaders are fed](lost-packets.md) and in [their window](../consensus/leaders-window.md).

The jump stays because it bounds how long a node works on old blocks, and because the thin links without a backlog did well. These ran at `6692f4d5`, on shared cores, with their files in memory:

| Case | Now | [Earlier](../network/keeping-pace.md), in other conditions |
|---|--:|--:|
| Duty after a pause of 8 s on 50 Mbit/s, s | 5.8, 2.7, 2.2, 3.0, 2.1 | 8.1, 9.9, 5.5 |
| Wiped behind 20 Mbit/s: complete, s | 101 | 161 |
| A halted chain needs a joiner on 15 Mbit/s: the next final block, s | 11.1 | 7.9 |

At `2522a3bd`, in one run each on shared cores, `backlog` passed, and so did `join-far` with a pruning window of 10 blocks, with duty after 3.5 s.
At the real size, with 0.1% lost, a joiner behind 3 s of four times the load was on duty after 4.5 s. It later lost power for 12 s, jumped 0.1 s after its start and voted after 2.5 s. One of its next 11 votes was not on time.

## Why 50 Mbit/s still takes so long

We had guessed that witnesses fill the link. They are under a fifth. One joiner had received 107 MB when it came on duty: 42 from consensus, 32 as final blocks, 19 as witnesses, 9 for the fill and 6 as transfers for its turns.
The blocks themselves had about 15 MB. Slices that share the link with a witness come late. Consensus then fetches the block whole, and so does the chain's follower, which makes the next slices late too.

The last step took away some of that. It was reverted because in a large set some long message is nearly always arriving, so every missed block would wait 3 s, and one faulty peer could cause the same. That is reasoned, and not measured.
The follower cannot simply wait longer either: its 2 s are what keeps a node current when consensus stalls. The remedy is one fetcher of blocks for both, which knows what is already arriving.

## A second look

**The count above is wrong.** The status lists under `blocks` all that the state port carried and no other purpose claimed, which includes every cancelled reply.
With each request logged, the follower asked for blocks one to six times after the start. But 110,000 to 195,000 keys were asked for *again*, about as many as all blocks had. Each batch is given time for its own keys only, and eight share the link.
Consensus does fetch some blocks twice, by their round and by their digest.

The halt on 50 Mbit/s then ran once for each row, mostly on three shared cores. Duty is the first of eight or ten votes in a row, and a star marks QUIC. Leaders and the mempool changed between the rows, so they compare poorly.

| Build | Duty, s | Finality p99, s | Keys asked for again | Kept |
|---|--:|--:|--:|---|
| `c194c90c` | 16.3 | 9.6 | | |
| [The steps for a burst](behind-a-burst.md) | 16.5 | 5.0 | 127,000 | Yes |
| After a silent view, the follower leaves the next block to consensus for a second (`851470bf`) | 16.1, 22.1 | 8.4, 7.8 | 195,000 | No |
| A new node gives up a large block a second after it is final, and its fill has no least share (`02353617`) | 14.4, 21.9\* | 7.5, 3.0 | 110,000 | No. On slow cores it could give up every block |
| That, with a limit on repeats while the link is busy (`7a6f26c7`) | 15.2, 23.1\* | 9.7, 10.8 | 22,000, 36,000 | No. Five dripping liars then cost 684 ms in place of 524, which failed their test |
| `c8264d46`, with none of those three | 16.6, 18.6\* | 8.1, 3.3 | | |

Two more runs shared their cores with a compiler, and showed no duty. One with the first and third trials, and a core for each node, took 14.3 s. So **P19's 15 s are still missed,** and one fetcher of blocks was not built.
A block of 32,000 and its witness take this link 3 s. The likely remedy is a window over all requests for paths, which would keep the queue short enough for slices and certificates.

**Payments waited for the joiner's turns.** With the parent not executed, it neither proposed nor passed, so each fourth view timed out, and the next block came after 2 to 3 s. Since `73b75fc8` it passes once the parent has been final for 0.3 s
and its block is due. That was not timed by itself, and it helps little when the certificate is late too.

Behind 5 s of four times the load, on 200 Mbit/s with 1% lost, `c8264d46` was on duty after 2.0, 1.9 and 1.9 s, with payments at 1.5 s at p99. The four nodes shared three cores, so the joiner could use more than one.
