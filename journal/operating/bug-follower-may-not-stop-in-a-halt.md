# A follower's `safe-to-stop` fails during a halt

**The wait runs to its timeout, and says that the node is not in touch. This stays open.**

**How it showed.** A review of the code suspected it.

**Cause.** A node that is not current may have been added to the set without its knowledge, and the chain may need it.

**Options.** We weighed the word of f + 1 validators that they know no higher block, and did not build it. To a follower, a halt looks just like being cut off
together with those validators, or like a hidden final block that made it a validator. So that word is no [positive evidence](../recovery/positive-evidence.md).

**The way out** is to stop it without the gate if no change names its key.

**Test.** `a_follower_may_stop_during_a_halt` is an expected failure.
