# The fill's window grew into a queue at one peer, and made a vote late

**As the fill reached a gigabit, its window opened to 24 MB where the path held 9, and one vote took up to 1.1 s.** The window now reaches a new
height only while it is used, and while its chunks wait in no queue at their peer. In three short joins its peak was then 11 to 16 MB. **Where packets are lost, it opens more slowly.**

**How it showed.** [Two benchmarks at the real size](../../runs/joins-of-the-faster-node.md#a-slow-vote-as-the-fill-reaches-its-speed) were on duty after 9.0 and 11.3 s, against 3.
A smaller join has the same slow vote in most runs: 400 million computed accounts, 6,000 to 12,000 transfers a second, and all nodes on seven cores of a busy machine.
We logged each chunk, each probe, and the servers' QUIC windows.

**The cause** has three steps.

1. The nearest peer serves alone at first. The others get their first chunks late, and those took 0.7 and 1.0 s on new connections. So the near peer's own
   link fills first. [The median of the probes](../../joining/fill-probes.md) ignores a queue at one peer, as it must, and the window doubled while the rate stood at 112 MB a second.
2. The other peers begin to serve. The excess moves to the joiner's link, whose queue then stood at 50 to 100 ms for up to a second.
3. Chunks travel on TCP, and witnesses on QUIC, [whose window](../../network/quic.md) gives way to a queue of over 50 ms. So the urgent traffic yielded to the bulk:
   the window for witnesses fell from 8 MB to 394 KB in 1.1 s, and loads of paths took 500 ms in place of 130.

**Wrong guesses.** The fill's share of the cores reaches 1 at the same moment, but only since both begin together. We also suspected the servers' CPU time, but they reported
under 10 ms for most chunks. Halving the window at the first queue, tried earlier, comes after step 1 and so too late.

**The fix.** Two things now bound a window that is larger than ever before:

- Chunks may wait at most 15 ms longer than the least that they have, beyond their peers' round trips. That least creeps up by 15 ms a second, so lost packets or slow disks only delay the growth.
- The window is at most a third above what was really on the network. It used to grow for two more round trips after it was last full.

Each column has three joins of 15 s at 10,000 transfers a second, on development builds. The window was sampled once a second.

| | Before | The first bound | Both |
|---|--:|--:|--:|
| Largest window, MB | 16.0, 22.9, 22.4 | 18.6, 15.4, 11.6 | 13.6, 10.3, 11.4 |
| Longest queue on the joiner's link, ms | 81, 75, 74 | 61, 47, 42 | 45, 37, 41 |
| Slowest vote while filling, ms | 429, 703, 424 | 439, 241, 257 | 227, 227, 319 |
| Cold query at p99, ms | 141, 147, 151 | 137, 111, 104 | 105, 100, 103 |
| Fetched in 15 s, MB | 606, 951, 858 | 859, 843, 1,044 | 1,014, 1,042, 987 |

**That form starved a lossy link.** With 3% of packets lost, a fill of 25 s made 11.6 MB a second, against 55.7 before. The waits of chunks vary so much there that they were mostly above their least.
So the first bound now holds only if the last probe of the chunk's own peer waited over 15 ms too. Three more joins on the clean link then had windows of up to 13.5, 16.1 and 11.3 MB, queues of up to 42, 43 and 45 ms, and no vote of over 360 ms while filling.

**The cost.** The lossy fill now made 30.4 MB a second, in one run. Its window reached the same 25 MB, about 6 s later. Two pairs that shared their cores made 6.6 and 7.3, against 10.9 and 14.9 before.
So such a fill's first 25 s bring about half as much. A whole lossy fill, and one on 10 Gbit/s, were not measured.

**What we left.** Step 3 stays: without that rule a thin link's queue would stay long. So other traffic that keeps a queue of over 50 ms still slows witnesses.

**The tests** are `the_window_does_not_grow_into_a_queue_at_one_peer`, with a planted bug, and two beside it in which slow peers and lost packets must not keep the window shut.
