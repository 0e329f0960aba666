# A route that grows longer slows the fill for minutes

**When a joiner's round trip rose from 20 to 250 ms under load, its fill fell to a twentieth, and was still there after 132 s.** This is open. A restart ends it.

**Who found it.** An independent tester (a model), on real processes of `c3895d9d` and `441817a2`, with 100 Mbit/s and 6,000 transfers a second. The joiner also missed 5 to 8 votes in the first 20 s, which nobody traced.

**The cause.** The added delay looks like a queue. A peer's best round trip rises only while the fill asks for next to nothing, and beside large blocks its least share of the link is more than that.

**What we tried.** We left that share out of the question. In a model of the window, it then opened again within a minute, and all simulated fills still passed.
But a queue that blocks and witnesses keep full gives the same probes. There too the window would open, to over six times its share, on a link that votes need.
That would trade a slow fill for late votes, so it was not kept. No real link was run with it. A cure must tell the two apart, as by whether a larger window brings more bytes in all.

**A shared peer.** The tester also lengthened the route from three joiners to their only complete peer. They took that for a crowd's queue on its link and kept resting it, so their fills fell to about a quarter.
We let a peer's best rise while it rests. That cured the model, and the simulated fills passed. But each joiner of a real crowd would then learn the others' queue as its route, and stop sparing the one link that all need. It was not kept.

**The tests** are `the_window_opens_again_on_a_longer_route_beside_large_blocks` and `a_longer_route_to_one_shared_peer_is_learned_within_a_minute`. Both are expected to fail.
