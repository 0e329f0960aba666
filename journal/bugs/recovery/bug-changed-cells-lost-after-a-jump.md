# Cells that skipped blocks had changed were lost

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

After a power cut and some rot on every disk, four validators stayed at 99.98%, although their disks and the blocks
together seem to have had everything. A node now works out its holes from its stale accounts and the blocks'
transfers. Large holes whose accounts have different ages have [a fix of their own](bug-missed-changes.md).

**How it showed.** In [`damage-0` of the seed `third`](../../runs/verdicts.md#the-runs), on `2832eea`. Its record has
each node's share of the state, here in 16,384ths of the keys, which are about one cell each.

| Node | After the cut | When the fills stood still | After the jump of 1 and 3 |
|---|---|---|---|
| 0 | Height 24, and lacks all | Lacks 131 | Lacks 3 |
| 2 | Height 24, and lacks 165 | Lacks 131 | Lacks 3 |
| 1 and 3 | Height 20, and lack 7,350 and 2,946 | Each lacks 512 | Each lacks 3 |

**The cause.** The record has no hashes of cells, so this is inferred from those numbers. Node 2 had lost two parts of
the crown, which are 128, and 37 more in single cells. Nodes 1 and 3 supplied 34 of those. Blocks 21 to 24 changed about
one cell in twenty, which accounts for the other 3. Nodes 1 and 3 had those only as of height 20. They could not execute
block 21, since both had lost hashes in the same eight parts of the crown, and nobody else had that height. So they
jumped, which gave everyone the rest. Their anchors held under 99% and went as soon as the heads held more, but a rewind
would only have led back to the same stuck replay. The true cause is that the only way from an old cell to a new one was
to execute whole blocks, which takes every account that they name.

**The fix.** What a block does to one account can be read off its transfers. `node/state/mend.rs` adds those to the
stale accounts below a hole, going back a block at a time, and stores the result once it has the hole's hash. So a wrong
guess can store nothing.

**That first fix** left holes of over 1,024 accounts, which is every part of the crown in a large
state, and holes whose stale accounts had different ages. It also took only the first 1,024 holes, and those shared one
budget, so that hopeless ones hid the later ones. These were fixed as follows.

- A hole's hash is now computed from the hashes that the store has in memory, and only the cells that the blocks changed
  are read (`mend/overlay.rs`). One more block costs only its own paths. So the size of a hole no longer matters.
- Blocks do not say which transfers paid for a new account, and a large hole has too many senders to guess. Undoing the
  transfers shows it: an account is new if nothing of it is then left (`mend/effects.rs`). A small hole still gets up to
  4,096 guesses for each block.
- In a hole of up to 1,024 accounts, each changed account may have an age of its own. Nonces rule out most, and the
  combinations of the rest are tried (`mend/ages.rs`).
- A pass takes 16,384 holes, or fewer if they do not fit in memory, and the next pass goes on from there. Each hole has
  its own budget for guesses.

A large hole is still left to a rewind if the anchor holds 99%, since a replay needs no such memory and checks each
block. It is tried once that rewind has been.

**What remains.** In a large hole with accounts of several ages, each recipient doubles the combinations, so trying them
as in a small hole does not end. Such holes have [a later fix](bug-missed-changes.md). A hole is still left if it
needs over a million changed accounts or hashes in memory, which by calculation is about 200,000 changed accounts at
the real size. If the genesis sets a fee for accounts, that million counts the changes outside the hole too. Stale cells
that have rotted [must come from other disks](bug-rot-on-every-disk.md).

**The cost.** For each pass, a node whose repair stands still reads up to 4,096 blocks, hashes up to 40 million leaves
for guesses, and by calculation takes up to 400 MB. With a fee for accounts it reads each recipient. A pass holds a
version of the state for at most ten minutes, and the intervals between attempts double. Before a rewind it reads the
blocks since the anchor once more, which can put the rewind off by up to ten minutes. No format changes.

**The tests.** `cells_that_skipped_blocks_changed_and_that_no_peer_has_are_worked_out`, and the scenario
`last-holder-rots` for real nodes. Without the fix, it was not complete after 120 s. With it, one node works out about
20 holes, and all are complete. Its first run also showed a fill that took too much from an incomplete peer, which is
fixed. The drawn run cannot be repeated exactly, since the places of its rot vary with the files.

The later fixes each have a test in `mend/tests.rs` and a planted bug.
`a_store_that_fell_behind_and_one_that_lost_the_later_blocks_complete_each_other` has moved there from the store's tests,
which have no blocks to work from.
