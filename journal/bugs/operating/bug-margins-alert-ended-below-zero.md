# The margin's alert ended when the margin got worse

**`KestrelNoQuorumMargin` now fires at 0 and below, unless the chain has halted.**

**How it showed.** An independent tester (a model) closed one validator's state port, and crashed another. The alert fired at a margin of 0 and resolved at -1, where one more failure did halt the chain.

**Cause.** The rule tested `== 0`, and took a negative margin for a halt. But a validator that cannot be called is left out of the margin, and may still vote.

**Fix.** The rule asks the record of halts, as the other alerts do.

Test: "a chain runs with a margin below 0, and another has halted" in `deploy/alerts.test.yml`.
