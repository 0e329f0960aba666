# Attacking the fill's window, and five other changes

An independent tester (a model) found that far peers kept a joiner's fill at 1.1 MB a second on an idle link of 500 Mbit/s. A unit test shows the fix, and **no run of real nodes does.** No wrong vote, wrong answer or crash was seen, in few blocks.

The changes were those from `fae65c84` to `ff1869b5`: [one window for paths and the fill](../joining/one-window.md), QUIC's window, asking peers for the next block, the blocks that a joiner leaves unexecuted,
dropped checks of signatures, and a leader's early reads. The *fill* is the download of the rest of the state. Each case ran once, on a busy machine.

## The window never grew

The fill's window grew only while the fill alone had three quarters of it on the network. Since `e56cb211`, the paths that a node has asked for take up that window too.
With far peers some are always on their way, so the fill never had that share. It was left with its least rate, though no probe met a queue.

Three full validators ran `fae65c84`, and a blank one had 500 Mbit/s. Senders were cold. The two networks of a row ran side by side, on three cores each.

| Round trip, ms | Transfers a second | Accounts | Complete before the change, s | With it (`bfa59d47`), s | Fill, MB a second |
|--:|--:|--:|--:|--:|--:|
| 300 | 3,000 | 3 million | 16.7 | 30.4 | 6.6 and 3.6 |
| 200, and two peers that `lure` | 6,000 | 4 million | 11.6 | 25.4 | 12.7 and 5.8 |
| 300 | 3,000 | 10 million | 57.3 | **not in 90** | 6.4 and **1.1** |

In the last row the window stayed at 561 KB for over 80 s, where the earlier build's reached 7 MB in 6 s. Votes were no quicker for it: 467 ms at the median, against 471.

**The fix (`0f5f3bd2`).** The window counts as full once the fill uses three quarters of what the paths leave of it. With no paths on their way, that is the old rule.
Simply adding the paths to the fill's bytes was not built: a fill that waits for its cores would then grow a window that it has never tried.
In `paths_that_are_always_on_their_way_do_not_keep_the_fill_from_an_idle_link`, 3 chunks are in flight after 10 s without the fix, and over 50 with it. The 141 simulated tests of `sync` pass.

**What is not shown.** During all later runs the host took a quarter to three quarters of the cores' time, and the link emulator was 270 to 790 ms late at p99. Five runs of these cases with the fix all timed out, with gaps of 8 to 67 s between blocks.
So did `fae65c84` beside one of them: it had 0.31 blocks a second and a gap of 21 s, and the fix 0.22 and 23 s. They say nothing of the fix, nor of what it costs on a thin link. This is the last row, for `--seed 2` on an idle machine:

    about = "A far joiner with a fat link"
    timeline = [
      { do = "start", who = "full" },
      { do = "wait", height = 5 },
      { do = "start", who = "joiners" },
      { do = "wait", who = "joiners", until = "complete", timeout_s = 90 },
    ]
    network = { validators = 4, blank = 1, accounts = 10_000_000 }
    links = { round_trip_ms = [[1, 300], [300, 20]], joiner_site = 0, joiner_mbit_s = 500 }
    load = { rate = 3000, senders = "cold" }
    watch = { probes = 10 }

## Faults on starved nodes

These ran `ff1869b5` on that starved machine, and the checker judged them without times. The first three crawled, with gaps of 97 to 124 s. We stopped them after 230 s, so the checker calls `recovers` broken, and nothing else.

| Case | Blocks | Answers | Ended |
|---|--:|--:|---|
| Seven validators over QUIC with loss. One is Byzantine, and two lie about state. A joiner on 20 Mbit/s is killed five times, wiped twice and paused four times | 16 | 2,030 | Stopped |
| Four on one core, with epochs of 4 blocks. One leader sends forgeries, and the others are paused twelve times, for longer than a check of signatures may wait | 18 | 3,360 | Stopped |
| Nodes of `728ee5cb` and new ones over QUIC with loss. A new joiner is needed for the quorum in a surge | 28 | 4,262 | Stopped |
| The same at 100 transfers a second, with 200,000 accounts on 10 Mbit/s. An old validator is then wiped | 59 | 15,289 | Every promise was kept |

No record shows whether a check of signatures was dropped. A thin link with stallers, and four overloaded thin links, did not run for lack of time.
One starved joiner warned that no reachable disk has some keys, while three complete validators were running.

## By reading

- A dropped check of signatures ends as missing data, and is not remembered as good. Neither a draft nor a proposal is executed without its check. In a halt, no check of a whole block is dropped.
- Liars can make a joiner guess that it may not vote on a block. It then waits at most one block time before it executes one that is not final.
- The lab's limit on the fill's rate now leaves out a node that was complete and is so again. That includes one with an old or damaged disk, which may fetch much. No scenario with that limit has such a step.
  The other changes to the judges, the load and the scenarios since `fae65c84` loosen nothing.
- The tests that `249ac7cc` changed for planted bugs are as strict, except that one no longer checks that a message begins with `error: `. Four planted bugs name another test, and their edits are the same.
