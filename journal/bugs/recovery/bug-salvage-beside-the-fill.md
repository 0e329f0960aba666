# After a jump, a salvage fetched the state beside the fill

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

- **Decision.** A jump ends a running salvage and gives the fill a head start. Further jumps do not end the next attempt, so
  that a node which jumps often still recovers the last copy of a state.
- **Main figure.** With a jump forced to come 6 to 7 s after its start, a node fetched 38 to 40 MB for a state of 37 MB. Before
  the fix it fetched 38 to 60 MB.
- **Status.** Fixed for one jump. [What is left](#what-is-left) is a known issue. Nothing is lost, and no answer is wrong.

**How it showed.** A developer's run of `halted-one-peer` on an overloaded machine broke `keeps-state`, with 48.1 MB where
41.2 were enough. Node 4 had fetched 11.8 MB, which was 31% of the state. It restarted beside one complete peer, jumped two
blocks 7 s later, and then fetched 36.3 MB.

**Cause.** A salvage pools the leaves that peers have below a hole, for when no peer can confirm them.

1. The peer did not have the node's old root, so the fill stood still. After 5 s of that, with at most f other validators
   complete, a node begins a salvage.
2. The jump made the whole state one hole, and the salvage took that hole next. So it asked for every chunk of the state,
   and for each twice, since a peer that sends any leaf is [asked once more](bug-digest-hid-a-leaf.md).
3. The fill began to work at the same moment, and fetched the same leaves. A salvage stores nothing until it has hashed its
   whole hole, and does not look whether that is still a hole.
4. The node gives a salvage more time for as long as the store gains, even if the gain is the fill's
   (`node/src/state/salvage.rs`).

Steps 2 and 3 were traced in the simulation, and step 4 is from reading. The node does not log that a salvage begins, so for
the real run we infer it from the status. From 6 s after the start, replies came in equal pairs to requests of a few bytes:
592 bytes twice, and after the jump 307,756 bytes twice, while the node still held 0.01%. The simulation shows such pairs,
of about 7,800 leaves each.

`random-44` broke the same bound, with 11.2 MB against 10.1. Node 0 jumped about 5 s after its fill had last gained a
twentieth, which fits. We did not confirm the cause there.

**Ruled out.** We suspected that a congested fill leaves parts too small to be repaired after a jump. Without a salvage, 54
simulated runs fetched 1.01 to 1.06 times the state. They had a first fill at 0.6 or 25 MB a second, a jump at once or after 7 s,
and several seeds and sizes of blocks.

**What we tried first.** Before each chunk, the salvage checked that its hole was still a hole with the same hash, and otherwise
gave it up. The simulation then stayed within its bound of 1.08. We ran no other test on it, and left it out for these
reasons, which are from reading.

- Each jump hides a hole for a while. A node that jumps often could then never finish a large hole that does not change.
- If a peer reveals one level of a hole, the attempt skips what lies below. A validator counts one attempt as having pooled,
  and may then undo its rewind (`node/src/state/undo.rs`).
- The salvage can still go on to the smaller holes that the fill is about to fetch.

**The fix** is in `node/src/state/salvage.rs`, and changes only when attempts run.

- A jump ends the running attempt at once.
- The next attempt waits until the fill has stood still for 5 s, counting its gains from the jump. Before, the fill counted as
  standing still until it had won back all that the jump hid, so an attempt could also begin beside it.
- That head start lasts a minute at most, since a liar can reveal what the jump hid bit by bit.
- The standstill itself goes on counting, so attempts grow as before. Further jumps neither move the end of that minute nor end the
  attempt that follows it. So jumps never end two attempts in a row.

The attempt before a rewind is undone (`undo.rs`) and the mending of holes (`mend.rs`) are unchanged.

We rejected three other changes, from reading.

- If each jump began the standstill anew, a node that jumps often would never get a long attempt, or any.
- Ending an attempt once the fill gains would slow nodes that pool together. The fill of each fetches what the others have just
  pooled, so all would stop for 5 s after every twentieth.
- Extending an attempt only for what it has stored itself would cut those attempts too. It would also leave the rest of the first
  5 s, which is enough to break the bound.

**Cost.** A salvage that is needed after a jump begins 5 s after the fill's last gain, or up to a minute after the jump. The work on
the hole that the jump interrupted is done again.

**The rerun.** We forced the late jump in a copy of `halted-one-peer`: the one peer is paused while node 4 starts, and node 4's syncs
then take 1.5 or 2.5 s for 6 s. The jump came after 6 to 7 s in eight runs without the fix, and four of them broke `keeps-state`. Node 4 fetched
37.9 to 59.5 MB in all. With the fix none of seven broke it, and the node fetched 37.7 to 39.9 MB.

**Tests.** `no_attempt_runs_beside_a_fill_that_a_jump_has_set_going` in `node/src/state/salvage.rs` puts the jump in each of the
first 400 seconds of a standstill, and catches the planted bug `salvage-outlasts-a-jump`.
`attempts_grow_however_often_the_node_jumps_and_a_liar_reveals_what_that_hid` checks that a salvage still gets its time.

## What is left

An attempt still runs beside the fill in three cases, each while at most f other validators are complete or after a standstill of five minutes.

- A second jump overtakes the attempt that follows a head start.
- A jump overtakes the attempt before a rewind is undone.
- The fill works, but gains less than a twentieth of what is missing in 5 s.

`a_salvage_that_a_jump_overtakes_fetches_little_twice` in `crates/sync/tests/sim/fill.rs` shows what an attempt costs that a jump does
not end: 1.44 times the state, and 1.84 before [a later fix](bug-salvage-fetched-accounts-many-times.md). It is expected to fail.
`a_stalled_fill_that_jumps_fetches_little_twice` is the same without the
salvage, and passes with 1.01.
