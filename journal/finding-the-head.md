# Finding the head, and knowing that it is current

**Problem.** A certificate proves that a block is final, not that it is the newest. A node with an empty or an old
disk must not answer from the past, must start within a second on a live chain, and must still serve on a halted one.

## Finding it

One request to each of about 16 peers leaves with the handshake. Its reply holds the handovers that the asker lacks
and the newest certified header, so the head is verified two round trips after the start. A header that many peers
send is checked once. A blank node verified 1,000 changes of a 300-validator set and reached the head in 1.8 s and
767 KB (loopback, busy shared machine, one run).

The block takes one more round trip, to the first peer that answered. Asking everyone for it would be 7 MB. Asking one
random peer in the first request would save that round trip, but a cold 430 KB takes several more in slow start
([state-sockets.md](state-sockets.md)), so it is better to spend one on learning who is nearest. This was reasoned, not raced.

A forged head costs one pairing and gets its sender dropped. An old head is valid, and cannot be told from a halted
chain's, so it waits 300 ms for a better offer, and is never evidence of being current.

On real processes, with three stale validators, two forging ones and one honest one, on emulated links, three
blank nodes gave their first answers after 0.55 s, and no answer was stale (one run, 50,000 accounts).

## Knowing that it is current

This is the first design. Its use of timestamps could fork the chain, and [polls alone have replaced it](current-without-a-clock.md).

| Evidence | Fails when |
|---|---|
| The highest head among a few peers | they are cut off together with us, or all lie |
| A recent timestamp in a final block | the chain is halted or at genesis, or our clock is wrong |
| A quorum of validators signs a nonce | the chain is halted for lack of that very quorum |
| Most of 16 sampled validators sign | a cut-off third passes about one poll in twenty |
| f + 1 validators sign | it is needed every second by 1,000 nodes: 100 calls each |

None is enough, so we use the second while it holds, which costs nothing, and the last when a block is overdue. f + 1
is the smallest group that holds an honest validator, and the smallest without which the others cannot go on. So no
honest minority can assure itself while the chain moves without it.

Three details came from thinking through a wiped disk:

- A node does not count itself until it has been current. Otherwise f liars and its own ignorance make f + 1.
- Evidence names a height and counts only once the tip is there, so an old disk one block short of a halted head waits
  for that block. The height must be proved by a certificate, so a liar cannot hold a node back with a large one.
- A node that is not current waits up to 800 ms for everybody that it asked. Liars and other wiped nodes answer at
  once, and the one honest reply may be the last.

What remains is in `docs/network.md`: with no up-to-date honest peer in reach, a node can be wrong about *freshness*,
never about a balance at a height. And each poll of a halted 300-validator chain costs a node about 110 calls,
which is why large sets hesitate ([herds.md](herds.md)).

## Retired keys

Old blocks are accepted only by hash, from the head down, although each has a certificate that would allow fetching them
in any order. Keys that left the set long ago could sign anything for their own epochs. For the same reason a
contradiction is fatal only next to blocks that we hold: otherwise leaked keys could stop every node from afar.
