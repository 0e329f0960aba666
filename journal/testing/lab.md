# Measuring from outside

- **Decision.** The *lab* runs real nodes, and measures them only from outside, as a client would. It emulates links by
  forwarding IP packets, so that TCP behaves as on a real network. The same functions judge a run while it is live and
  afterwards.
- **Main figure.** Round trips set to 50, 100 and 150 ms measured 50.9, 101.0 and 150.8 ms. The record of a run takes
  11.3 bytes for each transfer.
- **Status.** Current. [docs/lab.md](../../docs/lab.md) is the manual.

This project's claims are times and promises. If the instrument is too kind, everything that is built on it is wrong in
the same direction. All figures here are from one shared 32-core machine with a load average of 30 to 400. They bound
the lab's own error, and say little about the node's speed.

## Links: carry packets, not streams

A join consists of a few round trips and one large transfer on a limited link, so the result depends on how the delay is
emulated. That machine's kernel has no `netem`.

- **A TCP proxy that sleeps** acknowledges data at once on each side. Slow start, windows and the queue behind a rate
  limit all vanish. Those are exactly what delays a block's state when it shares a link with the background download.
  Each node would also have to be given false addresses for its peers. We reasoned this, and did not build it.
- **A network namespace and a TUN device for each node**, with the lab forwarding IP packets, leaves TCP to the kernel.
  Partitions, including one-way ones, and packet loss each take one lookup for each packet. We built this.

Checked with plain sockets in place of nodes, in the layout of `join.toml`, one run each:

| | MTU 60,000 | MTU 1,500 |
|---|---|---|
| Round trips set to 50, 100, 150 ms: median of 15 | 50.9, 101.0, 150.8 | 51.2, 101.2, 150.9 |
| 2 MB at 100 ms on a connection that has only pinged; then again | 723 ms; 182 ms | 765 ms; 183 ms |
| Three streams of 60 MB into the 200 Mbit/s cap, slow start included | 166 Mbit/s | 168 Mbit/s |
| The 50 ms round trip meanwhile: median, worst | 130, 437 ms | 134, 445 ms |
| CPU for the whole check | 5.5 s | 13.5 s |

By its design a proxy would have shown about 180 ms for both transfers in the second row, and 50 ms
in the fourth.

**A wrong guess.** We thought that a large MTU would hide slow start, since ten segments are then 600 KB, and so would
make the first fetch on a connection look too fast. It made no difference here. The likely reason, which we did not
confirm, is that the receiver's window starts near 64 KB whatever the MTU. So the large MTU is the default, because it
takes less CPU. (With larger socket buffers [the MTU does matter](../network/state-sockets.md#what-tcp-does-to-a-reply-a-second).)

The receiver's rate limit is applied when a packet arrives, and not when it is sent. Applying it at sending needs one
queue less, but lets a distant sender's packet hold up a near one's by up to 50 ms (reasoned).

## The record: numbers in place of bytes

A checker that shares no code with the node must be able to replay a run, and the run's record has to be copied from
another machine. A transfer is 144 bytes that do not compress, and it appears twice, once as sent and once in its block.
Ten minutes at 3,000 transfers a second would take 520 MB, before encoding as hex.

Every address follows from the seed and a number, and Ed25519 signs deterministically. So the record holds
`[from, to, amount, nonce]` once, and a block lists serial numbers. In a join with 137,850 transfers, both together took
**11.3 bytes a transfer** in gzip. The price is that a reader must trust the lab that the bytes were equal, unless it
signs the transfers again and compares the block's digest, which it can do. Anything in a block that is not exactly what
was sent is written out in full.

In the same run, an event took 48 bytes (mostly its signature, which can be left out), a status 73, and a query 15. With
300 event streams and 99 queried nodes, all aliases of four real ones, the lab took a third of a core and wrote 3.9 MB a
minute.

## One judge, for the report and for the timeline

The moment when a node was *on duty* is known only afterwards, since it is the *first* of 30 on-time votes in a row. A
scenario's steps must still be able to wait for it. A second definition for live use would drift away from the reported
one. So the record is indexed as it is written, and a wait calls the same pure functions as the report. A test judges a
record again from its file, and requires the same report, byte for byte.

Where the definitions leave room, the lab takes the reading that is worse for the node:

- The bytes received before duty come from the first status *after* duty, which can include up to 200 ms of download too
  many.
- A query that is refused, late or stale counts as never answered, and is not left out of the p99.
- A limit counts as broken if its figure is missing. Otherwise a joiner that never voted would have missed no vote.
- After a partition, a node counts as complete only once it says so at a current height.
- On other machines, a node that is up before its planned start is dated to the last moment when it was seen down. In
  the one run where we compared them, the detected start was 6 ms after the true launch.

The block rate counts a fraction of the blocks that are under way at each end of its period. A count of whole blocks
over 30 s moves in steps of 0.033, which is too coarse for a limit of 0.98.

## The load

The load is open-loop: a transfer is timed from when it was due to be sent, whatever the nodes or the lab were doing.
Each of eight senders sends in order, one request at a time, as a careful client would. A slow node then shows as a
longer time to finality, and not as a lower rate. A transfer that is not final five *blocks* after it was accepted goes
to another node. Counting seconds instead would flood a halted chain with copies just as it restarts.

At 15,000 transfers a second the whole lab took half a core, including signing and replay. That run also showed why the
load must be open-loop. The nodes fell behind, every leader then tried a full block and missed its view, and ten views
in a row were lost. A client that waited for its transfers would have slowed down, and seen nothing. Blocks now [shrink
when the chain stalls](../consensus/pacing.md#overload).

To test keys with long common prefixes, we use a birthday search. Searching for each key with a given prefix costs
2^bits hashes, so a live load can afford only 12 bits, and the trie is 24 levels deep anyway. The closest 2,000 pairs
among 2^22 keys share 32 bits or more, and take only one search at the start.

## Leaving nothing behind

Nodes are started through a shim that asks the kernel for SIGKILL when the lab dies, and a shell that
waits on a pipe removes their folder. Ports and cores are claimed with abstract sockets, and the
namespaces have no names, so the kernel frees them all. A test kills the lab with SIGKILL and looks.

## Pinning on a busy machine

At first the lab pinned nodes to the least busy cores, however busy those were. With no core idle (load average about
200), we ran `steady` and `join-storm`, cut to 4 validators and 2 million accounts. Their nodes were pinned to saturated
cores and got about a third of a core each. The runs failed at 0.22 and 0.13 blocks a second, in reports that said
"pinned". Now a core must be half idle, or nothing is pinned and the report says so. The runs also show that a starved
chain loses several views for each block that it makes.

## A bug in the instrument

`attack` found its victim's process by the words of its command line. With a relative `--home`, and a second test
network on the machine, it reported another node's CPU and heap. It showed 393 MB under four different attacks, where
the victim had 113 to 221 MB. The votes were the victim's, since they come through its API. Paths are now compared in
full, and a test starts two nodes that look alike.

## Not done

The lab has run only as root: on our machine no other user may open `/dev/net/tun`, so the path through a user
namespace is untried. Links have no jitter or reordering. Memory is not capped.

## The rule in detail, at `fae65c84`

- **`[network]`** sets the nodes, their cores and the accounts. The *joiners* are the blank validators and all followers.
  With `processors = ["host", "avx2_sha", "avx2"]` the nodes run as those in turn. That hides AVX-512, and for `avx2` the SHA instructions too, from unchanged nodes.
  It needs `cpuid_fault` in `/proc/cpuinfo`. A real older processor is slower still.
- **`[links]`** sets delays, bandwidth and loss. The lab then carries the nodes' IP packets, so TCP's slow start, queues and
  losses are real. Its own traffic is never delayed or cut. Nodes use QUIC only at an `mtu` of up to 9,052. If the report says that the lab
  delivered packets over a few milliseconds late, the machine was too busy.
- **`[load]`** sends signed transfers at a `rate` that does not fall when the chain slows down. By default 90% of the senders and
  receivers are among 5% of the accounts. A transfer that is not final after five blocks is sent again unless its node says that it holds it, which is believed for 32. With `asks = false` no node is asked.
- **`[watch]`** sets how often each node is queried.
- **`[limits]`** bounds [the figures](../../docs/lab.md#limits).

 These are the others:

| Limit | Bounds |
|---|---|
| `fetched_twice`, `refill` | The extra bytes of an interrupted fill, and the bytes to be complete again, as shares of an undisturbed fill |
| `blocks_filled` | What the blocks that [left a backlog](../../checker/README.md#when-blocks-are-too-small) held, as a share of what they had room and transfers for under the limit in genesis. Nothing is excused, and a window without a backlog fails |
| `jumps` | How often a node on duty skipped blocks |
| `state_growth` | The growth of the state on disk, from a window's middle third to its last |
| `slowdown` | The share by which the first join worsened the block rate and the p99 of finality |
| `busiest_server` | The most that a full node sent during the first join, over their mean |

With `--attach DIR`, the lab drives nodes that someone else runs, through their API alone. `DIR` is what `kestrel testnet` writes. The
chain must have no transfers yet. Set delays and bandwidth on the machines themselves. `--at` says when a named step will happen:

    # On each machine, with the same seed. Node 15 waits until the Unix time $T.
    kestrel testnet net --validators 16 --blank 1 --accounts 20000000 --seed $S --hosts hosts --only $I
    kestrel run --home net/node$I

    # On the lab's machine, at least 130 s before $T.
    kestrel testnet net --validators 16 --blank 1 --accounts 20000000 --seed $S --hosts hosts --only 15
    kestrel-lab run scenarios/join.toml --out out --attach net --at join=$T

For a longer timeline, `kestrel-lab plan` prints each step's time, action, nodes and arguments. Carry those out from `$T` on, and give the lab the same seed:

    $ kestrel-lab plan scenarios/one-core/power-cut.toml --seed $S --validators 7
    0.00    start  0,1,2,3,4,5,6
    141.27  kill   2,5  how=power_cut
    175.80  start  2,5
    $ kestrel-lab run scenarios/one-core/power-cut.toml --seed $S --out out --attach net --start $T

- A plan needs the machines' clocks to agree. It counts a block as a second, and cannot name the `leader` or the `aggregators`, or wait for a node's progress.
- The lab can detect a `start` or a `kill`, though that leaves out the time until the API opens. Other steps need a time, and nodes' numbers.
- The lab cannot cut a node off. For a full audit, end the timeline with a planned `partition`, a wait and an `audit`.
- CPU time, heap and disk are not known, so take those limits away.
- The lab's distance from a node is part of every time, so put it beside the joiner.
- To make a computed state only once, copy its `--filler-file` to the other machines.
- For hundreds of nodes, use the `[watch]` of `herd-300`. The checker needs `background_probes` of 1 or more to judge duty.

The lab holds each answer, status, vote and block against its own replay, and with up to 200,000 accounts it computes
every root. With `watch.last_root`, it hashes the whole state for the last block, also a computed one. Only [the checker](../../docs/testing.md#the-checker) verifies certificates, and allows for [the one exception](../../docs/consensus.md#after-a-restart) to the rule on double votes.
