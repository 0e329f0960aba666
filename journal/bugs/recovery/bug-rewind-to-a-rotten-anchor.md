# A rewind went back to an anchor that had rotted

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node judged its anchor, the state from before a jump, by what that had held at the jump. It could so give up a state
that worked for one that rot had ruined since. The start that goes back now reads the anchor first, and puts the rewind
off if too little is left. If the replay fails all the same, the validators [undo the rewind](#undoing-a-rewind).

**Who found it.** A developer who [attacked the rewind](bug-rewind-deleted-the-newer-state.md), and had not written it.

**How it showed.** By reading. In the test, the
anchor's run is overwritten, and the store goes back to it and holds nothing. No run of real nodes showed it.

**The cause.** Nothing reads the files that only an anchor needs, and a rewind deleted the head's files before it opened
any of them.

**The fix.** The node's request now names the least share of the anchor that is worth going back to, by the rules that it
already had: twice what the head holds, but at least 1% and at most 99%. If the head's holes have no stale accounts, only
a whole anchor can help, and the share is 100%. The next opening recovers the anchor through a view of the folder that
changes nothing, and hashes its cells until the answer is certain. If it passes, the request is renamed to a plain one,
so no crash can repeat the trial once files have been deleted. If it fails, nothing is deleted, and the node waits for
`repair_patience_s` once more. In that time a peer with a sound anchor can go back and supply it.

To refuse an anchor for any rot at all would be worse than the bug. Validators that hold nothing after a jump must go
back even with a few damaged cells, which they can get from each other.

The test showed a second fault. The head shares the anchor's runs. With a run lost, recovery passed over the masks in its
range, so the tree had another root, and the paths that were fetched since the jump did not count. A mask on an empty cell
now divides that cell.

**The cost.** That start recovers the anchor twice, and reads up to all of its cells on one core, while the node is off
duty. From a head that holds nothing it reads about 1%. We did not measure this on a large state. The request is a new
kind of empty file, which an earlier build ignores.

**The tests** are `a_store_does_not_go_back_to_an_anchor_that_has_rotted`, which a planted bug fails, and those in
`crates/store/tests/store/trial.rs`, which also cut the power at each step.

## Undoing a rewind

After the second wait the node goes back, whatever is left. We first had it refuse such an anchor for good, and [that lost
accounts](bug-anchor-refused-for-good.md), which is worse than this bug. An anchor that passes may also lack a few cells
that the replay needs. No node can know whether a peer will have those, because a node serves nothing of its anchor
before its own rewind. If all went back in vain, nobody served the tip, so nobody jumped, and the chain stood still until
an operator put a newer state back.

The validators now do that themselves (`node/state/undo.rs`).

- A node's report in the census says whether it has an anchor that it has yet to go back to.
- A validator undoes its rewind once its replay and its fill have stood still for twice `repair_patience_s`, while every
  other validator said at each of 20 looks that it is incomplete and has no such anchor. All that the validators have was
  then on offer. It does not jump meanwhile, [for up to 6 times the patience](bug-pooling-report-held-the-chain.md). If
  it would jump, it [puts the state back first](bug-jump-left-the-kept-state-behind.md).
- Pooling can take longer than that: in one run with a patience of 10 s, a replay stood still for 27 s and then went on.
  So each validator first makes one [long attempt](bug-slow-peer-held-the-undoing.md) to pool, and one to work out its holes, and waits
  until all say that they have. Then it starts itself again, and [puts
  back](bug-bad-sector-taken-for-outage.md#keeping-the-state-aside) the last state that it gave up.
- Reports can be false, and a follower may turn up later. So that state comes back with its anchor, and the node goes back
  again after 6 times the patience, then 12, and so on. The file `data/state/undone` counts this across restarts.
- An anchor in which the second trial finds no leaf at all is deleted. Nobody could pool anything with it.

**The cost.** While accounts stay lost, the chain stands still for about 11 minutes after half an hour, again after a further
hour, and ever more rarely. Validators that were restarted in between make these later tries at different times, and so may
not pool their anchors in them. A jump after a rewind can come up to twenty minutes later. The state that was replayed in
vain stays on the disk until the node is complete. The report of the census has two new fields, and a validator of an earlier
build counts as one that may yet go back.

**The tests** are `payments_go_on_after_all_validators_went_back_to_a_state_that_cannot_be_replayed`, on four real nodes,
and `a_store_that_asks_again_does_not_go_back_to_an_anchor_that_nobody_can_complete`. Each failed without its fix.
`a_rewind_that_was_undone_can_be_made_again` shows that the anchor comes back.

At first a validator that was away, or lied, could keep the others from undoing their rewinds. That has [a fix of its
own](bug-one-validator-held-the-undoing.md).
