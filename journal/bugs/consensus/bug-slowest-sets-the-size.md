# With a third of the validators down, the slowest lowers the load

> **In part replaced.** With [the later rule](../../consensus/quorums-pace.md#what-is-left), blocks still fall, and then grow again once the delay has been learnt.

**Blocks then shrink to what the slowest validator votes for in a block time, even if smaller blocks make it no quicker.** This is open. Four other rules for the size each did more harm.

**Who found it.** It was among the known issues, with no attempt. A review of the code found that its expected failure could never have ended.

**The cause.** With exactly a quorum up, every block waits for the slowest, and [the rule for the size](../../consensus/block-size-rule.md) takes all of that time for the cost of the transfers.

**Where no fix is possible.** A validator that executes fewer transfers a second than the load must lower it. Every final block needs its vote, and P1 forbids a vote for a root that it has not computed.
The old test had a validator that never finished a block of the load's size, so only a breach of P1 could have passed it. It also judged the first block, which may be small for other reasons.

**The test** is still `one_slow_validator_does_not_lower_the_load_while_a_third_is_down`, which is expected to fail. Its validator now takes 1.25 block times for any block, so a fix is conceivable.
Blocks fall from 3,000 transfers to 2,000 by the eleventh.

## The attempts

Each rule ended that failure, in one run. The first and the third met a draft of the test, which asked for only one full block among the last four. We then ran the tests' model of the rule.

| Rule | In the model |
|---|---|
| Aim at two block times, and not one | On machines that are too slow for full blocks, 81 of 100 views fail, against none |
| Never shrink after a block that was notarized | 73 of 100 fail |
| Count only the time beyond the quickest block's | 80 of 100 fail |
| Keep a size if one a tenth smaller was lately no quicker | None fails. But beside one faulty leader of four, who sends small blocks late, 100 of 100 honest blocks take over 1.1 block times, against none |

The first three also ended the expected failure `machines_that_execute_a_fifth_more_than_the_load_drain_a_backlog`, at that price.

The last looked right until we added the liar. A small block that is late is the only sign that a delay does not depend on the size, and any leader can give that sign.
Late votes keep validators off duty, so it would let one liar break P19 behind any backlog, to spare time only while a third is down. None was kept.
