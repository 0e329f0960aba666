# One host with three addresses made a wiped node ready

**A follower counted each address of a peer as a copy, and was ready without blocks that one machine had.** Readiness now counts only validators, each at the address that the set names.

**How it showed.** An independent tester (a model) gave three keepers three addresses each, and replaced them by `/health/ready` (H1). The first 39 to 46 blocks were then on no node.

**Cause.** Offers were counted by `host:port`, and the address book merges only names that lead to one socket address.

**Fix.** A claim carries the node's key, and counts once for each key. The number of the process was suggested, but the key is also what ties a claim to a seat in the set.
A follower's word no longer spares a node that can fetch: in the tester's case each keeper is ready after 41 to 43 s, with all blocks.

**Test.** `a_keeper_with_three_addresses_is_one_copy` fails on the earlier build. `words_alone_count_only_from_more_validators_than_may_lie` covers the count for readiness.
