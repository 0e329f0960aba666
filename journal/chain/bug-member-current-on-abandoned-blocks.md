# A validator or standby is current on abandoned blocks

**[The check that stops a follower](bug-follower-current-on-abandoned-blocks.md) leaves out nodes whose key is in the set, and tips that have just moved.** This is open.

**Who found it.** An independent tester (a model), who tried to break that fix on real processes. In each case a node had missed `--abandon-above`, against the recipe. `441817a2` has the first too.

| The node | What showed |
|---|---|
| A standby | A false verified balance, and `final at` for an abandoned payment, until the new chain reached its height |
| A validator | The same. Then two or three of the three restored validators exited with 3 |
| Two followers at different heights, or a wiped one beside a stale one | The same answers, for 5.4 s in the first case |
| One follower | One false answer as the new chain reached its height, in one run of two |

**Cause.** `tip_to_confirm` exempts members. Polls also go unchecked for 2 s after the tip moves, and only heights are compared.

**No fix was tried** beyond the first. The tester suggests checking a member's tip of its start too. A member that alone has the newest certificate must still be able to end a halt, so that needs the model check.
Attestations that name a block, and not a height, should end all four cases, but change the protocol.

**Test.** `a_member_is_not_current_on_blocks_that_the_others_have_abandoned` is expected to fail. The followers' two cases have no test in CI.
