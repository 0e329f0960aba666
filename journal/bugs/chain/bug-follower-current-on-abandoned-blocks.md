# A follower was current on abandoned blocks

> **Replaced.** No chain abandons blocks any more. See [One chain id, one history](../../recovery/one-chain-id-one-history.md).

**A follower that missed `--abandon-above` said `ready`, and answered from the abandoned history.** Its polls now count only if some validator has reached its tip.

**Who found it.** An independent tester (a model), on real processes. The follower was at height 41 and the new chain at 7. `kestrel balance` verified a false balance, `send --once` called an abandoned payment final, and a paid file paid again.

**The cause.** A poll shows that the chain is no higher than some height, and nothing asked whether it is that high.

**The fix.** Every quorum has an honest voter of each final block, which after a second attests to nothing lower. So once a follower's tip has stood for 2 s, or is that of its start, one attestation must reach it.
Otherwise the node refuses queries and warns. The tester's script then showed none of the three wrong answers.

**A wrong guess.** To compare the heights was not enough, and the follower was still ready. A validator that is asked directly attests to the asker's height if its own is lower. Such a follower now names the height below its tip.

**The cost.** A follower that alone has the certificate of the newest block refuses until a validator has it too. No message changes.

**What remains.** A liar, or a follower on an earlier build, can still show a client an abandoned height until the new chain passes it. The same check in the client would not help, since that node
can have the validators attest to its own height. They would have to sign their true tips, which changes the poll. One lying validator can also keep such a follower current, and a second tester found honest cases, for which [the check was widened](bug-member-current-on-abandoned-blocks.md).

**The tests** are `a_follower_is_not_current_on_blocks_that_the_validators_have_abandoned`, and `a_quorum_that_has_gone_back_does_not_vouch_for_an_abandoned_height`, which is expected to fail.
