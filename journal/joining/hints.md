# Hints

> **Replaced.** See [streaming](../consensus/streaming.md).

- **Decision.** The next leader sends *hints*, which list the keys that it is reading for its block. The other
  validators read or fetch those paths before the block exists. A hint binds nobody, so the block's format, the meaning
  of a vote and the promises are unchanged.
- **Main figure.** At 15,000 transfers a second on 1.5 billion accounts, a full node's median vote went from 425 to
  232 ms after the proposal, and a joiner's from 570 to 370 ms.
- **Status.** Current. [Hints from two blocks ahead](early-hints.md) later changed when hints are read, and how many.

## The problem

A validator learnt a block's keys only from the block. Reading 21,000 keys then took a full node 170 ms and a joiner
280 ms, while the cores and the link were idle for most of the rest of each second. The next leader had to do that
reading before it could read for its own block. So letting [only the leader read ahead](../consensus/reading-ahead.md) did not lift
the chain above 9,500 transfers a second.

That entry also has the runs, and the scaled-down model that we built first. In the model, a real joiner with its
background download off voted after a median of 307 ms with hints, and 638 ms without. The full nodes took 314 ms.

## The choices

| Question | Chosen | Rejected, and why (reasoned, unless it has a figure) |
|---|---|---|
| What a hint holds | The first 8 bytes of each key, which is 240 KB for a block of 2.2 MB | Whole transfers are nine times as large. With 6 bytes of each key, about one block in seven would have a path longer than its prefix, which costs a joiner a round trip |
| When it is sent | With each batch that the leader reads, so about four times in a turn | One hint when the leader picks its transfers would leave 150 ms for all the reading. Sending at the leader's own pace also keeps it from naming much more than it will propose |
| How a joiner asks for the paths | By key, below what it holds. The server has just read the same paths, and answers from memory | Asking by the hint's name would let a server build one reply for all. But that reply must start at the root, and takes 15.8 MB a block against 9.5 MB |
| Under which root paths are read | Each node's own newest final root | A root that the hint names, because a node may not have it yet |
| How a hint travels | On the validators' connections, signed by the leader. In a set of over 20, through one *relay* in each of about √n groups | Straight from the leader to all 300 takes 72 MB a turn, where the leader and each of 17 relays now send 4 MB. Erasure coding, as for blocks, takes 25 messages for each validator in place of one, to protect something that is harmless to lose |
| Which relay | The same one for all hints of a turn | A new one each time. A joiner that misses any hint pays a round trip, so it is best if losses fall in the same turn |
| When a hint is read | From the start of its leader's view, at a lower priority than votes | At once. False hints could then delay the vote on an honest leader's block |
| How many keys a leader may hint | Twice the keys of the largest recent valid block | Those of a block of the maximum size. A leader could then make a small machine at 3,000 transfers a second read 13 blocks' worth |

Paths that were loaded for a hint stay in memory for five blocks, and are never written. A joiner stores only the
smallest proof of the block itself, so false hints cannot fill its disk. Hints for a block that never comes are not
wasted, since the next leader will propose the same transfers.

## What a faulty leader can do

- It can send no hints. Its block is then executed as blocks were before.
- It can send false hints. Each validator then reads up to twice a recent block's keys, in time that is otherwise idle.
  No more of those reads begin once the block has arrived, so at most three batches of 8,192 keys outlast its turn.
- It can send the same hint to every member of a group, who all pass it on. Each validator then receives and sends about
  √n copies of the turn's quota.

The modes `no_hints`, `false_hints` and `hint_flood` of the test adversary make these three attacks. A faulty relay can
also leave its group without hints for a block.

With 5 of 16 leaders sending no hints or false ones (`aad9ff1`), 94 to 98% of the joiners' votes were on time. The late
votes were for blocks of 27,000 to 33,000 transfers that had no hints. That result led to [hints from two blocks
ahead](early-hints.md).

## What we got wrong

**A hint's read was cancelled when its view ended.** A joiner that is slower than the quorum sees the view end while it
is still executing the block, and that execution was waiting for the read. In one case it then fetched the same 7,029
keys again, and executing took 1.17 s. A read that has begun is now finished.

**Hints hide most of a block's cost from the rule that sets its size.** That rule learns from how long a block takes
after its proposal, and two thirds of the CPU time is now spent before it. Fast leaders therefore cleared a backlog in
blocks of 35,000 to 40,000 transfers, which the slower half of the machines could not read in a second. The chain made
0.6 blocks a second, and carried no more than before.
