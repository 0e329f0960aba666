# A rewind deleted the newer state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A rewind could trade a state that lacked one cell for an anchor that cannot be replayed, and it deleted the newer state
in doing so. It now keeps that state, and does not happen if the anchor is known to lack the same cells. Rot in an
anchor that nobody has noticed has [a fix of its own](bug-rewind-to-a-rotten-anchor.md).

**How it showed.** By reading [the first version](bug-jump-could-not-be-undone.md). No run of real nodes showed it. Say
that every validator has an anchor with a few holes, and a head that lacks one cell which nobody has. The chain works
for all other accounts. After five minutes each goes back, and its replay stops at the first block that needs one of its
holes, unless a peer has that cell at that height. By then all have deleted the newest state. A single node in this
position is off duty for ten minutes, jumps, and begins again.

**The cause.** The rewind took for granted that an anchor of over 99% can be replayed.

**The fix** has two parts.

- The node first tries to [work out its holes](bug-changed-cells-lost-after-a-jump.md) from the anchor's cells. If it
  tried them all, and the anchor has nothing of those that are left, it stays where it is and warns. A part of a hole is
  reason enough to go back, since other nodes' anchors may have the rest.
- Before it asks for the rewind, it makes hard links to the head's files in `data/state/rewound-HEIGHT`. They go once
  the node is complete at that height. The runbook says how to put them back.

At first any hole that was worked out put the rewind off. A liar that alone had the state could then have shown one more
path for each attempt, and so have kept a node from going back. Mended holes now count as fetched ones do, by their
share of what is missing. This was found by reading, and its test is
`mended_holes_put_a_rewind_off_only_by_their_share_of_what_is_missing`.

**What remains.** An anchor with a few holes may need cells that no peer has. If its replay fails on all nodes, no data is deleted, and
[the rewind is undone](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind). And a node wrongly stays where it is if a stale cell has rotted while the anchor's
copy is sound, and the anchor has other holes.

**The cost.** Up to one more copy of the state on disk during the replay, and two if rewinds repeat. The file system
must have hard links, as it must for `db snapshot`.

**The tests** are `what_was_fetched_since_the_jump_outlives_the_rewind` and
`an_anchor_that_lacks_what_the_head_lacks_is_not_gone_back_to`.

**Who found it.** A developer who attacked the earlier fix, and had not written it.
