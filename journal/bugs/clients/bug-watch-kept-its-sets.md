# A Rust client believed keys that its own watch had seen retire

**A `Watch` learnt new validator sets, and the client that made it did not.** A client and its clones now share their sets.

**How it showed.** A developer followed up a suspicion with a test. After the watch had given a block of the second set,
the client accepted a later balance that the retired founders had signed.

**The cause.** A watch is a clone of its client. Clones shared the newest height, but each had its own sets.

**The fix.** Handovers are verified into one shared list, from which a client refreshes its copy in each call. The time at
which the newest set was last seen in office is shared too. `accept_expired` parts a client from its earlier clones, so that
they do not inherit that choice. The TypeScript client always had one list.

**The cost.** A lock and a copy of the newest set, a few times in each call.

**The test** is `a_client_believes_no_set_that_its_watch_has_seen_retire` in `crates/cli`.
