# The command called a balance of any age verified

**A node with no keys could repeat an old answer, and `kestrel balance` printed it as verified.** Unless `--stale` is
given, the command now needs a quorum's signed word, on a nonce of its own, that the answer's block is the newest. That
block must also be dated within 30 s of the clock.

**How it showed.** In the audit of `59d6e77`, a liar replayed the answer of height 0 for an account that had been emptied.
The command printed a balance of 1,000,000,000 and `"verified":true`, and exited with 0.

**The cause.** A proof shows that an answer is right for its height, and not that the height is recent. The documents
told the user to compare the block's timestamp with the clock, but the command printed none.

**The first fix.** The command compares them itself. One leader can misdate its block, so it first asks for later blocks for up
to 30 s. The first form of this fix counted only time gone by. A faulty leader may date its block an hour ahead, and
the answer of that block would then have passed for a whole hour. So a time in the future counts too, also where the two
libraries decide whether to ask their other nodes.

**What that left.** A review of that fix found that a faulty leader and a lying node together could still pass off one block
as recent, during the one minute that the leader chose for it, up to an hour later. An honest leader whose clock is an hour
fast would do as well, and validators' clocks are allowed to differ by that much.

| Other evidence | Why not |
|---|---|
| The highest answer of all the client's nodes | It needs an honest node in the list, and the command often has one node |
| The timestamps of f + 1 leaders | With 300 validators that is 100 blocks, so it shows only that the answer is minutes old at most. It also counts wrong clocks as faults |
| Validators refuse a block that is a few seconds ahead | Clocks that differ would then [cost views](../../consensus/timestamps.md#options) |

**The second fix.** Nodes already learn that they are current without a clock, from [a poll](../../../docs/network.md#being-current):
a quorum signs a fresh nonce together with the height at which its chain ends. Any node polls for its callers. The route
`GET /v1/poll` lets a client be such a caller, and the client [checks the
signatures](../../../docs/protocol.md#checking-that-an-answer-is-recent) itself. The command does so, as do `recent_account` in
the Rust client and `recentAccount` in the TypeScript client. Their plain `account` does not, and paying does [only
after an answer that looks old](bug-payment-on-an-old-nonce.md). The command keeps its check of the timestamp, which tells of a halted chain.

**The cost.** The command fails on a machine whose clock is over 30 s wrong, and with a node of a build that lacks the route.
It takes up to half a second longer for each node between the one that it asks and the validators, and checks a quorum's
Ed25519 signatures. Clients cause no more polls than strangers at the state port could, and have [256 places of their
own](../network/bug-clients-took-followers-places.md). A node now refuses a relayed poll with a level that is not whole nonces,
which no honest node ever sent.

**The tests.** In `crates/cli`, `forgeries::a_balance_is_verified_only_from_a_block_of_about_now`,
`forgeries::a_block_that_a_faulty_leader_dated_ahead_does_not_pass_for_recent_when_its_time_comes` and
`forgeries::an_old_poll_a_changed_one_or_one_leaders_word_does_not_make_a_block_pass_for_recent`. In `crates/ledger`, those in `poll`. In
`clients/typescript/test/forgeries.test.ts`, those of an answer that is dated in the future and of a block that was dated ahead.
