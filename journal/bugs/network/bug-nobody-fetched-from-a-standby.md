# Nobody fetched from a standby

**If a standby had the last copy of the state or of the blocks, no validator ever got it.** A standby now tells its peers where it listens.

**How it showed.** An independent tester (a model) made a standby by the runbook, and let all four validators lose their states. After 90 s they held nothing,
and asked for a restore. With empty disks, the next recipe would have been to abandon final blocks. With a follower in the standby's place, all were complete in 6 s.

**Cause.** A standby advertises its primary's address, so no address book learned of it. [An earlier fix](bug-standby-never-called-its-primary.md) mended only the other direction.

**Fix.** Its greeting names the address on which it listens, as that of a follower without a name does. That holds for a process that was started with `--standby`, also after its promotion,
and for one that has found another process at its own address. No message changes, so nodes of `441817a2` find it too. Gates still count a key once, and as a validator only at the set's address.

**An option that was not built.** Every validator that cannot reach itself at its advertised address could do so, with no flag. But that would give away the address of one that hides behind a proxy.

**Cost.** Peers learn a standby's address, and pass it on. Behind a NAT that forwards no port it is still out of reach, as a follower is.

**Test.** `the_last_state_comes_back_from_a_standby_whose_primary_is_down`.
