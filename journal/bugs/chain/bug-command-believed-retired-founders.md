# A command with `--home` believed founders that the home knew to be retired

**Commands choose their trust by the same function as the node, and read its saved handovers too.**

**How it showed.** An independent tester (a model) ran the retired founders again as a lying node (T5). `balance` verified a
false amount, `send` succeeded and paid nothing, and `validator checkpoint` printed the founders.

**Cause.** `read_trust` was a second copy of [the node's rule](bug-wiped-node-ignored-its-checkpoint.md), with the same mistake. It had a reason: a checkpoint cannot
verify older blocks, which `watch` and `transfer` need.

**Options.** Pinning the newest checkpoint alone would break those two commands after every change of the set. Fetching the
earlier handovers when they are needed would add a walk that lying nodes can stall. But the home has them on its disk.

**Fix.** `read_trust` calls `Known::newest`, and the client starts with all its sets. A retired set's block then counts only
if headers link it to the newest set, as for any client that has seen the handover.

**Cost.** With a home that has just been wiped, blocks from before its checkpoint cannot be verified until its node has fetched the
handovers. If the chain halts on the last block of a set, a command that is given a home verifies no account or block until the next set signs. `--genesis` or `--checkpoint` begins from the earlier set.

**Test.** `a_home_never_goes_back_to_the_founders_though_genesis_has_not_expired`.
