# A leader reads before its turn, also while it votes

> **Replaced.** The change is `1402c26b`, and was taken back. It showed no gain [among 300](../runs/outages-on-300-machines.md#the-peak) either, and [a halt drained 36,700 a second](../runs/targets-at-ff1869b5.md) with it, below the 38,000 that we had set for keeping it. The traces below still hold.

- **Decision.** A complete node reads what it has been sent for its turn at once, two batches at a time, and no longer only when no block is being worked on. The cut goes by what a leader has chosen, and not by what it has taken.
- **Main figure.** **No gain is shown.** Trials behind a halt and at the peak on four cores gained a fifth and a tenth. But [the final form](#the-final-form-in-whole-runs) drained 39,100 a second against 38,400 and 38,800, and less in three runs on a busy host.
- **Status.** Taken back. **All four targets are still missed.** What stands in the way is [CPU time](#what-stands-in-the-way), and only a little of it is waiting.

Code: `crates/node/src/choosing.rs`. No message changed.

## The problem

Three misses had not been traced: [the peak with the joiner's vote needed, the drain behind a halt](../runs/joins-at-the-peak.md#with-shared-reads-and-protocol-3), and
[39,000 a second among 22 machines with a third of the cores idle](../runs/shared-reads-on-22-machines.md#at-50000-a-second).

[This patch](reading-before-the-turn/trials.patch) on `695465b3` logs each step of a turn with the process's CPU time, and has each trial behind a word in the variable `X`. It ran together with
`e56cb211`, on an idle machine of 32 virtual cores without AVX-512, with 1.5 billion computed accounts and one seed. **The scenarios were changed:** the load rose from height 8, four cores were offered 54,000 a second, and no run was judged.
Except behind the halt, the trials took turns within one run, 7 s each, and the block that began in the first 0.9 s of each is left out. So each figure is of 11 to 17 blocks. Two trials that came to the same differed by 6%.

| Before the change; medians | Peak, four cores | Halt, four cores | Needed, six cores: a full leader | The joiner as leader |
|---|--:|--:|--:|--:|
| Taken; in the block, thousands | 34; 30 | 34; 30 | 48; 42 | 56; 44 |
| Of those, read only in the turn | 28 | 29 | 38 | |
| From the parent's proposal until it begins, ms | 82 | 82 | 122 | 120 |
| From then: the last take; the cut; sealed | 425; 618; 796 | 445; 591; 765 | 498; 668; 843 | 528; 728; 882 |
| **Its cores in use until the cut, %** | **97** | **95** | **96** | 68 |
| From the cut until sealed | 87 | 88 | 84 | 71 |
| All nodes' over whole views | 78 to 85 | 66 to 74 | 69 to 78 | 58 |
| The quorum's time, ms | 256 | 328 | 654 | 688 |

**The leader's cores are full, and the idle ones are the voters'.** In its 0.6 s a leader reads nearly its whole block alone, ends its vote on the parent, stores the block before that, and checks what peers and clients send.
On four cores that was 89 µs for each transfer of its block, and 28 of them were reading. In a set of 22 one machine is that busy and 21 wait for it, which fits the idle third. We did not run 22 again.

It had [been sent](feeding-the-next-leader.md) 14,000 to 27,000 transfers before its turn, but had read only 5,000 to 11,000. It read them only while no block was being worked on, and a voter that waits for its partners' tails counted as working.

**The rule for a block's size held nothing back:** the limit was that of the chain in every block that we looked at, and at the median of every trial. Full leaders seldom ran dry.

## The trials

| Thousands of transfers a second | Word | Peak, four cores | Needed, six cores | Halt, twelve blocks |
|---|---|--:|--:|--:|
| As it was | | 32.7 | 44.4 | 33.6 |
| **The cut goes by what is chosen** | `cho` | 33.7 | 47.6; 44.8 | |
| With that: read before the turn also while voting | `e` | 33.8 | | |
| **Two batches at a time** | `e2` | **35.9** | 43.9 | **40.5** |
| Three, and the node's own clients' transfers too | `e3`, `own` | 33.9 | | |
| With `cho` only: wait for partners in the turn, with eight batches under way | `pat` | 32.3 | | |
| With `cho` only: no fill | `nofill` | | 50.4 | |
| With `e2`: no fill, no rule for the size, and no window for the link | | | 49.0 | |

- **The cut.** A leader's deadline comes nearer with each transfer that it must finish. It counted those that were still being read, and then dropped them. The joiner has eight batches under way, so it lost most: 12,000 of a turn at the median. With the change it lost none in three trials of five, and 4,000 and 12,000 in the others.
  Full leaders lost 4,000 to 6,000, and then 0 to 4,000. The gain of 3 to 4% is within the noise.
- **Reading before the turn** left 12,000 of a block to be read in the turn, in place of 30,000. It moves work and saves little, so it gains only where voters have cores to spare. With three nodes on four cores at the peak they have few.
- **Reading all of it before** left 1,000 for the turn, and the blocks were no larger. The next leader had the parent executed after 206 ms, not 137, and its cores were as full as before.
- **Waiting for partners** made the quorum slower, 520 ms against 298, and gained nothing.

In the trials the joiner read early too, and beside it full leaders' blocks fell from 42,000 or 48,000 to 39,000. We suspect the paths that they served it. So the decision leaves incomplete nodes as they were, and a small batch waits for the end of the node's own turn.

## The final form, in whole runs

`1402c26b`, with a switch for the old behaviour, on another machine without AVX-512. The scenario was `join-after-a-halt.toml`, with the halt from height 20 and shorter windows.

| | Drained a second | The cores waited for their host, s |
|---|--:|--:|
| As it was | 38,800; 38,400 | 2; 4 |
| The decision | **29,400; 31,200** | 63; 154 |
| The decision, with the fill's earlier window | 39,100; **36,000** | 4; 36 |

The joiner was on duty after 1.3 to 2.1 s in all six, with no late vote. The drain follows the host's wait, and the one quiet run gained 1%. So these runs neither confirm the trial nor rule out a loss.
The old behaviour itself drained more here than in the trial's twelve blocks, so that fifth may have been chance. The change stays for large sets, where one leader's reading holds up many idle voters. **That is reasoned, and not measured.**

## The serial time

The aim was [4 µs of a turn for each transfer](leaders-turn.md). **It is missed, and we changed nothing for it,** since it binds in none of these runs.

| µs a transfer | Four cores, blocks of 34,000 | Six, 42,000 | Three nodes on all 32, 65,000 |
|---|--:|--:|--:|
| Taking | 3.1 | 3.6 | 2.1 |
| **Selecting, beside that;** of which gathering the batch's paths | **5.1;** 3.5 | **3.3;** 2.0 | **2.7;** 1.5 |
| From the cut: hashing the body and the keys | 0.6 | 0.5 | 0.5 |
| Gathering the block's paths | 1.6 | 1.2 | 1.0 |
| Executing and hashing | 2.2 | 1.8 | 1.5 |
| Coding and syncing | 1.1 | 0.7 | 0.7 |
| **Selecting and finishing** | **10.6** | **7.5** | **6.4** |

Those times include waits for a core. On four, the leader's threads for finishing ran for 9.4 µs a transfer, and other work took 10 more from the same cores.
With 6.4 µs and 0.1 s between leaders, full blocks could carry 126,000 a second. Selecting filled a third of the time for choosing, or less.

**Gathering once** was reckoned to take half out of the finishing. We timed it on the trie alone, with 131,072 keys among 8 million, on four cores of a busy machine.
From the batches' gathered paths it took 12 ms, and from groups of 256 under an older root 24 (medians of nine). That is a seventh of the finishing and about 3% of a view, so we did not build it.

## What stands in the way

| Target | µs a transfer that it leaves, with no idle time | Taken, with the filler | So at most | Carried |
|---|--:|--:|--:|--:|
| `peak-on-four-cores`, 49,000 | 82 | 102 | 39,000 | 35,900 |
| `join-after-a-halt`, 52,000 | 77 | about 82 | 49,000 | 39,100 |
| `peak` with one node killed, 47,500 | 126 | about 100 | 60,000 | 44,000 to 47,600 |
| `surge`, 98,000 | 82 | 85 [in an earlier run](feeding-the-next-leader.md#a-bug-no-block-was-full-under-protocol-3), and the filler's | under 94,000 | see below |

**So on this processor no schedule meets three of the four.** The 102 µs, from 16 s of one node's samples, by thread:

| Reading cells | Votes and choosing, with the slices' signatures | The API | Gathering paths | Forwarding | Storing | QUIC | Serving paths | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 26 | 20 | 17 | 9 | 8 | 7 | 5 | 3 | 7 |

Signatures are 21 of those, in three of the columns. The API's part is inflated, since it checks all that is offered. Three full nodes share their reads only three ways, and each pays for a third of the clients and of the joiner.

- **The drain of 52,400 with 187 million accounts** took 54 to 60 µs a transfer, and the real size takes about 82 at the same use of the cores. That is the whole difference. Those were two machines, so we cannot say how much of it is the state's size.
- **A halt shrinks the window of the leader in whose turn it began.** A relay that has stalled confirms after 20 s, and the link then counts as thin. That leader's next three blocks held 2,000, 5,000 to 8,000 and 24,000 to 27,000, in both runs.
  That is about a tenth of the drain (KI136). We did not mend it: to believe the quickest relay would let a liar keep a thin link's window wide, and to forget what a halt has shown would let a needed leader on a thin link halt the chain in every turn.
- **With one node killed,** two full nodes read half of each block each, serve the joiner's paths and its fill, and take all clients. Over 84 s the chain carried 44,400, where windows of 12 s that began with the kill had shown 33,700 to 40,500 on an earlier build.
  Without the fill it carried 49,000 to 50,400. So the next step is a fill that gives way while its servers lead behind a backlog.
- **The surge's trial does not count.** The lab found no 24 idle cores just after the run before it, and pinned no node. On all 32 cores, beside the lab, every block was full, and they carried 64,300 a second before and 72,000 with `e2`.

## Wrong guesses

- **That the three misses had one cause, and that it was waiting.** On four cores at the peak the nodes are 78 to 94% busy.
- That the rule for the size, or the joiner's small blocks, held the needed chain back. The joiner's blocks were the larger ones.
- That more reading ahead would gain more, and that twelve blocks could show a gain.

No test fails without either change. They alter only how much a turn holds, and the node's tests have no leader whose reads can be held.
