# A reply that ended in junk made unwritten blocks count as held

The good blocks of a reply were kept in memory before its last record was checked. After junk none was written, yet all
counted as held, so voters deleted the only copies. Blocks are now remembered only if the whole reply is good, and
memory never counts as the disk.

## How it showed

The audit of `59d6e77` reports that the scenario `spoilt-blocks` lost block 6 in two runs of two, although neither
honest voter had missed a block. Under another load it did so in none of five.

## The cause

`take_ancestors` remembered each record as it went, and the search for gaps took remembered blocks for held. The audit
also read that a `Chain::fetch` which was cancelled between the check and the write would leave the same hole.

## The fix

`take_ancestors` remembers nothing. A fetch remembers its blocks once they are written. What consensus and the status
are told comes from the archive's inventory alone, and [a block that is only in memory](bug-failed-write-of-a-block.md)
is written within 30 s.

## What it costs

The good blocks of a spoilt reply are fetched again.

## The tests

`the_blocks_of_a_reply_that_ends_in_junk_do_not_count_as_held` forces the order that the scenario only hopes for: the
liar is the node's only peer, and its first reply is the spoilt one.
`a_cancelled_fetch_leaves_no_block_that_is_only_in_memory` drops a fetch after one step, then after two, and so on.
