# Shared reads and the new joiner on 22 machines

- **Decision.** The runs at 15,000 a second are ready for 300 machines, with large packets. The peak is not, until [large blocks and starved leaders](#what-must-be-fixed-before-300) are dealt with.
- **Main figure.** At 15,000 a second, the last of seven joiners was on duty after 2.2 to 3.7 s in three runs, with an MTU of 60,000. The one without AVX-512 met every limit. With 1,500, one took 15 s.
  **All five runs at 50,000 a second failed.** Eight cores carried that load and four 39,000, but joiners' paths come late for blocks of over 40,000.
- **Status.** Current. [The runs of 300](outages-on-300-machines.md) followed.

## The question

Written before the runs. Since [the last table](where-the-time-goes.md#both-builds-on-one-set), full nodes share their reads, a joiner schedules its paths anew, turns begin earlier, the fill is cheaper, and the protocol is 3.
Each was measured on one machine, among at most a few nodes with a real state. **Together, with collectors and relays, real disks and ordinary rented cores: are seven joiners of 22 on duty within 5 s behind a burst,
and within 10 s at 50,000 a second, on four cores and on eight? Do they keep every promise through real power cuts, and what do an MTU of 1,500 and a processor without AVX-512 cost?**
22 is the smallest set with collectors and relays. It takes 88 or 176 cores, which one machine does not have, and 300 are to be rented only once these pass or their misses are understood.

## The runs

The set-up is [that of the earlier tables](where-the-time-goes.md#the-runs): 1.5 billion accounts, which the full nodes compute, 1 Gbit/s, and round trips of 50 to 150 ms. All nodes ran one build with the features `adversary`, `baselines` and `filler`.
There were three sets of machines, and we replaced none. A had four cores, B eight, and C four with an MTU of 1,500. All were Zen 5. Each column is one run, and links its whole table and each machine's lost time.
`d9858f5d` adds signatures in four lanes to `ce5c5aee`. `69ff37e8` no longer begins a turn early, and ran with both fixes of the lab.
A tenth run, without AVX-512, was stopped in its first minute, since it had the wrong build. All took 126 core-hours.

**The checker judged every record, and found no loss, wrong answer, wrong vote or fork. No node ended by itself.** It computes no roots for such a state.

## At 15,000 a second

| | Limit | [The main job](shared-reads-on-22-machines/ce5c5aee-main-job.txt), [machines](shared-reads-on-22-machines/ce5c5aee-main-job.csv) | [Power cuts](shared-reads-on-22-machines/ce5c5aee-power-cuts.txt), [machines](shared-reads-on-22-machines/ce5c5aee-power-cuts.csv) | [`real-size` without AVX-512](shared-reads-on-22-machines/d9858f5d-without-avx-512.txt), [machines](shared-reads-on-22-machines/d9858f5d-without-avx-512.csv) | [`real-size` with an MTU of 1,500](shared-reads-on-22-machines/69ff37e8-mtu-1500.txt), [machines](shared-reads-on-22-machines/69ff37e8-mtu-1500.csv) |
|---|--:|--:|--:|--:|--:|
| Build; set; seed | | `ce5c5aee`; A; `d088ba27` | `ce5c5aee`; A; `803e3dbd` | `d9858f5d`; A; `188b91b9` | `69ff37e8`; C; `ca6f0ee6` |
| Lost to the host, %: the median machine; the worst | | 5; 33 | 3; 42 | 3; 22 | 1; 21 |
| On duty, s: half; the last | 1.2 | 3.2; 3.5 | 2.2; 3.7 | 1.9; 2.2 | 2.0; **15.4** |
| Complete, projected, s: half; the last | 452 | 633; 1,061 | 599; 671 | 584; 696 | 936; 1,120 |
| A payment, s, typical and slowest 1%: from the burst on | 0.8; 1.3 | 1.8; 6.6 | 1.5; 4.8 | 1.4; 4.5 | 2.0; 6.3 |
| once the joiners are on duty | | 1.1; 1.9 | 1.1; **6.8** | 1.1; 2.4 | 1.3; 2.2 |
| while seven fail | | 1.9; 10.6, behind a burst | 1.2; 2.9 | 1.5; 2.7 | 2.0; 4.5 |
| afterwards | | 1.3; 2.1 | 1.1; 1.8 | 1.5; 2.4 | 2.2; **8.4** |
| The largest gap as they fail, s | 5 | 2.9 | 2.2 | 1.5 | 1.6, and 4.5 later |
| The lab's verdict | | **failed:** 92% final before the join | **failed,** on four limits | passed | **failed,** on four limits |
| The checker | | **`duty`** once, of a starved full node | **`duty`** 4 times, 3 of full nodes | every promise kept | **`duty`** once, of a joiner |

**The main job, beside [`11646296` on other starved machines](where-the-time-goes.md#the-table):** duty took 3.5 s where it took 15.1, and no joiner's vote was late afterwards. The last window's slowest payments took 2.1 s, not 8.5.
Those were Zen 4, so this is no fair pair. Before the join, a full node's threads for reading ahead ran for 4% of its cores, where they had run for 12% among sound Zen 4 machines.
The one miss came with exactly a quorum: node 6 lost 60% of its time whenever it was last, and held up four blocks for 1 to 2.3 s.

**Duty is now the wait for the first two blocks.** Their slices had left before the joiner connected. It waited 0.6 to 1.65 s for their pieces, abstained twice, and voted on the third. Paths took 0.14 s of its 3.3.

**The power cuts were real.** Each node was frozen at the planned moment, and a second later its machine dropped all unsynced writes. The three joiners found `identity.json` damaged, as is allowed, and kept what they had fetched.
All seven voted again within 4.4 s. We then capped those three at 500 Mbit/s, so that their disks of 8 GB would last. One had a late vote 12 s after its return, and the run ended before 30 more, which fails two limits.
The limit on the fill fails on the four servers, which had next to nothing to fetch. The 6.8 s are probably payments that the failing nodes had accepted just before, and that the lab sent again after five blocks.

**Without AVX-512** the nodes computed for 18.5% of their cores before the join, against 14.8% with it. The lab's library hid the instructions, and the profiles show the four lanes. A real older processor is slower still.

**With an MTU of 1,500, paths stall now and then.** Five joiners were on duty within 3.2 s. One waited 0.95 s for the paths of an ordinary block 14 s after its start, on a machine that lost 1%.
Once all seven were needed, three blocks of one far leader brought trouble. One proposal reached a joiner 1.1 s after the others, when it had given up on the view. So that block was lost, for the gap of 4.5 s.
Two of about 26,000 had their quorum after 1.6 and 1.7 s, of which paths took up to 0.95 s. We did not trace either delay.
The tunnel took a quarter of a joiner's cores. No loss of packets was set. To save time, this run had 53 s before the join in place of 138, so its chain was younger than the pruning window.

## At 50,000 a second

| `herd-22-peak` | Limit | [4 cores](shared-reads-on-22-machines/ce5c5aee-peak-4.txt), [machines](shared-reads-on-22-machines/ce5c5aee-peak-4.csv) | [4 cores](shared-reads-on-22-machines/d9858f5d-peak-4.txt), [machines](shared-reads-on-22-machines/d9858f5d-peak-4.csv) | [4 cores](shared-reads-on-22-machines/69ff37e8-peak-4.txt), [machines](shared-reads-on-22-machines/69ff37e8-peak-4.csv) | [8 cores](shared-reads-on-22-machines/d9858f5d-peak-8.txt), [machines](shared-reads-on-22-machines/d9858f5d-peak-8.csv) | [8 cores](shared-reads-on-22-machines/69ff37e8-peak-8.txt), [machines](shared-reads-on-22-machines/69ff37e8-peak-8.csv) |
|---|--:|--:|--:|--:|--:|--:|
| Build | | `ce5c5aee` | `d9858f5d` | `69ff37e8` | `d9858f5d` | `69ff37e8` |
| The lab | | small requests | sent final transfers | mended | no backlog, so sound | mended |
| Lost in the peak, %: joiners; full nodes | | 10; 8 | 5; 5 | 8; 6 | 15; 8 | 24; 10 |
| Idle then, % | | 28; 34 | 33; 38 | 32; 34 | 47; 54 | 42; 52 |
| Carried a second | 49,000 | **39,700** | **36,600** | **39,200** | 50,100 | 50,400 |
| A payment, s: typical; slowest 1% | 4 | **15; 55** | **15; never** | **15; 33** | 1.5; 2.7 | 2.3; **14** |
| The last joiner's first vote, s | | 2.7 | 3.5 | 7.0 | 7.7 | 19 |
| Joiners on duty within 10 s; later; never | 7; 0; 0 | **0; 5; 2** | **3; 4; 0** | **1; 0; 6** | **4; 2; 1** | **0; 0; 7** |
| Their votes on time, % | 99 | 93 | 97 | 91 | 83 | 67 |
| The checker | | `duty` 11 times | `duty` 5 times, `recovers` | `duty` 15 times | `duty` 3 times, `completes` | `duty` 9 times, `completes` |

The checker's `completes` means a fill that was too slow. The runs on four cores had the seed `9380e8fe`, and those on eight `edfd335b`. **The two of `69ff37e8` ran at the same time,** as two networks, and may have shared hosts. The other three ran alone. So the last column does not show that this build is worse.

**A joiner is late on large blocks, and waits for paths.** In the third column's whole run, none of the 300 votes that joiners cast on blocks under 40,000 was late. Up to 50,000 it was 3%, up to 60,000 16%, and beyond 29%.
Duty takes 30 in a row, so six joiners with 85 to 95% of their votes on time never had it. Paths were the longest stage in 23 of the late votes in the window, and took 0.2 to 0.8 s.
On eight cores the two joiners that lost 1% were late too, 12 times, on blocks of 50,000 and more. They were 60% idle, so more cores do not help.
Paths take about 800 bytes a transfer, so a full block's need 0.4 s of the whole link. On four cores the fill took 38 MB a second of that link meanwhile. We did not run it with the fill off.

**The block after a failed turn is the worst,** since nothing of it is sent ahead (KI77). In the first column, 18 of 33 late votes after the first block were on four such blocks.
Three followed the turns of one starved full node, which was off duty and still led. Each cost a gap of 1.6 to 2 s.

**On four cores, leaders run out of time while a third of the cores are idle.** In the third column 3 of 74 blocks were full, with 100,000 to 950,000 transfers in the mempools. Most ended on a whole batch.
Joiners led no block in any peak, since they rest while they fill.

**A joiner that keeps under three real cores cannot follow.** One lost 57% of eight for 40 s. Its votes then waited for signatures, it jumped three times after its start, and 54% of its answers were not good. It caught up by itself as the host eased.

## The lab was in the way twice

**Its eight clients could not deliver the peak from afar.** Each waits for a reply before it sends again, and a request held 1,024 transfers. At 120 to 150 ms a reply, that is 55,000 to 68,000 a second at best, for new transfers, copies and refusals together.
In the first peak the nodes got 35,000 to 49,000 new ones a second. In the end a million waited in the lab, and 137,000 in the nodes. On one machine the lab has no distance, so it never showed there.
A request now has room for half a second of its client's load. Up to 16,000 a second nothing changes (`ca2d209c`).

**Then they sent final transfers again, for ever.** With the larger requests, copies queued up and became final before their turn. [Idle nodes refuse those](../bugs/mempool/bug-final-batches-refused-as-full.md), and the clients kept trying, with all new transfers behind them.
The chain made 22 empty blocks, and 238,000 transfers had not become final when the run ended. The clients now drop a copy whose transfer is final (`7e1f5aec`).

So the first two peaks on four cores do not say what the chain carries. We suspect that [the earlier 23,000 a second](where-the-time-goes.md#at-twice-the-load) and the backlog among 300 had a part of this too.

## What must be fixed before 300

For the runs at 15,000 a second:

1. **Trace the stalls of paths and proposals with an MTU of 1,500,** which is what users have. With 60,000 nothing that we saw rules the runs out. But a set of 22 once hid the tail that 300 had. With exactly a quorum, one machine that loses 60% still costs 8% of the load, and 201 will have several.
2. **The lab sends through eight clients,** to eight nodes at a time. Check in the record that a backlog is in the nodes, and not in the lab.
3. **Joiners' disks.** The fill writes 125 MB a second, and a machine has 20 GB beside the first state. The 110 s of these runs left 6.5. `herd-300-outages` is longer, and the fill will stop for room.
4. **`herd-22-power-cuts` holds returning full nodes to a blank one's rate of the fill,** so it cannot pass. The lab should leave out a node that had almost all.

For the peak, in this order:

1. **Paths for blocks of over 40,000.** First run it with the fill off. If that ends the late votes, the fill must leave the link while a block's paths are due. If not, blocks must be smaller and more frequent.
2. **A leader that is off duty should lose its turns** at once, and the next should send ahead.
3. **A leader on four cores must fill its block.** 39,000 a second with idle cores is no limit of the hardware.
4. **Relays should hand the present turn's pieces to a validator that connects.** That is about 2 s of every join.

## Wrong guesses

- We expected eight cores to pass. They carry the load, but rented cores are stolen as they are used: the joiners lost 15 and 24% there, and 5 to 10% on four.
- We took the first peak's 39,700 for the lab's limit. It was one, but the mended lab got no more.
- We expected the run without AVX-512 to be the worst. It was the best, with the least lost time.
