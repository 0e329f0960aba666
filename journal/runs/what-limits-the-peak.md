# What limits the peak

Offered 50,000 transfers a second, six virtual cores carry 26,000 to 28,000 with a joiner. A transfer takes about 120 µs of their time, so no schedule would be enough.

## Conditions

Shortened forms of [the earlier runs](real-size-after-streaming.md), at about `5251338c`, on 32 virtual cores of an AMD EPYC, with `--block-limit=65535` and one seed.
The load was 33,000 a second for 6 s and then 50,100. After 5 s a blank validator joined, and 20 s were measured, which is too short to show duty. Nodes logged each stage of each block.
**Each row is one run.** The last four are from a second machine with a busier host, and have [overlapping calls](../mempool/overlapping-calls.md).

| | Carried a second | Cores that a full node used | Heights that the joiner missed, of 19 | Waited for the host, s |
|---|--:|--:|--:|--:|
| As it was | 28,033 | 4.0 | 6 | 4 |
| Reading ahead does not pause while a block is hashed | 32,606 | 4.3 | 3 | 1 |
| That, and batches are read side by side | 32,338 | 4.3 | 3 | 1 |
| As it was, with no joiner | 36,626 | 4.3 | | 0 |
| As it was, on four cores, offered 35,100 | 24,107 | 3.0 | 2 | 0 |
| Second machine | 26,395 | 3.8 | 3 | 168 |
| Large slices leave at once | 26,872 | 3.8 | 3 | 163 |
| That, with no joiner | 33,119 | 4.3 | | 20 |
| That, and reading ahead does not pause | 34,688 | 4.3 | | 7 |

## The roofline

Without a joiner, a transfer took 118 µs of a node's CPU time, of which reading was about 38. Nearly all the rest was on short-lived threads, which check signatures, gather, hash and store.
A joiner's witnesses and fill bring it to 130 to 145. Six cores that are never idle would so carry 51,000, and 41,000 to 46,000 with a joiner. They were busy for two thirds of the time. At that share, 50,000 needs 80 µs.

The machine matters as much. On another virtual EPYC, four cores a node carried all of 33,000 a second with a joiner, at about 70 µs, with a p99 of 4.0 s, in one run. We guess that the slower cores are pairs of hyperthreads, and did not check.

## Where the cores are idle

Medians of the three nodes without a joiner, in ms from the proposal. The parent was proposed at about −1,000.

| The leader | | A voter | |
|---|--:|---|--:|
| Has the parent | −910 | | |
| Has executed it, and can send | −645 | | |
| Has read half of its candidates | −375 | Has half of the transfers | −245 |
| Cuts | −170 | Has all | −90 |
| Has the root | −35 | Has all paths; the root | 250; 310 |

A voter ends one block at −690, and gets nothing of the next until its leader has executed that block too, read a batch and sent it.
Blocks also swing. One of 65,000 makes the next leader's parent late, its block has 11,000 to 23,000, and the leader after that has time for a large one again. The joiner's slowest votes waited up to 1.1 s for their parent.

## Wrong guesses

- **That the loop in `node/choosing.rs` was the limit,** since blocks end on whole batches. They do because time runs out. Selecting trails reading by only 20 to 50 ms.
- **The link's window.** In the median turn it never held a full leader back.
- **Feeding.** Full leaders took whole batches until their deadline.
- **The lab.** Fresh requests were answered 50 ms after they were due, and 180 to 410 at p99. It used four of its eight cores.

## Not kept

- Sending a slice as soon as it has its part of the limit (`e2c63bdb`, reverted) gained nothing that we could see.
- Not pausing (returning at once from `Reader::give_way`) gained 16% against a machine's first run, whose memory was fresh, and 5% against a run with a busier host. Full nodes' votes took 65 ms longer both times. That is too little evidence, and one core was not tried.

## What we would try

Less CPU time first: [the hashes of a cell's eighths](../state/block-cost.md), and [a profile](profile-of-a-node.md) of the short-lived threads, for which our one recording failed. Then let the next leader read while its parent is still being streamed.

At 15,000 a second a full node took 117 to 167 µs a transfer with a joiner to serve, against an aim of 45 without the filler's own. The fill made 74 to 77 MB/s over its first 20 s, and 49 on a busy host, against an aim of 95. Why was not traced.
