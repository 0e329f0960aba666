# `join` made a home that never found the chain

**`join` follows the handovers from its digest, and saves the addresses that the set has gained as peers.**

**How it showed.** An independent tester (a model) replaced all validators after a digest was made. `join` succeeded, and the node had no peers.

**Cause.** The home knew only the addresses of the digest's set.

**Fix.** Up to 16 new addresses go into `peers`. They are verified, since a node's bare word could have this one dial anything.
The checkpoint stays the digest's. It costs one more request to each node.

**Test.** `a_home_from_an_older_digest_is_given_the_validators_that_have_come_since`.
