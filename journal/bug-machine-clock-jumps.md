# The checker blamed the nodes when the machine's clock jumped

**It compares blocks' timestamps with monotonic times, and took the machine's clock for steady.** `cargo xtask faults` now measures how far
that clock was set ahead during a run, says so, and allows that much. With a steady clock nothing changes.

**How it showed.** 23 short scenarios failed with blocks "stamped in the future", and 8 of those again in a second run. In the six records that
we read, the stamps jumped ahead by 20 to 27 s, at moments that concurrent runs shared.

**Who found it.** A run of the suite on `f82b641`.

**The cost.** In a run with a jump, the allowance also covers the blocks before it.

**The test.** A record with such a jump fails without `--clock-jump`, and passes with it. That was tried by hand.
