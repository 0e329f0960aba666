# Near liars kept a fill from an honest peer for ever

Peers that hung up on each chunk, or repeated one true reply, were asked again and again while an honest, complete peer
was never tried. Both now count as failures, and after four failed chunks in a row the next peer is drawn at random.
Liars can still slow a fill: the worst trick that we tried took it from 2 s to 31 s.

**How it showed.** In the simulation of the audit of `59d6e77`, five near peers that held each request for 250 ms and
then failed it allowed no fill in 600 s. On real processes they allowed 1.1 MB of 19 in 120 s. One peer that answered a
large chunk with the same 9,000 leaves kept a repair of 1 s from ending in 30 s.

**The cause.** A call that failed was not held against the peer, a peer that was down was forgotten, and an untried peer
always came first. A reply with many leaves counted as a success, even if it left so many holes that the whole chunk was
asked for again.

**The fix** counts both as failures, and remembers the failures of a peer that is down. The draw does not depend on any
record, so it bounds tricks that we have not thought of.

**The cost.** An honest peer whose connection breaks rests before its next chunk. When all peers are busy, every fifth
attempt goes to one that may be far away.

**The tests** are in `crates/sync/tests/sim/stalls.rs`. A blank node among twelve near liars completes in 5 to 10
simulated seconds when they hang up, feign being busy or withhold one part, and in 31 s when they give one path of each
chunk. With no liar it takes 2 s. The tests of hanging up and of repeating fail without the fix.
