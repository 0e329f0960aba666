# A node answered as current after a suspension

**Its lease was counted on a clock that stops with the machine.** Leases, the grace of a vote and the trusting period now run on `CLOCK_BOOTTIME`.

**How it showed.** The promise `fresh` excused it. An independent tester (a model) mocked a suspension of 20 s with a preloaded library, and got answers from the old height for 2.5 s after it (K7).

**Cause.** Rust's `Instant` and all timers use `CLOCK_MONOTONIC`.

**Fix.** `chain/clock.rs` is the clock of all evidence. A poll notes its start on it too, or one that was under way would have given a new lease. Timers still stop,
so the end of the trusting period is looked for every second, and no poll counts after it.

We read the clock through the C library, as `Instant` does. `rustix` goes past that, and so past the lab's slowed time. The wall clock was not used, since setting it would then refuse queries or end a node.

**Cost.** One timer a second. **What is left:** a virtual machine whose host [hides a pause](bug-old-answer-after-a-hidden-pause.md) from all its clocks, which no program in it can notice. No real suspension was tried.

**Tests.** Both of `crates/cli/tests/cli/suspension.rs` fail without the fix.
