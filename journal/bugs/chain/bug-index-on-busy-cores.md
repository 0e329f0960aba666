# On busy cores, a restarted node was slow to find its transfers again

- **Decision.** After a start, the first 128 blocks that the index lacks are indexed at the priority of answers.
- **Main figure.** On an overloaded machine the index took in about five blocks a second, and was whole after 9 s. The
  promise `fates` allows 5 s.
- **Status.** Fixed.

**How it showed.** One run of `retired-voters` broke `fates`, on a machine with a load average of over 100. Six seconds
after its start, a node was asked for a transfer of block 2. It replied that it had searched only heights 9 to 47, which
was true. Any scenario with a restart could have failed so.

**Cause.** The newest blocks of the index, up to 64, are only in memory, and are indexed again after every start. That
ran at the priority of work that nobody waits for, which gets a tenth of a contended core. But clients do wait for it.

**Fix.** `TransferIndex::run` begins on the threads that answer clients. It moves to the background once it has caught
up, or after 128 blocks, since newer blocks go first.

**Cost.** By the earlier figure of 2.5 ms a block at 15,000 transfers a second, up to 0.3 s of CPU after a start now
competes with votes at just under half of a core. The 5 s still depend on the machine having time for the node.

**Test.** `what_a_restart_lost_is_indexed_again_although_background_threads_get_no_time`, in
`crates/chain/tests/chain/index.rs`. It gives the index a background runtime that never runs, and fails without the fix.

**Who found it.** The checker, in a run that a developer made for another fix.
