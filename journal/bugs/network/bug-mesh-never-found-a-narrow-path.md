# The mesh never found a path that drops large packets

**The mesh now reports its stalled connections too, from either end.**

**How it showed.** An independent tester (a model) blocked UDP and dropped packets of over 1,400 bytes to two validators of four, while clients
sent to a follower (H7). The chain made 1 to 3 blocks a minute, with no warning.

**Cause.** Only the state port's caller reported silence, and between complete validators that port carries only short messages.

**Fix.** A mesh connection that ends reports if it was silent after few bytes. By reasoning, that is not enough for a fault in one direction.
Only the dialler can ask for small segments, and it may be the end that still hears its peer. So a connection also reports if the kernel
says that one of its packets has timed out twice.

**Cost.** A link that stalls twice in 12 s for another reason gets small segments for an hour, and a needless warning.

**Test.** `a_sender_sees_that_tcp_has_stalled_though_its_peer_is_not_silent` covers the evidence. The mesh's report needs a packet filter
between machines, and was checked only by the tester's case.
