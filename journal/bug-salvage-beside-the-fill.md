# After a jump, a salvage fetched the state beside the fill

- **Decision.** It stays a [known issue](../README.md#known-issues). It costs bandwidth, and the fix that we tried changes
  the code that recovers the last copy of a state.
- **Main figure.** In a simulation, a node fetches 1.84 times the state, against 1.01 without the salvage.
- **Status.** Open. Nothing is lost, and no answer is wrong.

**How it showed.** A developer's run of `halted-one-peer` on an overloaded machine broke `keeps-state`, with 48.1 MB where
41.2 were enough. Node 4 had fetched 11.8 MB, which was 31% of the state. It restarted beside one complete peer, jumped two
blocks 7 s later, and then fetched 36.3 MB.

**Cause.** A [salvage](../docs/sync.md#salvage) pools the leaves that peers have below a hole, for when no peer can confirm them.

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

**What we tried.** Before each chunk, the salvage checked that its hole was still a hole with the same hash, and otherwise
gave it up. The test below then stayed within its bound of 1.08. We ran no other test on it, and left it out for these
reasons, which are from reading.

- Each jump hides a hole for a while. A node that jumps often could then never finish a large hole that does not change.
- If a peer reveals one level of a hole, the attempt skips what lies below. A validator counts one attempt as having pooled,
  and may then undo its rewind (`node/src/state/undo.rs`).
- The salvage can still go on to the smaller holes that the fill is about to fetch.

A better fix may be in the node: count the standstill anew after a jump, and extend an attempt only for what it has stored
itself. That has not been tried.

**Tests.** `a_salvage_that_a_jump_overtakes_fetches_little_twice` in `crates/sync/tests/sim/fill.rs` is expected to fail. It
begins the salvage itself, so a fix in the node would need a test there. `a_stalled_fill_that_jumps_fetches_little_twice` is
the same without the salvage, and passes.
