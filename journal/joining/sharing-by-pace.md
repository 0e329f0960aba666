# Paths are asked of each server by what it delivers

- **Decision.** A joiner measures how long each peer keeps a request and how fast its replies pass, and counts what it still owes. It shares a batch so that all parts end together,
  and asks another peer for a part that is overdue. All slices of the largest block are read ahead at once.
- **Main figure.** At the peak, a joiner's votes were all on time from 5.2 s on, for two minutes and with its nearest server killed. Before, 3 of 61 were late. The host was starved in that run, so its blocks were smaller.
- **Status.** Current. Duty within 3 s is still missed in about half of the joins at the peak, for [the first blocks](#the-first-blocks).

Code: `crates/sync/src/peers/pace.rs` and `crates/sync/src/lookup/`.

## The problem

At the peak, [2 to 6% of a joiner's votes were late](../runs/joins-at-the-peak.md), and each had waited for paths. We logged every call in one shortened run of `peak.toml` at `5baa822c`:
1.5 billion accounts, six cores a node, an otherwise idle machine. The nearest server was killed for the last third. Times are in ms, as half; 90%; 99%.

| Server | Asked | Keys, thousands | Kept by the server | On the network | Cancelled calls |
|---|---|--:|--:|--:|--:|
| 50 ms away | ahead | 2,491 | 13; 151; 341 | 109; 193; 580 | 3 of 1,366 |
| | for the block | 498 | 12; 124; 235 | 122; 212; 441 | 6 of 164 |
| 100 ms | ahead, nearly all after the kill | 1,234 | 8; 89; 187 | 201; 422; 515 | 16 of 662 |
| | for the block | 412 | 9; 102; 198 | 221; 360; 502 | 10 of 127 |
| 150 ms | ahead | 57 | 6; 12; 12 | 312; 420; 420 | 21 of 29 |
| | for the block | 217 | 6; 17; 31 | 331; 534; 902 | 7 of 62 |

Three votes of 61 were late. The two that we could read were on blocks of 65,535 transfers, and had the same story:

1. **The nearest server got every slice,** however much it owed. When it did not lead, it was itself behind with reading the block, and kept requests for 200 to 400 ms. Once its connection fell to about 30 MB a second.
2. **Only eight slices were read at a time.** So 47,000 and 59,000 keys were still unasked when the block was proposed.
3. **That rest was cut into equal parts.** The farthest server got 15,000 and 28,000 keys, delivered about 13 MB a second, and took 880 and 930 ms.
4. A second peer was asked after 500 to 750 ms, since the patience grew with the size of the batch.

So our suspicion was half right. But the nearest server's budget, which we had reckoned to be the limit, refused nothing, and it was the *farthest* that made the votes late.

**The limit.** A path took 415 bytes. Such a block and its paths are 64 MB, or 510 ms of a gigabit, and its slices come over about 600 ms. So the link has just enough room, if no connection is given more than its part.

## The options

| Option | Assessment |
|---|---|
| Ask the leader, which has read every path | It answered in 5 ms. But 99 joiners would take 5 GB a block from it, and a vote would depend on one server. Not built |
| Keep stripes at the asker until a peer has room | A stall at the server looks like a thin link, so all windows would shrink together, and add round trips. Not built |
| Fewer bytes, by keeping the top 22 levels | A third less, for 270 MB of memory, and nothing in the first seconds. Not built |
| **Foresee each peer's time, and share by that** | Built |

A call is expected after one and a half round trips, the time for which that peer has lately kept requests, and its time a key for all that it owes. A peer's oldest overdue call counts as well, so a stall turns calls away before any has ended.
After one and a half times that, a peer that should take less time than has passed is asked too. Nobody is blamed for that: strikes double a pause, and would soon have benched an honest server that stalls in every third block.

## Figures

Simulated, with servers at 50, 100 and 150 ms, and blocks of 32,000 keys in eight slices. The time is from the last slice to the witness. These are of the first form, `722aa001`.

| | Before | Now |
|---|--:|--:|
| The nearest sends 3 MB a second: first block; later ones | 290; 112 ms | 112; 112 |
| 6 MB a second | 484; 181 | 112; 154 |
| 9 MB a second | 266; 267 | 140; 154 |
| It falls silent at the last slices | 489 | 343 |
| Among 15 servers, five near ones keep witnesses back: the worst of 20 | 750 | 358 |
| One does | 348 | **430** |
| Five do, and the link has 100 Mbit/s | 1,043 | under 800 |

On real nodes, at `12fccdb5`, each row is one run without AVX-512. **The cores waited 706 s for their host in these runs, against 10 in the trace above.** The chain carried 32,500 a second where it had carried 40,400, and other changes lie between the two. So they do not show what this one gains by itself.

| | Duty, s | Late votes | Votes, ms: half; 90%; 99% |
|---|--:|---|--:|
| `peak.toml`, shortened | 5.2 | The second, at 1,054 ms, and none of 114 since. The run ended before the last block had its vote | 474; 734; 923 |
| `join-after-a-halt.toml`, too short for 30 votes | First of 28 on time: 2.35 | None | 388; 539; 551 |
| `slow-joiner.toml`, fill off: 56 µs a transfer and 1.0 GB | 3.5 | None of 38 | |
| `join-behind-a-backlog-thin.toml` | 13.1, and it passed | None once on duty | |

At the peak the three servers got 40, 43 and 17% of the keys. A call to the farthest took 208; 311; 473 ms on the network, and 45 of about 5,000 calls were hedges.

## Wrong guesses

- **A guess for a peer that has not been measured was at first its round trip alone.** On a link of 50 Mbit/s each measured peer looked ten times slower than that, so a whole witness went to one fresh peer. Now no guess is better than the best measurement,
  and if even that is slow, all get the same.
- **A cancelled call first counted as a wait at the server.** Five near peers that drip then kept their share, and one witness took 772 ms. It now also counts as time in which no key passed.
- A reply that came after its deadline cleared all doubt of its sender, so a hedge went from one such peer to the next. That was an old fault, which the new order of hedges exposed.
- We excused any call on a thin link that is busy, for 600 ms. That kept the link from being measured, and two tests of thin links failed.

## The first blocks

Among 22 machines a joiner had spent 39% of its time to duty on pieces and 20% on a parent. The trace shows what that is: the reviews of the two views in which it may not vote, which end after two seconds whatever it does.
Its first block that it could vote on was proposed after 1.92 s, and its vote took 0.6. **So duty takes the time to the second proposal after the start, which is 1 to 2 s, and one vote.** Only the vote's part can shrink without a new rule.

**While leaders began their turns earlier, until `69ff37e8`, that vote was at risk.** Its block's slices left up to a second before the proposal, and so before the joiner was connected, at about 0.4 s. In six more joins at the peak on that starved host, the first vote from which all that we saw were on time came after
2.1, 2.6, 3.0, 3.0, 3.4 and 4.0 s. Three first votes took 1,015 to 1,185 ms. The three joins that we read had waited 760, 980 and 1,760 ms for the pieces of an earlier block. In two the node then fetched 68,000 and 95,000 paths for it, too late for a vote, and in front of the next block's.

[A trial](sharing-by-pace/first-blocks.patch) had a new node ask for missed slices without the usual 200 ms of patience, and leave a large notarized block that had come too late. Side by side at 10,000 a second on a very busy machine,
four first blocks waited 320 to 610 ms for their pieces without it, and 290 to 440 with it, and the first votes came no sooner. The second half needs the peak's blocks, and was not run there. We kept neither.

In both of those runs, **one join fell on an epoch's last block, and saw no proposal of the new epoch for 3 s.** We did not trace that. And a wiped validator that started just as the chain came to need it first voted after 7 to 8 s.

Among 22 machines of four cores at the peak, `ce5c5aee` still had 7% of the joiners' votes late, nearly all for paths. Over half of those were on the blocks [after a failed turn](../bugs/joining/bug-thin-link-beside-faulty-leaders.md).
Relays that hand a validator its missed pieces [were tried later](first-blocks.md), and that entry follows up both leads.

| To vote in the view that is open at the start | Why not |
|---|---|
| If its leader says that it had not proposed by then | A lying leader could have given another block to the earlier process |
| If a quorum has had no connection with this key | An earlier process needs leases from only f + 1, of which f may lie. So it takes the word of every other validator, and none that has just started can give it. That would gain a second for a lone joiner in a small set, and nothing in a herd. Not built |
