# A halt on a set's last block hid all payments

**`transfer --home` and `balance --stale` failed while the next set had signed no block.** The handover in the node's own home now stands in for that block.

**How it showed.** An independent tester (a model) added a validator that was down, and killed another. The chain halted on the old set's last block, and both commands ran into their timeouts.

**Cause.** A retired set's block counts only if headers link it to a block of the newest set, and there was none.

**Fix.** A command with a home links to the home's last handover, and takes a stale account of just that block. It does so only if no checkpoint in the home is of a later set.
Handovers from before a checkpoint are fetched afterwards, so only retired keys vouch for them.

| Also weighed | Why not |
|---|---|
| Link to any last handover that a client has verified | Retired keys can sign a second handover to the same set, on a false history. The client would believe a set that it knows to be retired, against P33 |
| Learn only as many handovers as an answer needs | The same, by looking away |

**What stays by design.** A client without a home that has learnt of that handover waits for the next block, in TypeScript too. The checkpoint from `validator checkpoint --stale` is of the last set that has signed, and gets both commands on.

**Cost.** The command reads the home's handovers twice.

**Tests.** The two former expected failures whose names have `on_a_chain_that_has_halted`. `a_callers_own_handover_vouches_only_for_itself_and_its_ancestors` shows a forged history to such a client.
