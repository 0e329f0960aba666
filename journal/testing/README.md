# journal/testing

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A Byzantine validator](byzantine.md). To test against malicious validators, the `adversary` build runs the honest node behind a filter.
- [Faults in combination](combined-faults.md). Random fault scenarios pile several faults on the same few nodes, across changes of the validator set and beside Byzantine validators.
- [Runs drawn from a seed](drawn-runs.md). The lab, our tool for running test networks, draws random traffic and outages from the run's seed.
- [Faults that meet partial state](faults-on-partial-state.md). In a random fault run, half of the validators and all followers hold only part of the state for most of the time.
- [Faults on real processes](faults.md). The lab injects faults into real processes, and records everything that clients send and receive.
- [Forcing the failures that nobody had explained](forcing-old-failures.md). Starving or cutting off nodes repeats most of them.
- [Measuring from outside](lab.md). The lab runs real nodes, and measures them only from outside, as a client would.
- [A model of a large set](large-set-model.md). Hundreds of validators run on one machine as hollow nodes in slowed time, with the hollowness hung on the node's edges and not inside the state layer.
- [Leads that nobody has followed](leads-not-followed.md). These are the suspicions, unexplained failures and untried cases that were left after the fixes since `441817a2`.
- [The gate runs its stages side by side, and goes on after a failure](overlapping-the-gate.md). `cargo xtask test` builds once, runs what only computes, then the simulator, then the tests with sockets, and last the fault runs.
- [Planted bugs](planted-bugs.md). For every promise we keep at least one planted bug, a small edit that breaks it.
- [Reading whole crates for code to delete](reading-for-deletions.md). Reading eleven crates from end to end saved 106 lines and left 72,048, so we stopped short of the 71,746 of `385e602`: the rest would cost a feature.
- [Simulating the kernel, so that the node needs no seams](simulator.md). The simulator runs the unchanged `kestrel` program and answers its system calls, in place of replacing clocks, threads, sockets and files in the source.
- [Measuring the steady state, and full blocks](steady-state.md). The lab reports CPU time for each transfer and node, and has a scenario whose nodes read a stored state from the disk and merge it.
- [Tests that nobody had seen fail](tests-that-nobody-saw-fail.md). The three tests that `4290305c` added or changed all fail without their fixes.
- [What was left to delete, and what the ambiguous words now mean](what-was-left-to-delete.md). A search of the chain, the command, the client, the ledger and the repair for code to delete saved only 25 lines, so the size of the code is now set by its features.

## Bugs

- [A scenario audited a node that had not met its damage](bug-audit-before-the-damage-was-met.md). `power-cut-and-rot` failed now and then, because it counted on chance for each node to read one of its 16 damaged bytes before the closing audit.
- [Checks that had been weakened](bug-checks-that-were-weakened.md). A review of the code listed twenty checks that were loosened between `385e602` and `441817a2`, and this is what became of those that hid something.
- [The checker called a proved answer early](bug-false-final-height.md). A verified certificate in a proof shows that its block was final when the proof arrived.
- [The fuzzing in the test suite failed by chance](bug-fuzzing-failed-by-chance.md). `cargo xtask test` let libFuzzer search for 3 s a target, and so tried other inputs each time.
- [The gate never ran the program that users run](bug-gate-never-ran-what-ships.md). `cargo xtask test` now runs the faults that need no liar on a release build with the default features, half of all faults over QUIC, and a third with both fees.
- [A chain test could not bind the port that it held](bug-held-port-was-not-held.md). Chain tests failed with "address already in use" just after closing their placeholder.
- [The index said that it had caught up just after it had lost a table](bug-index-caught-up-early.md). A search then refused at once, where it should have waited for the table to be made again.
- [One seed of the store's interleavings never ended](bug-interleavings-feed-themselves.md). The test inserts no steps beyond 1,000 blocks, and forces the case in which merging falls behind.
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
