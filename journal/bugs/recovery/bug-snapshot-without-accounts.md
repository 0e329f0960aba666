# A snapshot could hold no accounts

`kestrel db snapshot` reported success on a node that was still filling. It now refuses a state that is not complete.

**How it showed.** The runbook's recipe was followed on a validator that was on duty. The snapshot held 0 of 200,000
accounts, which nothing said until it was needed to bring back a lost state. A copy to another disk that ran out of room
also left its part under the snapshot's name.

**Who found it.** A tester of the operator's tools, on `13e0537`.

**The cause.** The command looked only at the height of the state.

**The fix.** It opens the store in full, hashes every cell, and refuses unless all are there and sound. The hashing was
added after another tester's snapshot of a state with one rotten bit had lost 21 accounts. It writes to `NAME.partial`, and renames
that when all is synced.

**The cost.** The node is stopped for as long as it takes to read the whole state, where the links were made at once. We
have not measured that at 1.5 billion accounts, which are 55 GB.

**The tests** are `no_snapshot_is_made_of_a_partial_state` and
`no_snapshot_is_made_of_a_state_with_rot_that_no_read_has_met`, which failed without the fix, and
`no_snapshot_is_made_of_a_state_whose_log_is_damaged`. No test cuts a copy short.
