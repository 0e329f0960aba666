# Attacking the size of blocks, resting and the mempool

**An independent tester (a model) found that [the steps](../consensus/quorums-pace.md) grew back too slowly after an outage, and that late leaders could keep blocks small for good.** Both are fixed. Nothing was lost, forked or wrongly rejected.
Real runs had six cores of a very busy machine, and ran once each unless it says otherwise.

## What broke

- **After an outage.** Failed views cut the size to 250, and steps of 1.1 or 1.3 then took 20 to 50 blocks to undo that. Two tests of the earlier rule, which asked for four blocks, had been dropped.
- **Late leaders.** A late block sets the size to twice the recent load, and a timely one only undoes one late one. [Resting](../consensus/resting-in-a-small-set.md) can give liars half of the turns, and then the size never rises. The suite's liars met only a backlog that was there from the start.
  A third dropped test, of three bad leaders in four, failed too. This was shown only in the model: the adversary's late blocks hold 256 transfers, which the rule ignores.
- **`slow_link` was up to 2 s stale.** Warnings were renewed with each new block or every 2 s, and a thin joiner gets no block. `join-behind-a-backlog-thin` failed with 10.3 s for 10, though its third miss was at 8.1. It now has its own timer, and two runs, one with that seed, took 9.1 s.

## The leap

A timely block now allows two to four times its own size, by the time that was left. That ends once two runs of late proposals have come with under 32 timely ones between them. A run is four, or one if no validator is to spare.
One run is an outage, and two show that the quorum is the limit. There a leap overshoots, which is why the rule's author had given it up.

| Case | Steps alone | With the leap | `728ee5cb` |
|---|--:|--:|--:|
| `stalled-syncs.toml`: the backlog of 88,000 is gone after, s | 14.4; 15.4 in a debug build | 7.1; 7.2 | 8.1 |
| `join-needed-thin.toml`, one seed side by side: drained a second; gap at the crash, s | 5,970; 8.1 | 6,360; 11.2 | |
| Model: the 15th block after an outage, if votes take 0.15; 0.65 s | 7,571; 863 | 32,000; 32,000 | |
| Model: honest blocks in a surge's first 60 views, as a share of the limit. Late liars are 33 of 100 leaders; 2 of 4 | 0.46; 0.06 | over 0.75 | |
| Model: the starved machine among 300, mean of eight seeds: share of its capacity; blocks a second | 0.98; 0.92 | 0.98; 0.91 | |
| Model: a burst beside that machine, a second over 40 views | 4,860 | 4,770 | |

The first try collapsed to blocks of 1,000 beside a liar whose blocks fail. A block had to be half the size to end a run of failures, and was compared with the size after its own leap.
The bounds of the new cases and of `stalled-syncs.toml` were set after the figures were known.

## What held

- The reviewer's two reproductions of a collapse after an overload pass.
- **The mempool.** 64 connections sent 25,888 single payments and 3,152 forgeries, beside batches that made blocks of up to 4,000. All 114,288 valid transfers were paid once, and no forgery was accepted. 184 were followed and sent again every few milliseconds, and each was final at the height and place that the node named.
- **Resting.** A new validator rested among four of `728ee5cb`, and payments waited no longer for it. Two were upgraded behind a backlog, one was removed and one crashed, and it then led at once. Three of seven rested through pauses and partitions in epochs of five blocks, with no gap over 3.5 s.
- **Epochs of three blocks** at 4,500 a second, beside a liar with false slices and two blocks, carried the load.
- **A limit of 65,535** beside `728ee5cb` drained 626,000 transfers. But no block reached 64,512, so no early block was seen on real processes.

## The tests that were replaced

| Test | Verdict |
|---|---|
| `join-behind-a-backlog`, `join-overloaded` | Rightly replaced, and stricter: 3 s for 15 and 300. The second is now overloaded by its limit and not by its links, since servers with full links cannot serve a joiner |
| `join-behind-a-backlog-thin`, `join-needed-thin` | They ask what they should. The first has a backlog of only 5 s. The second needs the joiner's vote in every block, and does not ask for its duty |
| `join-overloaded-thin` | `728ee5cb` fails it, as it should. But it counts only blocks as the chain's pace, and so misses the loss below |
| The earlier tests of `block_size.rs` | Not as strict. Seven are back in `block_size/runs.rs`. Two others contradict the new aim: one wanted 0.7 s of work in each block, and one a floor of 2,000 where there is now no size at all |
| The holding's tests, three in `cluster/backlogs.rs`, and the lab's burst | Rightly gone with the holding. Those on what liars cost are cases of the suite |
| The checker's `full-blocks` | Stricter: 15 small blocks of 30, for 75 of 100 |
| The lab's test of `slow_link_s` | As strict. It had also asked that a missed limit void the time to duty, which only a gate does |

## What is left

- **A thin joiner costs a chain on thin links over a third of its throughput.** With all on 25 Mbit/s, the backlog drained at 2,970 a second beside it and at 4,790 without. `728ee5cb`, which held blocks back, made 3,410. The joiner received 232 MB before its duty, which is the likely cause.
  Those runs had half the waits and accounts. `scenarios/targets/overloaded-thin-keeps-throughput.toml` has the limit.
- **Liars who vote only for their own full blocks** leave honest leaders 58% of a needed starved machine's capacity, in the model, with or without the leap. Test: `nor_do_their_quick_full_blocks_beside_a_starved_machine`.
- **At round trips of 500 ms between all validators, the chain carried 613 a second,** and at 420 ms about 1,300, which was all that a backlog got. The leader's window takes distance for a queue. `728ee5cb` kept to blocks of 512 there too. Test: `a_fast_link_carries_large_blocks_to_relays_with_a_round_trip_of_500_ms`.
- Beside a liar that sends two blocks and has half of the turns, the chain carried its load at 0.55 blocks a second, against 0.85 where nobody rests. One run in a debug build had a gap of 10 s, which was not traced.
- Validators keep the ratio between their sizes, such as 5,900 and 10,200, since all take the same steps.
