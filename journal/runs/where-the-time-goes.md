# Where the time goes at full size

- **Decision.** Before we choose what to speed up, and after each big change, we run the main job on separate machines, and [`kestrel-lab table`](../../docs/lab.md#where-the-time-goes) says where its time went.
- **Main figure.** At `e7d7796b` the last of 99 joiners among 300 was on duty after 40 s, where the hardware needs 1.2. Payments took 16 s before the join, and the backlog never drained.
  The average machine was a third idle. The chain waited for a few starved ones, and for leaders that ran out of time.
  Among 22, `11646296` took 15 s where that build took 4.4, on slower and more starved machines. It carried 23,000 transfers a second there. [In turn on one set of machines](#both-builds-on-one-set), it took 3.2 s and that build 4.9.
- **Status.** Current. The newest tables, [among 22](shared-reads-on-22-machines.md) and [among 300](outages-on-300-machines.md), are in entries of their own.

## The question

Written before the runs. [Earlier runs of 300](separate-machines.md) say that joiners and payments were late, but took no profile, and could not say
how much of that was the machines'. One machine cannot say either: its model has no disks, no fill and no real state.
**When 99 of 300 join behind a burst and 99 others then crash, are the machines busy, is it a tail of slow ones, or do they mostly wait, and for what?**
That takes 300 machines of four cores. A run of 22 first tries the means, and is the size at which the next table will be made.

## The runs

`scenarios/herd-300-main-job.toml` ran once at full size, and once with `--validators 22 --blank 7`. It has 1.5 billion accounts and 15,000 transfers a second.
Exactly a quorum runs for 78 s. The rest join behind a burst of 135,000, and 65 s later a third crash behind another. It ends 45 s after that.
**To save machine time it is shorter than `herd-300-outages`:** nobody returns, nobody is wiped, and no fill is finished.

- Each validator had a virtual machine of four cores with AVX-512, 16 GiB and 1 Gbit/s. The MTU was 60,000, and a tunnel carried the packets on the same cores.
- The full nodes were at three sites, and the joiners and the lab at a fourth, with round trips of 50 to 150 ms. Every time includes the lab's distance.
- **The full nodes computed their accounts, so they read no disk,** and the run ended before their first merge. The joiners stored theirs.
- The hosts were shared, and we replaced no machine. *Lost* is the time that Linux counts as stolen. It rises with a machine's own load, and we cannot say how much of it is the host mapping fresh pages.
- The first two runs had different processors, so they do not show what the set's size costs by itself.

## The table

All of it is measured, but for the limits and the projected fill. The command's whole output, and each machine's processor and lost time, are here:
[300](where-the-time-goes/e7d7796b-300.txt), [its machines](where-the-time-goes/e7d7796b-300.csv), [22](where-the-time-goes/e7d7796b-22.txt), [its machines](where-the-time-goes/e7d7796b-22.csv).
The last two columns came [after the first changes](#after-the-first-changes-among-22): [22](where-the-time-goes/11646296-22.txt), [its machines](where-the-time-goes/11646296-22.csv),
[twice the load](where-the-time-goes/11646296-22-double.txt), [its machines](where-the-time-goes/11646296-22-double.csv).

| | Limit | `e7d7796b`, 300 machines, seed `54c4b010` | `e7d7796b`, 22, seed `dbf0f9cc` | `11646296`, 22, seed `bab09b63` | The same at 30,000 a second, seed `df4aa07e` |
|---|--:|--:|--:|--:|--:|
| Processor | | EPYC, Zen 4 | EPYC, Zen 5 | EPYC, Zen 4 | the same machines |
| Lost to the host, %: the median machine; 90%; the worst | | 6; 22; 60 | 5; 14; 22 | 3; 17; 44 | 3; 17; 28 |
| **How long it took, s** | | | | | |
| The last joiner is on duty | 1.2 | **39.7, or 34 times that** | **4.4, or 3.8 times** | **15.1, or 13 times** | **never;** the limit is 1.6 |
| The last is complete, projected | 452 | 37,000, or 82 times | 1,050, or 2.3 times | 1,750, or 3.9 times | 4,060, or 8.8 times |
| A payment from the join on: typical; slowest 1% | 0.8; 1.3 | 32; 92 | 1.4; 11.0 | 1.5; 15.0 | 38; 60 |
| **A join's phases, s: half; 90%; the last** | | | | | |
| The API is open | | 0.15; 0.23; 0.46 | 0.09; 0.18; 0.18 | 0.05; 0.08; 0.08 | 0.05; 0.07; 0.07 |
| A proposal is seen | | 0.8; 0.9; 1.3 | 0.6; 0.8; 0.8 | 1.2; 1.2; 1.2 | 0.9; 0.9; 0.9 |
| The first answer | | 0.9; 1.2; 2.1 | 0.6; 0.8; 0.8 | 0.4; 0.5; 0.5 | 0.4; 0.5; 0.5 |
| It has caught up | | 1.1; 1.3; 2.3 | 0.6; 1.0; 1.0 | 0.6; 0.6; 0.6 | 0.6; 0.6; 0.6 |
| The first vote | | 4.6; 4.9; 5.3 | 2.2; 3.9; 3.9 | 3.8; 4.7; 4.7 | 1.4; 1.7; 1.7 |
| On duty | 1.2 | **12.2; 35.3; 39.7** | **2.4; 4.4; 4.4** | **4.6; 15.1; 15.1** | **15.2; never; never** |
| It holds 1% of the state | 4.5 | 27; 47; two never | 14; 20; 20 | 23; 32; 32 | 39; 53; 53 |
| Complete, projected | 452 | 720; 1,870; 37,000 | 670; 1,050; 1,050 | 1,110; 1,750; 1,750 | 2,770; 4,060; 4,060 |
| **Requests: typical; slowest 1%** | | | | | |
| A payment before the join, s | 0.8; 1.3 | 16; 27 | 1.1; 1.7 | 1.3; 2.0 | 15; 25 |
| in the 30 s from the burst on | | 20; 83 | 2.0; 5.5 | 2.7; 8.6 | 31; 53 |
| in the next 35 s | | 78; 106 | 1.1; 1.8 | 1.3; 2.7 | 42; 61 |
| in the 23 s around the crash | | most never | 3.4; 12.9 | 7.7; 17.7 | 62; never |
| in the last 25 s | | most never | 1.4; 2.2 | 3.2; 8.5 | most never |
| A balance in the 30 s from the burst on, ms: from a full node | 100; 150 | 117; 216 | 103; 163 | 103; 171 | 104; 192 |
| from a joiner | 100; 150 | 95; 629 | 79; 295 | 75; 309 | 70; 327 |
| A vote in those 30 s, ms: of a full node | | 164; 1,628 | 114; 405 | 168; 1,504 | 264; 1,873 |
| of a joiner | | 416; 1,709 | 129; 1,354 | 324; 1,297 | 490; 1,167 |
| Transfers a second in those five windows, in thousands | | 13.7; 17.8; 5.9; 3.4; 5.9 | 15.0; 19.4; 15.0; 20.4; 15.4 | 14.4; 19.9; 15.0; 16.4; 18.4 | 22.0; 23.7; 23.0; 23.0; 24.0 |
| **The cores until 90% were on duty, %: joiners; full nodes** | | | | | |
| Computing: the node's own code | | 33; 33 | 19; 33 | 21; 38 | 26; 41 |
| the made-up accounts | | 0; 4 | 0; 4 | 0; 4 | 0; 4 |
| In the kernel for the node: fresh pages, sockets, files | | 14; 5 | 23; 9 | 8; 7 | 6; 5 |
| Sending and receiving: the tunnel, and all other programs | | 14; 9 | 8; 6 | 7; 5 | 9; 7 |
| Waiting for the disk | | 0.4; 0.1 | 0.4; 0.1 | 0.3; 0.1 | 2.7; 0.1 |
| Lost to the host | | 11; 10 | 12; 2 | 16; 8 | 7; 3 |
| **Idle** | | **28; 39** | **37; 47** | **48; 39** | **49; 40** |
| The link's busier way, % of 1 Gbit/s | | 36; 21 | 28; 17 | 30; 17 | 39; 29 |
| **What a joiner waited for until then, % of its time** | | | | | |
| Its start, and the first proposal | | 5 | 21 | 15 | 2 |
| The next proposal | | 38 | 21 | 23 | 51 |
| Its own cores: signatures, gathering, hashing | | 21 | 27 | 10 | 10 |
| Paths: from peers, or being read ahead | | 20 | 9 | 23 | 25 |
| The parent | | 6 | 10 | 22 | 3 |
| The block's last pieces | | 5 | 11 | 6 | 2 |
| Leave to sign, and its disk | | 5 | 0 | 0 | 6 |
| **Why the last were last** | | Slower machines, on full blocks. Six of the last ten lost 28 to 54% | Slower machines: the last two lost 40 and 31% | They waited for paths on large blocks, 31 to 49% idle | The same, and one waited 14 s for its disk |
| The lab's verdict | | **failed,** on seven counts | passed | **failed,** on four counts | **failed,** on nine counts |
| The checker | | **`duty`** 318 times, and **`recovers`**: 653,000 transfers still waited a minute after the load had ended. Nothing else | every promise kept | **`duty`** 6 times. Nothing else | **`duty`** 18 times, and **`recovers`**: 447,000 still waited. Nothing else |

**The limits are reckoned,** with the mean round trip of 75 ms. *Duty* is four round trips (to connect, shake hands, learn the head and fetch paths), and half a second for the next proposal.
To that come a block of 32,000 with its paths over the link, 1,064 bytes a transfer, and 12 µs a transfer on four cores. *Complete* is 37 bytes an account, over what the blocks leave of the link.
A *payment* is three round trips, a block's bytes and work, and the wait for that block: half a second, or a whole one. The bursts add nothing, since such cores and links could carry them.
A *balance* is one round trip to a site. The checker computes no roots for such a state.

## Why the last were last among 300

The lab's record and the leaders' logs give each view's story.

**With exactly a quorum, three or four machines set the pace.** Before the join the median vote took 0.09 s, the 199th 0.45 s, and the 201st 1.15 s. Three machines were last in 25 of 28 blocks.
After the crash four were last in 60 of 76. Meanwhile they lost 50 to 62% of their time, and were under 10% idle. The chain made 0.65 blocks a second, and the next block was mostly ready long before it could be proposed.
Such a machine's longest stage was `hints`, the wait for its own reading ahead, whose threads queued three to five times as long as they ran. One of them served 19 MB a second to joiners while the chain waited for it.

**With all 300 up, leaders left a third of the room unused.** 300,000 transfers waited and 99 votes were spare, yet 30 blocks held 20,400 on average, of 32,000.
Ten of them ended on a whole batch, at 254 to 21,751. Those leaders were 2 to 11% idle in their turn, and their threads for reading ahead queued for 50 to 70% of the cores' time.
Most were still voting on the parent, and six had lost under 7%. So that is the leader's work, and not only the machines'.

**Then blocks were held at about 500 transfers for 26 s,** for joiners whose votes nobody needed. The backlog grew from 270,000 to 800,000, with the second burst. `86020066` has since deleted that rule.
It also flatters the table: the last joiners came on duty only once blocks were tiny. **On the 30 blocks before, only 26 of 99 joiners were never late.** 26 were on duty within 5 s, 44 within 10 s and 77 within 30 s.

| Late votes on those 30 blocks | Joiners | Full nodes |
|---|--:|--:|
| Blocks of up to 10,000; 20,000; 30,000; more, % | 1; 3; 9; 21 | 4; 5; 8; 12 |
| Machines that lost under 5%; 15%; 30%; more: late votes of 30 | 0.8; 2.1; 4.7; 12.8 | 0.6; 1.4; 3.8; 14.4 |
| How many machines those were | 38; 38; 14; 9 | 101; 60; 23; 17 |
| The commonest longest stages | `witness`, in over half | `hints`, `reads`, `parent` |
| CPU time for a transfer on the median machine, µs | 104, with its fill | 83, with serving |

So joiners were hardly worse than full nodes on the same machines. The servers shared the work evenly: the median sent 32 MB a second, and the busiest 39.
We suspect that a late `witness` came from a starved server, but the record does not say who served it. 65 full nodes, which read no disk at all, at times took it for too slow, and asked their peers.

**No joiner voted before 4 s.** The view that was open at their start lacked two starved full nodes. 65 joiners abstained from it, since an earlier process might have voted there, and so it ran out after 3 s.

**An epoch's first block was lost, for a gap of 5.0 s.** Its leader had sent it 0.8 s ahead, and 195 of 201 validators then said that it did not arrive. The five that had it were among the slowest machines.
By the code, `Relay::tick` dropped the slices of the coming epoch as soon as a node had finished executing them ahead. `28aaf6ce` keeps them.

**The first block came after 32 s,** since one machine took 30 s to read its state. The median took 7. So the load began on a cold chain, nearly at its full rate.

**The lab's clients made the backlog worse.** They send again what is not final in five blocks, oldest first, and their eight connections were saturated with 30,000 to 60,000 copies a second.
So a payment's time includes its wait in the lab, whose machine lost 39% too. The leaders did not lack transfers: in the 30 blocks above, only four had emptied their mempools.

## Among 22

The same build met every limit of the scenario. A joiner's kernel took more time than its own code until duty, and its largest part was zeroing fresh pages. Later the fill left a joiner 15% idle, and it wrote 141 MB a second for 96 that it fetched.
After the crash, blocks were held at 21,000 to 25,000 while half of the full nodes' cores were idle. **A set of 22 did not show the tail:** its worst machine lost 22%. So a good table at 22 says little about 300.

## Wrong guesses

- We expected 99 joiners to load the servers or their links. Until 90% were on duty, the threads that serve took 4% of a server's cores, and it used a fifth of its link.
- We expected the tail to be the joiners'. Over half of the backlog at the join had built up before, behind three full nodes.
- The first table gave a machine's lost time over the whole run. A joiner that held up the chain showed 20% that way, and had lost 60% whenever it was last. The table now gives it for those moments.

## What to do first at this size

1. **Give the slowest needed machine less to do.** With exactly a quorum, the chain carries what a machine with under two real cores does, and no rule of coordination changes that. We reckon that it needs half of today's 83 µs a transfer to vote in time, starting with reading ahead.
   A node whose own votes are late should also serve no fill, and store later.
2. **Let a leader fill its block while it votes on the parent.** Full blocks would have drained the backlog at 17,000 a second in place of 4,000, and it is the one large loss on healthy machines.
3. **Never hold blocks back for a vote that is not needed, and keep the coming epoch's slices.** Both are plain faults. Expect the next table's duty to be *worse* for the first of them, unless the joiner has become cheaper.
4. **Make a joiner's vote on a full block independent of its slowest server,** and of fresh pages. A fifth of those votes were late.
5. **Let a new validator vote in the view that is open at its start,** where it can know that it has not. That was 3 s of every first vote here, in a run where the chain needed it.

## After the first changes, among 22

**The question,** written before the runs. Since `e7d7796b`, paths are flat, a joiner has a log and a loader of its own, no block is held back, a block's size has a new rule, and a leader does less.
Each was measured alone, on one busy machine. **Together, on separate machines with real disks and links, do they bring duty and payments nearer the limit, and who is last now?
And what gives way first at twice the load, with blocks of up to 65,535?** One machine cannot hold 22 such nodes with four cores each, and 22 is the smallest set for which we have a table to compare.

**The runs.** Each ran once, with the scenario and set-up above, and we replaced no machine. The second had `--rate 30000` and `--block-limit 65535`, and followed the first on the same machines.
All nodes ran one build of `11646296` with the features `adversary`, `baselines` and `filler`. Before, the joiners had the default build, and the full nodes only `filler`.
That commit lacks three later changes to a leader's turn and a block's size (`138459f1`, `3989ec81`, `bdf3111e`), which have not run on separate machines.
**300 has not been run again,** since a full node's cost, which set its pace, has hardly changed yet.

**The answer is no: the table is worse, and the run failed.** Duty took 15.1 s of an allowed 5, and the slowest fill made 31 MB a second of 38. Around the crash 79% of the load became final, of 95%, and afterwards the slowest payments took 8.5 s of 3.
The checker's six late returns to duty include three full nodes, of which one took 35 s. It found no loss and no wrong answer.

**The machines differ too much to say how much of that is the build's.** These were Zen 4, and the earlier 22 were Zen 5. Computing the made-up accounts took 1.2 times as long for a transfer, which is a rough measure of the difference.
Two full nodes lost 44 and 34% to their hosts, where the worst had lost 14%. So this set had the tail that only the 300 had shown. To tell build from machines, run both builds in turn on one set, as [we then did](#both-builds-on-one-set).

### What changed

| Among 22, at 15,000 a second | `e7d7796b`, Zen 5 | `11646296`, Zen 4 |
|---|--:|--:|
| A joiner's first answer, the last, s | 0.83 | 0.51 |
| Its own cores' work on votes, of its mean time to duty, s | 0.73 of 2.7 | 0.81 of 7.9 |
| The kernel's share of its cores until then, % | 23 | 8 |
| Its largest heap, GB | 3.0 | 1.9 |
| In the 35 quiet seconds, MB a second: its paths; its fill; its disk's reads | 8; 96; 9 | 13; 85; 50 |
| Its fill in the last 25 s, MB a second | 88 | 21 |
| A joiner's block after the crash, while over 40,000 waited | 14,800 (5 blocks) | 7,700 (16) |
| A full node's CPU time for a transfer before the join, with the kernel's, µs | 58 | 82 |

A joiner takes less memory and less of the kernel's time, and its own work is a tenth of its time to duty. But it fetches 1.6 times the paths, which fits what [the log](../joining/log-of-paths.md) was expected to cost, and full nodes have to serve them.
A full node got no cheaper. Among the 300, on the same processor and with far more votes to handle, it took 90 µs.

### Why the last were last

- **The first vote waited for a starved full node.** The two blocks at the joiners' start each took 1.5 s to get node 11's vote. The joiners first voted on the third, and four were on duty by 4.6 s.
- **The other three each had one late vote while the burst drained,** at 1.30, 1.01 and 1.12 s, on blocks of 20,000 to 32,000. Of that they waited 0.5 to 0.85 s for paths.
  The full nodes 6 and 9 were late on the same three blocks, mostly in reading them or their parents. We suspect them as the servers, but the record still does not say who served.
- **Payments waited for the same two starved machines.** Nodes 9 and 11 completed 88 quorums, with 42 of the 71 s that the chain waited for one. Meanwhile they lost 48 and 37%, and were 12% idle at most.
  Both also warned that their *link* was too slow, which it hardly was: a full node took in 5 MB a second.
- **After the crash, a joiner's turn was mostly wasted.** Joiners led half of the blocks, and put 7,700 in one where a full node put 25,600. So the backlog drained at 3,400 a second in the last window.

### At twice the load

**The chain carried 22,000 to 24,000 a second in every window,** with exactly a quorum and with all 22. It was behind before anyone joined, and 447,000 transfers still waited at the end.
Before the join, the two starved machines set the pace. But both were among those that crashed, and the chain got no faster, so **this limit is not only the hosts'.**
With all up, and hundreds of thousands waiting, 56 blocks held 27,400 on average, of 65,535. After the crash a full node's held 27,900, and a joiner's 13,000.
Many ended on a whole batch, such as 17,660 or 21,753, so their leaders had run out of time. Full nodes were still 35% idle on average.
The lab's clients again sent 60,000 copies a second, so the payments' times include their wait in the lab, and we cannot rule out that some leaders lacked transfers.

Three joiners were on duty after 1.4 s. The others kept missing single votes, nearly all for paths. One machine that lost 1% waited 14 s for its disk, and then jumped 17 blocks to the head. We did not trace that.

### What stands in the way now

1. **A full node's reading of a block's accounts and paths,** on the slowest needed machine: `reads` and `hints` were the longest stage of most late votes. Its threads for reading ahead ran for 13% of the cores' time, and queued for 22%.
2. **A joiner waits for its servers,** and no longer for its own cores. `witness` was the longest stage in 6 of its 9 late votes, and in 29 of 31 at twice the load. A late batch should be asked of another peer within the vote's second.
3. **Leaders do not fill their blocks,** and joiners least. Run `138459f1` and `3989ec81` here before doing more about it.
4. **The fill falls to a quarter under a backlog,** while a joiner is half idle and uses a third of its link. Whether it yields or its servers do was not traced.

## Both builds on one set

The runs above left the question whether `11646296` is worse than `e7d7796b`, or its machines were. So a third set of 22, all Zen 4, ran the same scenario and seed with each, the older first.
It is one pair. The second run may have gained from pages that the hosts had mapped for the first, and its worst machine lost 8% where the first's lost 15%. Neither had a starved machine, so this does not say which build copes better with one.

| Seed `2d8af957` | Limit | [`e7d7796b`](where-the-time-goes/e7d7796b-22-paired.txt) | [`11646296`](where-the-time-goes/11646296-22-paired.txt) |
|---|--:|--:|--:|
| Duty: half; the last, s | 1.2 | 2.9; 4.9 | 3.1; 3.2 |
| Complete, projected: half; the last, s | 452 | 782; 1,214 | 730; 958 |
| A payment in the 30 s from the burst on: typical; slowest 1%, s | 0.8; 1.3 | 2.6; 5.6 | 1.5; 5.1 |
| in the 23 s around the crash | | 5.6; 13.3 | 4.8; 13.9 |
| in the last 25 s | | 3.1; 7.1 | 1.4; 2.2 |
| The largest gap around the crash, s | | 1.5 | **3.8** |
| The least share of a window's load that became final, of 95% | | **86%** | **94%** |
| The lab's verdict; the checker's | | failed on two limits; all kept | failed on one; all kept |

So we saw no regression on sound machines but for the longer gap at the crash, which we did not trace. Both builds failed the gate of 100 MB before duty, which is the test size's.
A joiner's mean 3.0 s now go to waiting for a block's pieces (39%), its parent (20%), the first proposal (13%) and paths (10%), and only 8% to its own cores. **The next gain in duty lies in how a joiner gets its first blocks.**

## How to run it again

[`scenarios/machines/`](../../scenarios/machines/machine.py) has the scripts, and each one's head says how to call it. Pack before you rent anything.

| Step | Among 22 | Among 300 |
|---|--:|--:|
| 1. Start four machines of eight cores: the lab's at site j, and one each at a, b and c. Run `seed`. Set the round trips, in ms: j-a 50, j-b 100, j-c 150, a-b 50, a-c 100, b-c 150 | 120 to 150 s for the state | the same. See "the first state took" in `steps.log` before you go on |
| 2. Add the validators, of four cores, at a, b, c and j in that order | 5, 5, 5, 7; 40 s | 67, 67, 67, 99; 4 minutes |
| 3. Run `prepare` on all. It may be repeated. Only then cap the validators at 1 Gbit/s, since the state is 4 GB | up to 160 s | up to 195 s |
| 4. Run `go T` on all. None may say `LATE`. Then `wait` on the lab's returns 190 to 280 s after T | T is 15 s ahead | 45 s ahead |
| 5. Kill the programs, run `collect`, and copy the results home. The validators' machines can now go | | |
| 6. On the lab's, run `part 0` and copy it, and so on. Compare the parts' SHA-256 with the one that it prints | 1 part, or 2 at the peak | 2 parts |
| 7. At home, run `gather.sh` and `cargo xtask check`. Keep `table.md` and `machines.csv` here | | |
| In all | 8 minutes, 15 core-hours | 16 minutes, 272 core-hours |

Among 300, adding the machines cost 86 core-hours, spreading the state 66, the run 100 and collecting 18. `perfN.txt` is a flat profile of the 16 s from the join.

**A second run on the same machines takes under 5 minutes and 8 core-hours,** and is the only fair way to compare two builds: a set's processors are a matter of chance.
Go on from step 3 with the second pack, which takes 20 s, or 40 with `--data`. The first record's parts can be copied while the second run warms up. The three machines that made the state can go after step 3.
With an MTU of 1,500, run `seed alone` on every machine in place of spreading the state. That took 130 to 295 s on four cores.
