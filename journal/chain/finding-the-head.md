# Finding the head, and knowing that it is current

- **Decision.** A starting node asks about 16 peers at once for the *head*, their newest certified block header, and for
  the changes of the validator set that lead to it from genesis.
- **Main figure.** The head is verified two round trips after the start. With 1,000 changes of a set of 300 validators
  to check, a new node reached it in 1.8 s.
- **Status.** Finding the head is current. The second half, on knowing that the head is the newest, could fork the chain
  and [was replaced](current-without-a-clock.md).

## The problem

A certificate proves that a block is final, but not that it is the newest. A node with an empty or an old disk must not
answer from the past. It must start within a second on a live chain, and must still serve on a halted one.

## Finding it

The request to each peer leaves together with the handshake. Its reply holds the newest certified header, and the
*handovers* that the node lacks: the certified headers that change the validator set. A header that many peers send is
checked once. A node with an empty disk verified 1,000 changes of a 300-validator set and reached the head in 1.8 s and
767 KB (one run on loopback, on a busy shared machine).

The block itself takes one more round trip, to the first peer that answered. Asking every peer for it would take 7 MB.
Asking one random peer in the first request would save that round trip. But 430 KB on a new connection take [several
more round trips](../network/state-sockets.md) in TCP slow start, so it is better to spend one on learning which peer is nearest.
We reasoned this, and did not compare the two.

A forged head costs one pairing check, and its sender is dropped. An old head is valid, and looks the same as a halted
chain's. So the node waits 300 ms for a better offer, and never takes an old head as evidence that it is up to date.

We ran real processes on emulated links, with three out-of-date validators, two that forged heads, and one honest one.
Three new nodes gave their first answers after 0.55 s, and no answer was stale (one run, 50,000 accounts).

## Knowing that it is current

This is the first design. Its use of timestamps could fork the chain, and [polls alone have replaced
it](current-without-a-clock.md).

| Evidence | Fails when |
|---|---|
| The highest head among a few peers | they are cut off together with us, or all lie |
| A recent timestamp in a final block | the chain is halted or at genesis, or our clock is wrong |
| A quorum of validators signs a nonce | the chain is halted for lack of that very quorum |
| Most of 16 sampled validators sign | a cut-off third passes about one poll in twenty |
| f + 1 validators sign | it is needed every second by 1,000 nodes: 100 calls each |

No one of these is enough. So we used the second while it held, which costs nothing, and the last when a block was
overdue. f + 1, just over a third, is the smallest group that includes an honest validator, and the smallest without
which the others cannot go on. So no honest minority can convince itself that it is up to date while the chain moves
without it.

Thinking through the case of a wiped disk added three details:

- A node did not count itself until it had once been up to date. Otherwise f liars and its own ignorance would make
  f + 1.
- Evidence names a height, and counts only once the node has that block. So an old disk that is one block short of a
  halted chain's head waits for that block. A certificate must prove the height, so a liar cannot stall a node by naming
  a large one.
- A node that is not up to date waits up to 800 ms for everyone that it asked. Liars and other wiped nodes answer at
  once, and the one honest reply may be the last.

`docs/network.md` describes what remains. With no up-to-date honest peer in reach, a node can be wrong about which block
is the *newest*, but never about a balance at a given height. And on a halted chain of 300 validators, each poll cost a
node about 110 calls, which is why large sets [delayed their polls](../joining/herds.md).

## Retired keys

Old blocks are accepted only by their hash, from the head downwards. Each has a certificate, which would allow fetching
them in any order. But keys that left the set long ago could sign anything for their own epochs. For the same reason, a
conflicting certificate stops the node only if it is next to blocks that the node holds. Otherwise leaked keys could
stop every node remotely.
