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
