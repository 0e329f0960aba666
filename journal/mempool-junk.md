# Transfers that never apply

**A node judges each batch, from a client or a peer, by four transfers drawn at random, and nobody without funds can pass that test.**
Sixteen addresses that sent the leaders 3 MB of unfunded transfers a second used to leave none of 1,000 honest ones a second final.
Now 99% of those are final within 1.2 s, as without an attack. Transfers that linger all the same are reviewed and parked.

## The first two designs

**Problem.** There are no fees, and a new key costs nothing. We did not want a node to need an account to accept a transfer,
since a joiner would fetch state for whatever anyone sends.

**First design: look only at what lingers.** A valid transfer is final within three blocks, and its account is never
read. After four, the pool asks for the senders' accounts in a batch, and each transfer is dropped (nonce used), kept
(it applies) or *parked*. A parked one is not forwarded, gives its room to any newcomer, and wakes when a final block
touches its sender. Dropping it instead would lose a transfer whose funds or earlier nonce are only late. Rivals for
one nonce are all kept, since keeping the first would let an overdraft block its own correction.

**It passed its unit tests, and failed a real flood.** Four validators on loopback, 3,000 valid transfers a second,
and for 30 s a script sent one node 20,000 a second from new, unfunded keys. In the four blocks before junk lingers, it
had filled the pool and reached every leader, and they loaded all its accounts to build a block. The machine was shared
and very busy (load average 30 to 200), so read the runs for their trend.

| | Valid transfers, p99 ms | Blocks a second | Junk batches refused, of 300 | Transfers forwarded by that node |
|---|---|---|---|---|
| Review what lingers (before 01434f8), two runs | 7,572; 11,753 | 0.98; **0.80** | 161; 160 | 886,000; 773,000 |
| Under a flood, review before passing on (01434f8), two runs | 3,953; 4,833 | 1.00; 0.99 | 0; 0 | 170,000; 283,000 |
| **And refuse what outruns the review** (7a56ab6), one run | 2,243 | 0.98 | 10 | 336,000 |

The second row kept most junk off the other nodes, but took in all of it, and valid transfers queued behind as many as
78,000 that waited for review. A queue that long helps nobody, so the third refuses with 429 beyond 4,096. A node
with less than a full block of its own waiting pays nothing for either.

## How they failed

Both guarded only the API. A *peer* could send junk straight to a leader, which never reviewed it. We knew that, and wrote here that it
"displaces nobody from another address. Not measured." It does, in two ways:

- A peer may hold as much as is still free. So greedy addresses each take half of what the last one left, and sixteen leave nothing.
- Peers took turns in a block, but each turn took *all* that its sender had waiting. One key with thousands of nonces filled the list of
  candidates, and the block came out empty. So one address cut 2,000 transfers a second to 403, with 100 ms between the nodes.

The test had one flooding peer, a new key for each transfer, and room for 40. The API had a hole too, which we found only now: a trickle of
1,700 a second stayed below the signs of a flood, and did more harm than the flood did.

## The options

| | |
|---|---|
| Reserve room for validators | Followers forward honest transfers, and are strangers too |
| Evict from the largest origin, and share each block equally | One honest follower among sixteen attackers gets a seventeenth of a block, and less for each further address. We kept the equal shares, now one transfer at a time. Eviction [came later](attacking-freshness.md#one-unit-of-money-passes-the-sample) |
| Read every sender's account | Exact, but two or three leaders and the node of entry would each read it, on a joiner from its peers, with no attack at all |
| **Read a sample** | Chosen. The other three were judged by reasoning, and not built |

Whoever has no funds can make two kinds of transfer: signed but unfunded, and funded but forged. So *any* sample finds it out, and chance matters only for honest
batches with a few mistakes. A batch passes if half of its sample is good. One that fails may be honest, such as payments whose funds are on their way, so all its accounts are
read: a client's unfunded transfers are parked, and a peer's are left out. That is done for 1,024 transfers a block, and beyond that such batches are refused. This replaced
the mode in which a flooded pool reviewed everything, and with it the 429s that fell on honest clients.

Among hundreds of nodes a call has only a few transfers, and its sample would be all of it. So each good transfer of a sample lets that peer send 16 more without one.
We also thought of trusting any sender seen in a recent block, but a key that has given all its money away would then pass.

## Figures

[`scenarios/attacks/junk-*`](../scenarios/attacks): four validators, 100,000 accounts, and all the load through one follower. One run each, on a shared machine of 32 cores with a
load average of 10 to 63. Finality of honest transfers at the 99th percentile, with junk from four keys and from a new key each time:

| Scenario | Junk | Load a second | `487d791` | Now |
|---|---|--:|--:|--:|
| `junk-peers` | 16 addresses, 3 MB a second to the leaders | 1,000 | 7.7 s; 10.7 s | 1.2 s; 1.2 s |
| `junk-one-peer` | One address, with 100 ms between the nodes | 2,000 | 43.5 s; 28.9 s | 1.4 s; 1.5 s |
| `junk-clients` | 0.25 MB a second to the follower's API | 1,000 | 6.0 s; 5.9 s | 1.1 s; 1.2 s |
| The same | 16 addresses, 3 MB a second | 1,000 | 1.7 s; 3.6 s | 1.1 s; 1.2 s |
| `junk-peers` with other settings | 1,000 addresses, 3.7 MB a second, at nodes of one core | 1,000 | | 1.1 s; 1.1 s |
| `junk-joiner` | New keys at the state port and then the API of a validator with no state, whose votes were all on time | 1,000 | | 1.6 s; 1.6 s |

The scenario's sixteen addresses are milder on the old build than the program that first showed the defect, which had no limit on its rate and left nothing
final. Against the new build that program sent 13.8 MB a second, and the 99th percentile was 1.1 s. Our own first attacker sent evenly paced batches, and the old build
*passed* at 3.6 s: the attack depends on taking all the room at once.

The dearest junk is five forged transfers in each request ([SECURITY.md](../SECURITY.md#the-dearest-requests)). Sent to the API of a follower of one core, it uses up
the API's CPU time, and honest clients then have only their address's part of that: the 99th percentile was 1.9 s at 1,000 transfers a second, and 3.4 s at 3,000. In the second run
the follower passed on only 2,660 a second during the 16 s, so a longer attack might have taken it past 5 s.

## An equal part was not enough

The API's time was already shared equally by address, and that was the trouble. Among 64 attackers an honest address gets 8 ms a second, whether it speaks for one person or for
thousands. Now each new transfer that the mempool takes on earns its address sixteen parts for 10 ms, up to 2 s ahead. A forged, unfunded or repeated transfer earns nothing. The total stays the same.

[`junk-api-share`](../scenarios/attacks/junk-api-share.toml): for 60 s one address sends a follower 3,000 transfers and about 100 queries a second, and the attackers send five forged transfers in each request. One run each.
Except in the last run, the shared machine of 32 cores was too busy to pin nodes. So the follower was started on one core, which fixes its ration at half a core and its number of threads, and was then let onto all.

| Rule | Attacking addresses | Load average | Final a second | Finality, p99 | Queries good |
|---|--:|--:|--:|--:|--:|
| Equal parts | 16 | 70 to 84 | 2,934 | 2.9 s | 100% |
| Equal parts | 64 | 45 to 66 | 214 | 59.2 s | 36% |
| Checking a new transfer counts a sixteenth | 64 | 27 to 42 | 783 | 50.7 s | 50% |
| **Sixteen parts for an address that brings new transfers** | 64 | 23 to 42 | 2,995 | 1.2 s | 100% |
| The same at `1016c8a`, with every node pinned to one core | 64 | 12 to 17 | 3,000 | 1.2 s | 100% |

The third row was our first guess. It left the requests themselves and the queries at full price, and those probably used up the address's part. Its unit test also showed that cheaper work without a smaller part for
the others overdraws the ration: all then wait in the common queue, where 500 connections took nearly everything.

By arithmetic, some hundreds of addresses would still slow this client. And one unit of money makes transfers that seem new and good, so whoever has it counts as sixteen strangers for each of its addresses.

## What is still open

- Anyone with funds passes the sample, and can fill blocks with valid transfers anyway. Only fees would stop that. A faulty validator can pad its junk with
  the honest transfers that it is sent.
- A sender whose account cannot be had within 0.9 s counts as funded. So a node that is cut off from state forwards junk, and leaders then refuse its batches.
- A joiner takes one more round trip to accept a batch.
- A node that jumps over blocks wakes all that it has parked, junk too, and forwards it until its next review.
