# Where the time goes at full size

- **Decision.** Before we choose what to speed up, and after each big change, we run the main job on separate machines, and [`kestrel-lab table`](../../docs/lab.md#where-the-time-goes) says where its time went.
- **Main figure.** At `e7d7796b` the last of 99 joiners among 300 was on duty after 40 s, where the hardware needs 1.2. Payments took 16 s before the join, and the backlog never drained.
  The average machine was a third idle. The chain waited for a few starved ones, and for leaders that ran out of time.
- **Status.** Current.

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
- The two runs had different processors, so they do not show what the set's size costs by itself.

## The table

All of it is measured, but for the limits and the projected fill. The command's whole output, and each machine's processor and lost time, are here:
[300](where-the-time-goes/e7d7796b-300.txt), [its machines](where-the-time-goes/e7d7796b-300.csv), [22](where-the-time-goes/e7d7796b-22.txt), [its machines](where-the-time-goes/e7d7796b-22.csv).

| `e7d7796b` | Limit | 300 machines, seed `54c4b010` | 22 machines, seed `dbf0f9cc` |
|---|--:|--:|--:|
| Processor | | EPYC, Zen 4 | EPYC, Zen 5 |
| Lost to the host, %: the median machine; 90%; the worst | | 6; 22; 60 | 5; 14; 22 |
| **How long it took, s** | | | |
| The last joiner is on duty | 1.2 | **39.7, or 34 times that** | **4.4, or 3.8 times** |
| The last is complete, projected | 452 | 37,000, or 82 times | 1,050, or 2.3 times |
| A payment from the join on: typical; slowest 1% | 0.8; 1.3 | 32; 92 | 1.4; 11.0 |
| **A join's phases, s: half; 90%; the last** | | | |
| The API is open | | 0.15; 0.23; 0.46 | 0.09; 0.18; 0.18 |
| A proposal is seen | | 0.8; 0.9; 1.3 | 0.6; 0.8; 0.8 |
| The first answer | | 0.9; 1.2; 2.1 | 0.6; 0.8; 0.8 |
| It has caught up | | 1.1; 1.3; 2.3 | 0.6; 1.0; 1.0 |
| The first vote | | 4.6; 4.9; 5.3 | 2.2; 3.9; 3.9 |
| On duty | 1.2 | **12.2; 35.3; 39.7** | **2.4; 4.4; 4.4** |
| It holds 1% of the state | 4.5 | 27; 47; two never | 14; 20; 20 |
| Complete, projected | 452 | 720; 1,870; 37,000 | 670; 1,050; 1,050 |
| **Requests: typical; slowest 1%** | | | |
| A payment before the join, s | 0.8; 1.3 | 16; 27 | 1.1; 1.7 |
| in the 30 s from the burst on | | 20; 83 | 2.0; 5.5 |
| in the next 35 s | | 78; 106 | 1.1; 1.8 |
| in the 23 s around the crash | | most never | 3.4; 12.9 |
| in the last 25 s | | most never | 1.4; 2.2 |
| A balance in the 30 s from the burst on, ms: from a full node | 100; 150 | 117; 216 | 103; 163 |
| from a joiner | 100; 150 | 95; 629 | 79; 295 |
| A vote in those 30 s, ms: of a full node | | 164; 1,628 | 114; 405 |
| of a joiner | | 416; 1,709 | 129; 1,354 |
| Transfers a second in those five windows, in thousands | | 13.7; 17.8; 5.9; 3.4; 5.9 | 15.0; 19.4; 15.0; 20.4; 15.4 |
| **The cores until 90% were on duty, %: joiners; full nodes** | | | |
| Computing: the node's own code | | 33; 33 | 19; 33 |
| the made-up accounts | | 0; 4 | 0; 4 |
| In the kernel for the node: fresh pages, sockets, files | | 14; 5 | 23; 9 |
| Sending and receiving: the tunnel, and all other programs | | 14; 9 | 8; 6 |
| Waiting for the disk | | 0.4; 0.1 | 0.4; 0.1 |
| Lost to the host | | 11; 10 | 12; 2 |
| **Idle** | | **28; 39** | **37; 47** |
| The link's busier way, % of 1 Gbit/s | | 36; 21 | 28; 17 |
| **What a joiner waited for until then, % of its time** | | | |
| Its start, and the first proposal | | 5 | 21 |
| The next proposal | | 38 | 21 |
| Its own cores: signatures, gathering, hashing | | 21 | 27 |
| Paths: from peers, or being read ahead | | 20 | 9 |
| The parent | | 6 | 10 |
| The block's last pieces | | 5 | 11 |
| Leave to sign, and its disk | | 5 | 0 |
| **Why the last were last** | | Slower machines, on full blocks. Six of the last ten lost 28 to 54% | Slower machines: the last two lost 40 and 31% |
| The lab's verdict | | **failed,** on seven counts | passed |
| The checker | | **`duty`** 318 times, and **`recovers`**: 653,000 transfers still waited a minute after the load had ended. Nothing else | every promise kept |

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
