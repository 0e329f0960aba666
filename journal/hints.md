# Hints

**The coming leader tells the other validators which keys it is reading, and they read or fetch those paths before its block exists.**
At 15,000 transfers a second on 1.5 billion accounts, that took a full node's median vote from 425 to 232 ms, and a joiner's from 570 to 370 ms.
A hint binds nobody: the block's format, the meaning of a vote and the promises are unchanged.

## The problem

A validator learnt a block's keys from the block. Reading 21,000 of them then took a full node 170 ms and a joiner 280, and the cores and the link stood idle for most of the rest of each second.
The next leader had that reading in front of its own, so [reading ahead](reading-ahead.md) alone did not lift the chain above 9,500 transfers a second. That entry has the scale model that came first, and the runs.
In the model a real joiner with the fill off voted at a median of 307 ms with hints and 638 without, beside the full nodes' 314.

## The choices

| Question | Chosen | Not chosen, and why (reasoned, unless it has a figure) |
|---|---|---|
| What a hint holds | The first 8 bytes of each key: 240 KB for a block of 2.2 MB | Whole transfers, which are nine times as large. With 6 bytes, about one block in seven would have a path that is longer than its prefix, and cost a joiner a round trip |
| When it is sent | With each of the leader's own loads, so about four times a turn | One hint at the cut, which would leave 150 ms for all the reading. Sending only at the leader's pace also keeps it from naming much more than it will propose |
| How a joiner asks | By key, below what it holds. The server has just read the same paths, and answers from memory | By the hint's name, so that a server builds one reply for all. That reply must start at the root, which is 15.8 MB a block against 9.5 |
| Under which root | Each node's own final head | One that the hint names, which a node may not have yet |
| How it travels | On the mesh, signed by the leader. In a set of over 20, through one member of each of about √n groups | From the leader to all: 72 MB a turn among 300, where it is now 4 MB for the leader and for each of 17 relays. Erasure coding, as for blocks: 25 messages for each validator in place of one, to protect something that may be lost |
| Which relay | The same for all of a turn's hints | A new one each time. A joiner that misses any hint pays a round trip, so losses are best kept together |
| When it is read | From the opening of its view, at a lower priority than votes | At once. False hints could then delay the vote on an honest leader's block |
| How many | Twice the keys of the largest recent valid block | Those of a full block. That would let a leader make a small machine at 3,000 transfers a second read 13 blocks' worth |

What was loaded on a hint stays in memory for five blocks, and is never written. A joiner's store gets only the least proof of the block itself, so false hints cannot fill its disk.
Hints for a block that never comes are not wasted, since the next leader will propose the same transfers.

## What a faulty leader can do

It can send none, and its block is then executed as blocks were before. It can send false ones, and cost each validator the reading of twice a recent block, in time that is otherwise idle. No more
of them are begun once its block is here, so at most three loads of 8,192 keys outlast its turn. It can send the same hint to every member of a group, who all pass it on: each validator then gets and sends
about √n copies of the turn's quota. A faulty relay can leave its group without hints for a block. The modes `no_hints`, `false_hints` and `hint_flood` of the adversary do the first three.

With 5 of 16 leaders sending none or false ones (`aad9ff1`), 94 to 98% of the joiners' votes were on time. The late ones were for blocks of 27,000 to 33,000 transfers without hints.
[Hints from two blocks ahead](early-hints.md) came of that, and changed when hints are read and how many.

## What we got wrong

**A hint's read was dropped when its view ended.** A joiner that is slower than the quorum sees the view end while it is still executing the block, and that execution was waiting for the read.
It then fetched the same 7,029 keys again, and executing took 1.17 s. A read that has begun is now finished.

**Hints hide most of a block's cost from the rule for its size.** That rule learns from how long a block takes once it is proposed, and two thirds of the CPU time is now spent before. Fast leaders then worked off a backlog in blocks of
35,000 to 40,000 transfers, which the slower half of the machines could not read in a second. The chain made 0.6 blocks a second, and carried no more than before.
