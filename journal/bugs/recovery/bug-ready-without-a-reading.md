# Most nodes were ready without a reading

**A validator with its fill off was ready over unread rot, and the next wipe took the last copy of a block.** Followers and standbys were too. Now every kind of node waits for readings, after each loss.

**Who found it.** An independent tester (a model), in 2 runs of 2. A review of the design (by a model) found two more ways by reading.

**How it showed.** One block had rotted on two disks of four. The other two machines were replaced, with a 200 after the first, and no node could give that block.

**Cause.** [The first fix](bug-ready-counted-unread-rot.md) had three exceptions, to keep readings rare, and each was a hole:

- Only a validator with its fill on asked. We had reasoned that only its copy counts, but the route's promise is about the *next* machine.
- A process that had once been ready never asked again, even after it had lost its state.
- `kestrel wait --for voting` decided by itself whether to ask the route, and overlooked lacking headers.

**Fix.** All three are gone. What keeps readings rare now is that they are [dated and noted on the disk](../../recovery/only-a-reading-lets-go.md). The status says what is `unread`, and `do_not_replace_next` goes by that too.

**Tests.** `a_follower_with_its_fill_off_is_ready_only_after_the_others_have_mended_their_rot`, `a_restart_needs_no_new_reading_and_a_new_disk_does`, and `gates/tests/runbook`.
