# A copied pass counted for ever

**A pass now has a stamp, and counts only on the first connection that shows it.**

**How it showed.** A review of the code found that a pass signed only the chain and the address called, and went in plain text.
Whoever read one could use that validator's rates, its place for polls and its tickets for QUIC at that node for ever.
In a test, a copy still counted when the test gave up.

**Fix.** The signature also covers a stamp: the caller's time and 28 random bits. A node takes a stamp once, and only within an hour of
its own clock. A pass then counts for 30 minutes, and callers renew theirs each minute. A connection that has a ticket is closed when
its caller stops counting as a validator.

| Other design (reasoned) | Why not |
|---|---|
| A challenge from the server | The first call would be a stranger's, and under a flood it is that call which gets a validator in |
| Sign the caller's address | A caller behind NAT does not know it |
| Show both kinds of pass | They do not fit in the 512 bytes that skip the queue |
| Refuse a key's undated pass once it has shown a dated one | An upgraded standby would demote its primary, and a rollback would not be noticed |

**Beside `441817a2`.** Replies name their instance, so a caller could tell the builds apart, and showed the undated pass only to the earlier one. A node that was shown an undated pass called
that validator's address, and refused the pass if a later build answered there. Until then a copy still counted. All that went when that build was [refused](../../operating/refusing-older-builds.md).

**Cost.** A signature a minute for each connection in use.

**What remains.** A node forgets the used stamps when it restarts, so a copy under an hour old then counts once more.

**Tests.** `crates/net/tests/validators.rs`, and `a_connection_stays_a_validators_only_while_its_pass_is_renewed`.
