# Measuring from outside

The claims of this project are times and promises. If the instrument flatters, everything built on
it is wrong in the same direction. These are the lab's decisions. All figures are from one shared
32-core machine with a load average of 30 to 400, so they bound the lab's own error and say little
about the node's speed.

## Links: carry packets, not streams

A join is a few round trips and one large transfer on a capped link, so the result depends on how
the delay is made. That machine's kernel has no `netem`.

- **A TCP proxy that sleeps** (reasoned, not built) acknowledges at once on each side. Slow start,
  windows and the queue behind a rate cap all vanish, and these are just what delays a witness that
  shares a link with the fill. It also needs each node to be told false addresses for its peers.
- **A namespace and a TUN device for each node**, with the lab forwarding IP packets, leaves TCP to
  the kernel. Partitions, one-way ones too, and loss are a lookup for each packet. We built this.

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

**A wrong guess:** that a large MTU hides slow start, since ten segments are then 600 KB, and so
flatters a cold witness. It made no difference. The likely reason, not confirmed, is that the
receiver's window starts near 64 KB whatever the MTU. So the large MTU is the default: it is cheaper.

The receiver's cap is applied when a packet arrives, not when it is sent. Booking it at sending
needs one queue less, but lets a far sender's packet hold up a near one's by up to 50 ms (reasoned).

## The record: numbers in place of bytes

A checker that shares no code with us must be able to replay a run, and the record has to be fetched
from another machine. A transfer is 144 bytes that do not compress, and appears twice, as sent and
in its block: 520 MB for ten minutes at 3,000 a second, before hex.

Every address follows from the seed and a number, and Ed25519 signs deterministically. So the record
holds `[from, to, amount, nonce]` once, and a block lists serials. Measured on a join of 137,850
transfers: **11.3 bytes a transfer** in gzip, for both. The price is that a reader relies on the lab's
word that the bytes were equal, unless it signs them again and compares the body digest, which it
can. Anything in a block that is not exactly what was sent is written out in full.

The rest, in the same run: 48 bytes an event (mostly the signature, which can be left out), 73 a
status, 15 a query. With 300 event streams and 99 probed nodes, all aliases of four real ones, the
lab took a third of a core and wrote 3.9 MB a minute.

## One judge, for the report and for the timeline

Duty is known only afterwards: it is the *first* of 30 on-time votes. A timeline must still be able
to wait for it. A second, live definition would drift from the reported one, so the record is indexed
as it is written, and a wait asks the same pure functions as the report. A test judges a record again
from its file and requires the same report, byte for byte.

Where the definitions leave room, the lab takes the reading that is worse for the node:

- The bytes before duty come from the first status *after* duty, up to 200 ms of fill too many.
- A refused, late or stale cold query counts as never answered, and is not left out of the p99.
- A limit whose figure is missing has not held. Else a joiner that never voted would miss no vote.
- A node that is healed is complete only once it says so at a current height.
- On other machines, a node that is up before its planned start is dated to when it was last down.
  A detected start was 6 ms after the true launch in the one run where we compared them.

The block rate counts the blocks under way at a window's ends in part. Whole blocks over 30 s move in
steps of 0.033, which cannot be held against a limit of 0.98.

## The load

It is open-loop: a transfer's time is when it was due, whatever the nodes or the lab were doing. Each
of eight lanes sends in order through one request at a time, as a careful client would, and a slow
node shows as finality, not as a lower rate. Whatever is not final five *blocks* after it was accepted
goes to another node. Counting seconds would flood a halted chain with copies, just as it restarts.

At 15,000 a second the whole lab, signing and replay included, took half a core. That run also showed
what an open loop is for. The nodes fell behind, every leader then tried a full block and missed its
view, and ten views in a row were lost. A client that waited for its transfers would have eased off
and seen nothing. Blocks now shrink when the chain stalls ([pacing.md](pacing.md#overload)).

Keys with long common prefixes come from a birthday search. Grinding each key to a given prefix costs
2^bits hashes a key, so 12 bits is all that a live load can pay, and the trie is 24 deep anyway. The
closest 2,000 pairs among 2^22 keys share 32 bits or more, for one search at the start.

## Leaving nothing behind

Nodes are started through a shim that asks the kernel for SIGKILL when the lab dies, and a shell that
waits on a pipe removes their folder. Ports and cores are claimed with abstract sockets, and the
namespaces have no names, so the kernel frees them all. A test kills the lab with SIGKILL and looks.

## Pinning on a busy machine

At first the lab took the idlest cores, however busy. With no core idle (load average about 200),
`steady` and `join-storm`, cut to 4 validators and 2 million accounts, were pinned to saturated cores
and failed at 0.22 and 0.13 blocks a second, in reports that said "pinned". Each node got about a
third of a core. Now a core must be half idle, or nothing is pinned and the report says so. The runs
also show that a starved chain loses several views for each block that it makes.

## A bug in the instrument

`attack` found its victim's process by the words of its command line. With a relative `--home`, and a second test network on the
machine, it reported a stranger's CPU and heap: 393 MB under four different attacks, where the victim had 113 to 221. The votes
were the victim's, since they come through its API. Paths are now compared in full, and a test starts two look-alikes.

## Not done

The lab has run only as root: on our machine no other user may open `/dev/net/tun`, so the path through a user
namespace is untried. Links have no jitter or reordering. Memory is not capped.
