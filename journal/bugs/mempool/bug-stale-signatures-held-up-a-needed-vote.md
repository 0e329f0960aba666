# A slow validator checked the signatures of long-final blocks while the chain waited for its vote

**Checks of signatures queued without a bound, and none was ever given up.** A check that has waited for 2 s is now dropped, unless its block may still need the vote.

**How it showed.** [Among 300 machines](../../runs/outages-on-300-machines.md#the-gap-at-the-crash), a joiner with about one real core cast no vote in 48 s. When 99 others crashed and its vote was needed, it waited 13 s for the signatures of a block of 14,000.
The next such block took it 0.3 s. We found the cause by reading, from that figure and from its threads' times.

**Cause.** Checks of slices and blocks take turns at one lock, each on a thread that cannot be cancelled. A node that checks more slowly than blocks come falls further behind with each, and spends its cores on votes that it has abstained from.

**The fix.** A check asks whether it is still wanted once its turn has come. A slice's is not after 2 s, since the block's own check covers what is left. A block's is not after 2 s if that height is final. A dropped check vouches for nothing.

**What it gains is not shown.** Seven machines [did not build such a queue](../../runs/outages-on-300-machines.md#a-starved-validator-whose-vote-becomes-needed) with either build, and the next run of 300 had other machines. Its gap had no such wait.

**Test.** `a_check_that_is_not_wanted_when_its_turn_comes_is_not_made_and_vouches_for_nothing` covers the lock. No test covers the node's two conditions.
