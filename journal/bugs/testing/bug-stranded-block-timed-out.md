# Four tests of consensus failed if the machine stalled at one moment

**They need a block that is notarized and not final, and one stall could keep that from happening.** The scene is now set again if it
does, up to five times.

**How it showed.** On an overloaded machine, two of them waited in vain for a validator's second vote. Pausing one such test for 5 s, at
twelve different moments, made it fail at three. It now passes at all twelve.

**Who found it.** A run of the suite beside the fault scenarios.

**The cause.** One validator is frozen after its first vote. If another then times the view out, it rightly never sends its second, and
no later view has a quorum. The node was not at fault.

**The fix.** The setup tells that case by the validator's `nullify` for that very view, and fails if that came before any timeout could
have run out. Nothing that the tests assert has changed.

That same run used up the machine's 32,768 process ids, since each node has over 100 threads on 32 cores. So `cargo xtask test` now runs at
most 16 tests at once.
