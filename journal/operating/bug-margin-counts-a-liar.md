# The margin counts a liar, so a stop can halt the chain

**Open, and no gate can close it.** The halt lasts until the stopped validator is back. After a removal it lasts until the liar relents.

**Who found it.** A review of [the margin](bug-margin-could-be-wrong.md). On real nodes, one of four withheld its `finalize` votes. Another passed `safe-to-stop` and was stopped, and the chain halted.

**Why no fix is possible.** Counting only votes that were seen would expose that liar in a set of up to 20. But take one that is honest until the gate has passed. Every message until then is the same as among four
honest validators, where the gate must pass, or no node could ever be upgraded. A gate that allowed for f liars would never pass in a set of 3f + 1. So neither was built.

**Test.** `a_stop_that_the_gate_allows_beside_a_liar_does_not_halt_the_chain` is expected to fail.
