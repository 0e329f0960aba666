# A validator or standby was current on abandoned blocks

> **Replaced.** No chain abandons blocks any more. See [One chain id, one history](../../recovery/one-chain-id-one-history.md).

**[The check that stops a follower](bug-follower-current-on-abandoned-blocks.md) left out nodes whose key is in the set, and tips that had just moved.** It now covers them.
A missed node can still hand its blocks to others, and so halt restored validators.

**Who found it.** An independent tester (a model), who tried to break that fix on real processes. In each case a node had missed `--abandon-above`, against the recipe. `441817a2` has the first too.

| The node | What showed | The cause | The fix |
|---|---|---|---|
| A standby | A false verified balance, and `final at` for an abandoned payment, until the new chain reached its height | Members were exempt | They are checked too, by the attestations of the others |
| A validator | The same. Then two or three of the three restored validators exited with 3 | The same | The same, for the answers |
| Two followers at different heights | The same answers, for 5.4 s | Polls went unchecked for 2 s after the tip had moved | Only a node that is current has that grace |
| A wiped follower beside a stale one | The same answers | A lease covered any later tip | It covers ten blocks above what polls have confirmed |
| One follower | One false answer as the new chain reached its height, in one run of two | A relay passes on only heights | At its start, after a refusal and [once its lease has ended](bug-paused-follower-current-on-an-abandoned-block.md), a node compares the relay's head with its own if the heights are equal |

Another tester (a model) showed a sixth case: the check skipped a tip that is the handover to the newest set, so a lone follower that had stopped there gave false balances. That exception is gone.

**Voting is as before.** A member that alone has the newest certificate cannot tell that from an abandonment, and the chain may need it. So a poll that fails only this check still lets it vote.

**What failed.** With the first four fixes, the wiped follower still gave one false answer in one run of two, as the new chain reached the height to which it had been drawn. That led to the fifth.

The check also disarmed the tests' liar, whose old head was now too low: with a poll's quorum cut to f + 1, its victims still refused. It now confirms a validator's tip, and they are fooled again.

**A wrong guess.** Attestations that name a block were thought to end all cases. The restored validators exit over a head that they have fetched, whatever the polls say.

**The cost.** A member that alone has the newest certificate refuses queries until another has fetched the block. In a halt, replies to aggregators carry the head. A start at the chain's own height takes one more round trip
if it polls through a relay. A node whose tip rises by over ten blocks within a lease waits for its next poll. No message changes.

## What remains

An abandoned block has a true certificate of the same set, so a node that is offered one above its tip takes it.

- **Restored validators that reach a missed one exit with 3.** All three did, in every run with the fix. The missed one gave no false answer in those, but could in the moment in which the others hold its block.
- **A new follower can be drawn into the abandoned history.** It then refuses, and exits with 3 when the new chain comes near. If that history ends at most ten blocks ahead, it may first answer from it for seconds.

To ignore such a head would be wrong. Before the new chain's first block, it looks like a final block that one disk has kept. After that, it looks like a real fork. Only certificates that name the abandonment
could tell these apart, which changes the protocol and all clients. That was not tried.

**The tests** are in `chain/tests/chain/abandoned.rs`. Two are expected to fail: `validators_outlast_a_member_with_blocks_that_they_have_abandoned` and
`a_follower_is_no_longer_current_once_it_gets_an_abandoned_block_just_ahead`.
