# A validator was slow to return to a long halt

**It fetched each missed view's certificate in a message of its own, at 16 a second from each peer.** A message now carries 16 requests.
After 500 views, the first block came 4.5 s after two of four validators had started, where it took 15.0 s. Each is one run on a busy machine.

**Who found it.** We had [calculated it](bug-long-halt-never-ends.md), and a review of the journal listed it as a broken promise.

**The cause.** A peer reads 32 messages a second, however short they are, and the engine asks for one certificate in each.

**The fix** is `transport/bundles.rs`. A node whose requests exceed its pace offers bundles, and uses them once the peer has answered in kind. A higher rate for that
channel would have been simpler. But a peer of an earlier release would then queue the requests, which is the bug that the pace was made for.

**The cost.** A new message, which `441817a2` drops as one for a later epoch. A request in a bundle waits up to 62 ms, and so does its reply. All peers' bundles together may bring 4,000 more
messages a second. Liars that use those up put the fetch back to about its old pace. Each certificate is still verified alone, and no halt of a month was run.

**The tests** are in that file. They count the requests that fit the pace, with a peer that knows bundles and with one that does not.
`a_validator_that_is_long_in_fetching_the_views_that_it_missed_wakes_the_others_again` relied on the slow fetch to outlast the first wake, and now waits that out.
