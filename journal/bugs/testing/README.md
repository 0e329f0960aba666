# journal/bugs/testing

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A test deleted checkpoints that a stopped node was still writing](bug-a-checkpoint-written-after-the-stop.md). Two tests of lost handovers now start their nodes on a copy of the folder that leaves the checkpoints out.
- [A scenario waited for the fill of a node that was mended without it](bug-a-repair-that-fetched-nothing.md). `power-cut-and-rot` timed out because the lab took bytes of the fill as the only sign of a repair.
- [A scenario audited a node that had not met its damage](bug-audit-before-the-damage-was-met.md). `power-cut-and-rot` failed now and then, because it counted on chance for each node to read one of its 16 damaged bytes before the closing audit.
- [Checks that had been weakened](bug-checks-that-were-weakened.md). A review of the code listed twenty checks that were loosened between `385e602` and `441817a2`, and this is what became of those that hid something.
- [An expected failure could fail too hard](bug-expected-failure-could-fail-too-hard.md). The scenario of lossy TCP now waits 25 blocks for its backlog, after the window that it measures.
- [The checker called a proved answer early](bug-false-final-height.md). A verified certificate in a proof shows that its block was final when the proof arrived.
- [The fuzzing in the test suite failed by chance](bug-fuzzing-failed-by-chance.md). `cargo xtask test` let libFuzzer search for 3 s a target, and so tried other inputs each time.
- [The gate never ran the program that users run](bug-gate-never-ran-what-ships.md). `cargo xtask test` now runs the faults that need no liar on a release build with the default features, half of all faults over QUIC, and a third with both fees.
- [A chain test could not bind the port that it held](bug-held-port-was-not-held.md). Chain tests failed with "address already in use" just after closing their placeholder.
- [The index said that it had caught up just after it had lost a table](bug-index-caught-up-early.md). A search then refused at once, where it should have waited for the table to be made again.
- [One seed of the store's interleavings never ended](bug-interleavings-feed-themselves.md). The test inserts no steps beyond 1,000 blocks, and forces the case in which merging falls behind.
- [A node in the lab waited for all that other runs had written](bug-lab-nodes-waited-for-the-hosts-disk.md). Under the lab's shim, `syncfs` now syncs only the folder that it is given.
- [A test lost the leaf of fees, once in sixteen runs](bug-lost-range-held-the-fees.md). `an_account_that_no_disk_has_is_named_and_stops_no_other_payment` failed in one run of CI: four validators held a payment for 140 s and never made it final.
- [The checker blamed the nodes when the machine's clock jumped](bug-machine-clock-jumps.md). It compares blocks' timestamps with monotonic times, and took the machine's clock for steady.
- [The checker asked for more signers than were up](bug-margin-on-a-halted-chain.md). On a halted chain, `true-margin` asks only for the validators that signed its last block and stayed up.
- [No test could be marked as expected to fail](bug-no-expected-failures.md). An open bug has a test that runs with all others, must fail in one named way, and fails the run if it passes.
- [A scenario stopped its one peer before that had the newest block](bug-one-peer-stopped-too-early.md). `halted-after-a-crash` stops all validators once any has a new block, and then expects a follower to get that block's state from one of them.
- [Three tests of payments raced a lease](bug-payment-tests-race-a-lease.md). The tests halt their chain by holding one validator's votes, and no longer by killing it.
- [Five of nine new planted bugs passed the tests](bug-planted-bugs-unseen.md). Six tests were added or sharpened, one for each path on which a planted bug went unseen.
- [The test of taken ports raced other tests](bug-port-test-race.md). The test takes each of the three ports from another node, and so never needs a port that it has closed.
- [Four planted records that the checker passed](bug-records-that-the-checker-passed.md). The checker passed a late return to duty, a stalled fill, a lost block and a fork.
- [Bug: the simulator took a replaced block for one that was never synced](bug-replaced-block-counted-as-unsynced.md). A vote's block may be gone from the disk, if it was synced and a final block of its height has been synced since.
- [The checker took any rotten disk for one that had been complete](bug-rotten-disk-counted-as-whole.md). `duty` is not asked of a node if no disk in its reach has ever held the whole state.
- [A scenario ended before its node could be complete](bug-scenario-ended-before-the-fill.md). `silent-census` ended as soon as its returning validator worked, but the checker asks every node to be complete in the end.
- [Four tests of consensus failed if the machine stalled at one moment](bug-stranded-block-timed-out.md). They need a block that is notarized and not final, and one stall could keep that from happening.
- [Two networks of the TypeScript tests could take the same ports](bug-typescript-tests-shared-ports.md). Three files of tests run side by side, and each drew one of 60 runs of ports, which its nodes took only seconds later.

## Replaced

- [Any rewind excused a node from `duty`](bug-any-rewind-excused-duty.md). Replaced by one-way-to-recover.
