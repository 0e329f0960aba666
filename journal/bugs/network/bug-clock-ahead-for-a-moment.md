# A clock that was ahead for a moment cut two validators apart

> **Replaced.** See [vote-log](../../consensus/vote-log.md).

- **Decision.** Every reading of the wall clock that the engine or the mesh takes is compared with the one before, and
  consensus starts again if the clock has gone back. It used to look only every 200 ms.
- **Main figure.** A clock that was 48.6 s ahead for about 40 ms kept one link down for over 30 s.
- **Status.** Fixed.

**How it showed.** The drawn run `random-40` of the seed `9b224616` broke `true-margin`: one validator of 22 was counted
as missing although it voted. We ran it again on the build of `59d6e77`, with the mesh's own log switched on, and it broke
that promise in 20 statuses. Node 2 refused every call from node 13, from that node's start until the next fault.

**Cause.** The run sets node 2's clock ahead, and heals it almost at once. Node 13 is down then, and is being dialed. The
mesh's transport notes on the wall clock when it may next connect to a peer, and refuses the peer until then. Consensus
starts again when the clock is set back, for just this reason, but both steps fell between two looks at the clock. So the
margin was a true report of a link that was down. By our reading, the same moment can also hold up a view's timeout or a
channel's rate limit, for as long as the clock was ahead.

**Fix.** The engine and the mesh now read the clock through one type, which sees any step back between two readings.

The audit of `59d6e77` had suspected something else, which is true as well: a new link counted as not signing until its
first keepalive, 2 s or more later. That did not show in our run. A validator that is signing now says so on a new link at
once, and a peer counts as signing for up to 2 s while its link is being replaced.

**The run again.** With the fix, the step of 48.6 s was noticed and consensus started again, and the first 320 s had no false
margin. But the run failed: other tests were then started on its four cores, blocks came up to 14 s apart, and it broke
`duty` and `true-margin` many times. It has not been repeated on a quiet machine.

**Cost.** A reading of the clock takes a lock. A validator that has crashed counts in the margin for up to 2 s more, unless
its place in a certificate kept it there anyway. No format or message changes.

**Tests.** `a_clock_that_was_ahead_for_one_reading_by_the_engine_has_been_set_back` in `crates/consensus/src/files.rs`, and
`a_peer_goes_on_signing_while_its_connection_is_replaced_but_not_for_longer` and
`a_busy_peer_is_told_once_this_node_signs_and_then_of_every_change` in `crates/consensus/src/transport/keepalive.rs`.

**Who found it.** The checker, in the drawn runs of `2335ff0`. A developer found the cause later.
