# The stream of events said nothing of the blocks that a node skipped

**After a jump, `/v1/events` went on at the new height with no sign.** The jump's `final` now says how many blocks it stands for,
in the field `skipped`.

**How it showed.** A validator was paused for 45 s. Its stream gave the heights 3, 4, 5, 50 and 51.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** The event is sent when the state comes to a block, and a jump never executes the blocks between. The node does not have
them then, so it cannot give their digests. To end the stream would lose the votes that the node casts before the reader is back.

**The cost.** A new optional field. A reader that wants every block must still fetch the skipped ones by height.

**The test** is `the_event_after_a_jump_accounts_for_the_blocks_that_had_none`. The field did not exist before.

## A jump at a start

A tester of the clients restarted a follower that was 45 blocks behind. Its first event was the jump's, and had no `skipped`,
because the count began with the first event. It now begins at the height of the stored state, or at 0 if there is none. This costs
nothing. The test is `a_jump_at_a_start_counts_its_skipped_blocks_from_the_stored_state`.
