# A scenario stopped its one peer before that had the newest block

**`halted-after-a-crash` stops all validators once any has a new block, and then expects a follower to get that block's state from one of
them.** It now first waits until that one serves the block. Its limits, its load and its seed are unchanged.

**How it showed.** On an overloaded machine, two validators called block 9 final, and the third was stopped 6 ms later with block 8. The
follower was complete at height 8 within 5 s, which was all that its peer had. The lab waited for height 9 until the run ended, so it never
started the two validators that held that block. The checker then reported the block as lost.

**Who found it.** A run of the short scenarios on `08149a3`.

**The cost.** None.

**The test.** The scenario itself.
