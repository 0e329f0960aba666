# Transfers that never apply

- **Decision.** *Junk* is transfers that will never apply. A node judges each batch, from a client or a peer, by
  checking four of its transfers at random. Nobody without funds can pass that test. Transfers that stay pending all the
  same are reviewed and set aside.
- **Main figure.** Sixteen addresses that sent the leaders 3 MB of unfunded transfers a second used to leave none of
  1,000 honest transfers a second final. Now 99% of those are final within 1.2 s, the same as without an attack.
- **Status.** Current. The equal shares of a block were replaced by [shares by backlog](mempool-backlog.md).
  [Fees](fees.md) came later, and do not stop junk.

## The first two designs

**The problem.** There were no fees, and a new key costs nothing. We did not want a node to need the sender's account
before it accepts a transfer, because a joiner would then fetch state for whatever anyone sends.

**The first design looked only at transfers that linger.** A valid transfer is final within three blocks, and the
mempool never reads its account. After four blocks, the mempool *reviews* a transfer: it reads the senders' accounts in
a batch. It drops a transfer whose nonce is used, keeps one that applies, and *parks* the rest. A parked transfer is not
forwarded, gives up its place to any new one, and wakes when a final block touches its sender. Dropping it instead would
lose a transfer whose funds or earlier nonce are merely late. Rival transfers with one nonce are all kept, since keeping
only the first would let an overdraft block its own correction.

**It passed its unit tests, and failed under a real flood.** Four validators on loopback carried 3,000 valid transfers a
second. For 30 s, a script sent one node 20,000 transfers a second from new, unfunded keys. In the four blocks before
its review, the junk had filled the mempool and reached every leader, and the leaders read all its accounts to build a
block. The machine was shared and very busy (load average 30 to 200), so trust only the trend of these runs.

| | Valid transfers, p99 ms | Blocks a second | Junk batches refused, of 300 | Transfers forwarded by that node |
|---|---|---|---|---|
| Review what lingers (before 01434f8), two runs | 7,572; 11,753 | 0.98; **0.80** | 161; 160 | 886,000; 773,000 |
| Under a flood, review before passing on (01434f8), two runs | 3,953; 4,833 | 1.00; 0.99 | 0; 0 | 170,000; 283,000 |
| **And refuse what outruns the review** (7a56ab6), one run | 2,243 | 0.98 | 10 | 336,000 |

The second design kept most junk away from the other nodes. But it accepted all of it, and valid transfers queued behind
as many as 78,000 that were waiting for review. A queue that long helps nobody, so the third row refuses with status 429
beyond 4,096. Neither measure costs anything on a node that has less than a full block of its own transfers waiting.

## How they failed

Both designs guarded only the API. A *peer* could send junk straight to a leader, which never reviewed it. We knew that,
and wrote here that it "displaces nobody from another address. Not measured." It does displace others, in two ways:

- A peer could hold as much of the mempool as was still free. So each flooding address took half of what the last one
  had left, and sixteen left nothing.
- Peers took turns in filling a block, but each turn took *all* waiting transfers of one sender. One key with thousands
  of nonces filled the list of candidates, and the block came out empty. One address thus cut 2,000 transfers a second
  to 403, with 100 ms between the nodes.

The test had only one flooding peer, a new key for each transfer, and room for 40 transfers. The API had a weakness too,
which we found only now. A trickle of 1,700 junk transfers a second was too slow to be recognised as a flood, and did
more harm than the flood did.

## The options

| Option | Assessment |
|---|---|
| Reserve room for validators | Followers forward honest transfers, and are strangers too |
| Evict from the largest origin, and share each block equally | One honest follower among sixteen attackers gets a seventeenth of a block, and less for each further address. We kept the equal shares, now one transfer at a time. Eviction [came later](../chain/attacking-freshness.md#one-unit-of-money-passes-the-sample) |
| Read every sender's account | Exact, but two or three leaders and the node of entry would each read it, on a joiner from its peers, with no attack at all |
| **Read a sample** | Chosen. The other three were judged by reasoning, and not built |

An attacker without funds can make two kinds of transfer: one that is signed but unfunded, and one that is funded but
forged. So *any* sample exposes it, and chance matters only for honest batches with a few mistakes. A batch passes if
half of its sample is good.

A batch that fails may still be honest, for example if its funds are on their way. So all of its accounts are read. A
client's unfunded transfers are then parked, and a peer's are left out. A node does that for up to 1,024 transfers a
block, and refuses such batches beyond that. This replaced the mode in which a flooded mempool reviewed everything, and
with it the 429s that honest clients got.

Among hundreds of nodes, a call to a leader has only a few transfers, and its sample would be all of them. So each good
transfer in a sample lets that peer send 16 more without a check. We also thought of trusting any sender that appears in
a recent block, but a key that has given all its money away would then pass.

## Figures

The scenarios [`scenarios/attacks/junk-*`](../../scenarios/attacks) have four validators and 100,000 accounts, and send all
honest transfers through one follower. Each ran once, on a shared machine of 32 cores with a load average of 10 to 63.
The last two columns have the 99th percentile from sending to final for honest transfers. The first figure is with junk
from four keys, and the second with a new key for each junk transfer.

| Scenario | Junk | Load a second | `487d791` | Now |
|---|---|--:|--:|--:|
| `junk-peers` | 16 addresses, 3 MB a second to the leaders | 1,000 | 7.7 s; 10.7 s | 1.2 s; 1.2 s |
| `junk-one-peer` | One address, with 100 ms between the nodes | 2,000 | 43.5 s; 28.9 s | 1.4 s; 1.5 s |
| `junk-clients` | 0.25 MB a second to the follower's API | 1,000 | 6.0 s; 5.9 s | 1.1 s; 1.2 s |
| The same | 16 addresses, 3 MB a second | 1,000 | 1.7 s; 3.6 s | 1.1 s; 1.2 s |
| `junk-peers` with other settings | 1,000 addresses, 3.7 MB a second, at nodes of one core | 1,000 | | 1.1 s; 1.1 s |
| `junk-joiner` | New keys at the state port and then the API of a validator with no state, whose votes were all on time | 1,000 | | 1.6 s; 1.6 s |

The scenario's sixteen addresses do less harm to the old build than the program that first showed the defect. That
program had no limit on its rate, and no honest transfer became final. Against the new build it sent 13.8 MB a second,
and the 99th percentile was 1.1 s. Our own first attacker sent evenly paced batches, and the old build *passed* at
3.6 s. The attack depends on taking all the room at once.

The [most expensive junk](../runs/attacks.md#the-most-expensive-requests) is five forged transfers in each request. Sent to
the API of a follower with one core, it uses up the API's CPU time, and honest clients then have only their address's
share. The 99th percentile was 1.9 s at 1,000 honest transfers a second, and 3.4 s at 3,000. In the second run the
follower passed on only 2,660 a second during the 16 s of the attack, so a longer attack might have taken it past 5 s.

## An equal part was not enough

The API's CPU time was already shared equally by address, and that was the trouble. Among 64 attackers, an honest
address gets 8 ms a second, whether it serves one person or thousands. Now each new transfer that the mempool accepts
earns its address sixteen shares for 10 ms, up to 2 s in advance. A forged, unfunded or repeated transfer earns nothing.
The total CPU time stays the same.

In [`junk-api-share`](../../scenarios/attacks/junk-api-share.toml), one honest address sends a follower 3,000 transfers and
about 100 queries a second for 60 s. The attackers send five forged transfers in each request. Each row is one run.
Except in the last run, the shared machine of 32 cores was too busy to pin nodes. So we started the follower on one
core, which fixes its API's limit at half a core and its number of threads, and then let it use all cores.

| Rule | Attacking addresses | Load average | Final a second | Finality, p99 | Queries good |
|---|--:|--:|--:|--:|--:|
| Equal parts | 16 | 70 to 84 | 2,934 | 2.9 s | 100% |
| Equal parts | 64 | 45 to 66 | 214 | 59.2 s | 36% |
| Checking a new transfer counts a sixteenth | 64 | 27 to 42 | 783 | 50.7 s | 50% |
| **Sixteen parts for an address that brings new transfers** | 64 | 23 to 42 | 2,995 | 1.2 s | 100% |
| The same at `1016c8a`, with every node pinned to one core | 64 | 12 to 17 | 3,000 | 1.2 s | 100% |

The third row was our first guess. It left the requests themselves and the queries at full price, and those probably
used up the address's share. Its unit test also showed that discounting one address, without shrinking the others'
shares, exceeds the total. All callers then wait in the common queue, where 500 connections took nearly everything.

By our arithmetic, some hundreds of attacking addresses would still slow this client. And with one unit of money an
attacker can make transfers that seem new and good, so each of its addresses then counts as sixteen.

## What is still open

- Anyone with funds passes the sample, and can fill blocks with valid transfers anyway. Only fees stop that. A faulty
  validator can pad its junk with the honest transfers that it is sent.
- A sender whose account cannot be read within 0.9 s counts as funded. So a node that cannot reach any state forwards
  junk, and leaders then refuse its batches.
- A joiner takes one more round trip to accept a batch.
- A node that skips blocks wakes all that it has parked, including junk, and forwards it until its next review.
