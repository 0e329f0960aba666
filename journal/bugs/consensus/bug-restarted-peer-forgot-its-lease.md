# A peer that restarted gave a second lease

**A validator forgot its leases at a restart, and at once helped another process with that key to tenure.** For as long as such a lease can run, its answers now help to keep tenure, and not to gain it.

**How it showed.** An independent tester (a model) restarted a peer just as a partition moved it from a promoted standby to the old primary. The two signed against each other in four runs of four.
With restarts of peers added, [the model check](../../consensus/one-key-twice.md#the-model-check-and-what-we-got-wrong) finds that with two faults.

**Cause.** A new process made only a promoted standby wait. It took any other caller for the holder of the lease that it had forgotten.

**Fix.** For the length of its promise it sets one bit in the nonce that it echoes. A process without tenure takes such an answer for the fence, and asks again for the lease.
Afterwards the peer says that the key may have been shared until then, so the process learns its fence anew. That also ends the exception for processes under 10 s old.
`441817a2` gets its nonces back unchanged. All its processes with one key now count as one, where each ping had passed for a new process.

**Options,** only reasoned about:

- Refusing to answer meanwhile would also take leases from a process that has tenure, and hold up every fence.
- Leases on the disk would spare the wait after a plain restart. But an old disk would name the wrong holder.

**Cost.** A process that needs a restarted peer for its quorum waits until that peer is 5.25 s old, or 12.1 s among 300. So does a chain whose validators all restart together.
A join beside a running quorum does not wait. Nor do founders: a validator that finds a chain without a block sets no bit, [unless it has restarted](bug-restarted-founder-forgot-its-lease.md).

**Tests.** `peers_that_restart_let_twins_conflict_only_if_they_take_themselves_to_owe_no_lease` has the old rule and the new one.
`a_peer_that_has_restarted_says_so_while_a_holder_that_it_has_forgotten_may_sign` and `a_peer_that_may_owe_a_lease_helps_to_keep_tenure_and_not_to_gain_it` cover the two sides, and `no_process_begins_to_sign_on_the_word_of_a_peer_whose_forgotten_leases_may_run` real nodes.
The tester's script now runs for four minutes with no conflict. Its last six changes of signer took 5.4 to 6.2 s, but for one of 14 s that we did not trace.
