# What each of 300 validators does for a block of 15,000 transfers

- **Decision.** We worked out what each of 300 validators sends and computes for a block of 15,000 transfers. Only the
  [relays](collectors.md#blocks), which pass pieces of the block on, did not fit. A large block now goes through 150
  relays in place of 60.
- **Main figure.** Each relay sent 13.7 MB for one block, which takes 110 ms of its link. It now sends 5.5 MB.
- **Status.** Current. **[The one run of that size](#the-run) missed its aims**: 41 of 99 joiners were on duty within 5
  s, and the chain made 0.86 to 0.94 blocks a second. [The
  benchmarks](../runs/benchmarks-until-385e602.md#300-validators-at-the-real-size) have its figures.

We wrote this before any run of that size, for 201 full validators and 99 joiners with 4 cores and 1 Gbit/s each. The
costs of a key are from 16 machines with the same ratio of joiners to servers.

Code: `crates/consensus/src/blocks/pieces.rs`.

## For each block

A block is 2.2 MB and touches 30,000 keys. It is coded into 300 shards of 22 KB, of which any 100 rebuild it.

| Who | Sends | Receives | Of its link or cores |
|---|---|---|---|
| The leader | 6.6 MB of pieces, 2.2 MB to the next leader, and its vote to all | | 70 ms, before any piece is passed on |
| Each of the two coming leaders | 0.25 to 0.5 MB of hints to each of 17 groups | Up to 6.6 MB of transfers in all: its own block's, and those of the two before | 35 to 70 ms each way, spread over the second |
| A relay of hints, 34 of them | The same hints to 17 validators | | 35 to 70 ms, in bursts of 8 ms |
| A relay of pieces, before | 110 KB to 125 validators | | **110 ms**, and 290 ms for a full block |
| A relay of pieces, now | 44 KB to 126 validators | | 44 ms, and 120 ms for a full block |
| Every validator | Two votes to three collectors | 2.8 MB in 63 pieces, and 0.5 to 1 MB of hints | 0.3 cores to check, gather and hash, and 0.15 to store |
| A collector, 6 of them | A certificate to all | 300 votes | As at any load |
| A full validator | Paths for 15,000 keys, 5 to 8 MB | | 0.85 cores to read its own paths, and 0.2 to serve |
| A joiner | | 9.5 to 16 MB of paths, from up to 12 servers | 80 to 130 ms of its link ahead of the block, and 0.8 cores to verify, gather and store |

That leaves a server about two cores and 110 MB a second for the joiners' background downloads. For all joiners to
complete in 25 minutes, each server must send 18 MB a second.

## Why the relays mattered

All of a relay's copies share its link, so they all arrive at the end. The last piece came 70 + 110 ms and one hop after
the block was announced. A validator that is still short of pieces after 200 ms asks other relays. So everyone would
have asked, and each relay would have sent twice as many copies. For a block of 30,000 transfers, the second round of
asking would have gone to all 300 validators.

A piece of 110 KB is also larger than the first receive window of a connection, and any two of 300 validators exchange a
piece only every twelfth block.

| Option | Why not |
|---|---|
| Narrow pieces for every block | A validator with one core at 3,000 transfers a second would get 63 messages in place of 25, for a relay's saving of 13 ms |
| One shard a piece | It needs all 300 as relays, and a third of them are joiners whose links are full |
| A longer wait before asking | It is the time that a dead relay costs |

A relay can tell from a piece's size whether the block was cut for 60 relays or for 150. A faulty leader can choose
either, and the relays send the same total in both cases.

## What may still be missed

- **The p99 from sending to final.** It is 2.5 s with 16 validators. Relays, collectors for two rounds of votes, and the
  skipping of absent leaders each add a hop or two. While 99 validators are absent or new, one block in 27 follows three
  skipped views.
- **The size of blocks.** Until the joiners vote, a certificate needs every one of the 201, and so each block waits for
  the slowest machine. [The size rule](block-size-rule.md) gave the quorum 0.75 s, of which hops now take about 0.4 s.
  If the slowest machine takes 30 µs a transfer, blocks settle at exactly the load, and a backlog never shrinks. The
  last quarter of the second is meant for validators that are slower than the quorum, and here there are none. So in a
  set with collectors, the quorum's time now rises to 0.9 s as the number of absent validators grows. This is reasoned,
  and the rehearsal did not need it.

## The rehearsal

Sixty machines, of which 18 joined blank with the fill on, for 115 s (`12bd006`, one run). The chain made 0.998 blocks a
second, and a payment was final after 1.67 s at the median and 2.98 s at p99. Two of the joiners' 2,121 votes were late,
and two of the full validators'. Pieces took 131 ms at the median and 414 at p99, where among 16 they take about 80
and 210. Before the join, with 42 validators for a quorum of 41, blocks behind a backlog held 22,500 transfers.

## The run

We ran `scenarios/herd-300-real-size.toml` once, at `56d1162`, just after a rehearsal with 6 joiners of 21 had met every
limit. The table lists its blocks by the time of their proposal. The joiners started at 127 s. A quorum's time runs from
the first sight of a proposal to the 199th vote.

| Seconds | Blocks a second | Transfers in a block: median, largest | A quorum's time, median | Votes on time: full nodes, joiners |
|---|--:|--:|--:|--:|
| 30 to 127 | 0.89 | 18,063; 29,893 | 0.65 s | 99.2% (from the first block) |
| 127 to 160 | 0.86 | 18,225; 30,133 | 0.53 s | 95.8%, 90.8% (these three rows together) |
| 160 to 200 | 0.83 | 21,927; 29,278 | 0.69 s | |
| 200 to 235 | 0.78 | 25,378; 32,280 | 0.71 s | |
| 235 to 270 | 1.11 | 13,220; 27,238 | 0.34 s | 99.1%, 98.2% (these two rows together) |
| 270 to 310 | 1.09 | 13,875; 20,107 | 0.37 s | |

- **The chain was behind before anyone joined.** Payments waited 8.3 s at the median. We had feared this above: with no
  vote to spare, each block waits for the slowest of 201 machines. The rehearsals had a vote to spare, or at most 15 machines to wait for.
- **The joiners came in behind that backlog, and it took 108 s to clear.** Blocks held up to twice the load meanwhile,
  so one vote in eleven was late, and each late vote started a joiner's count again. That is why the times to duty fall
  into two groups: 41 within 5 s, and a quarter over 92 s. [The floor that rises with the backlog](flow-control.md),
  which we had added just before for another failure, overrides the joiners' windows in exactly this case. That it
  made the blocks so large is inferred, since the record does not show the leaders' limits.
- **A wrong guess: that the joiners' votes would end the backlog at once.** With 99 votes to spare, a quorum voted in
  0.5 to 0.7 s, and the chain became slower still. Blocks of 7,000 stood beside blocks of 30,000, and some proposals
  came 2 s after their parent. So leaders seem to be the limit behind a backlog, as they were [among 300 validators on
  one core](../mempool/slow-leaders.md). We have not measured a leader's time here.
- **Once the backlog was gone, the design nearly held.** The chain made up lost time at 1.09 blocks a second, with 99
  joiners filling. Late votes then came from 26 joiners and 24 full nodes.
- **The three joiners that never came on duty had busy cores.** Their processes took 2.5 to 3.0 of four hyperthreads,
  which they shared with the network's tunnel, and their fills had slowed to 3 to 8 MB a second. Four hyperthreads of
  the slowest machines are not enough.

What we would try next: make a leader's work independent of the backlog, and give validators more than four
hyperthreads. A rehearsal should include a backlog and a quorum with no vote to spare, at the largest size that can be
afforded.
