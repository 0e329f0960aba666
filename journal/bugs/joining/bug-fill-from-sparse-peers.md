# With no complete peer, a fill fetched the same parts again and again

- **Decision.** An incomplete peer that has failed at a chunk is asked only for the holes that the asker has.
- **Main figure.** In a simulation, a node beside four peers that each held the same tenth of a state of 2 MB fetched
  14.4 MB in ten minutes. It now stays within the checker's bound of 3 MB.
- **Status.** The repeats are fixed. The hashes that prove scattered accounts still come on top of the state, which is a
  [limit of the design](../../../docs/known-issues.md#limits-of-the-design): in one such case the fill takes 3% more than their proofs and the rest.

**How it showed.** Scenarios in which no complete node was current for a while broke the bound of `keeps-state` now and
then: the first form of [`stranded-vote`](../consensus/bug-stranded-vote.md) with 9.9 MB where 9.4 were enough, and
`only-complete-follower-jumps` with 2.9 MB against 2.1. A usual run of the latter takes 0.3 MB.

**Causes.** All four are in the code of `59d6e77`.

1. A peer that holds scattered accounts of a chunk sends their paths. If that left more than 64 holes, the whole chunk
   was asked for again 2 s later, and the same reply came.
2. If the changes from an incomplete peer did not rebuild a subtree, that peer was asked for all its leaves, up to
   600 KB of which the asker had nearly all. A simulated repair of a thousand changes so took 4.1 MB, and now takes
   about 0.5.
3. The sweep's last scan ran on past the place where the sweep had begun. If those chunks then waited too long, the sweep
   went back to them, and dropped the chunks before them. While no chunk could be completed, a part of the key space
   could so be left out for good, although a peer held it. We found this while testing the fix of the first two.
4. With no complete peer, the size of the state is guessed from the store's bytes, and a store that is still opening
   counts none. Its chunks were then too large to repair, and came whole. A starved run of
   `only-complete-follower-jumps` showed the top of so small a plan and two steps of 600 KB, so we infer that this broke
   that scenario. A simulated repair so took 4.7 MB, and now takes 1.3.

**Fix.** In the first two cases the asker lists its own holes in the chunk, and asks for one path into each, in rounds
(`sync/src/driver/chunk/holes.rs`). All that comes is new. The first round is a random sample of 128 holes, so a peer
with nothing new costs little, and every hole has its turn. A peer that does not have the asker's root is asked as
before. Which peer is asked has not changed, and nothing is remembered of what a peer says it lacks, so a liar cannot
turn the fill away from another peer. The sweep no longer goes back to chunks beyond its own end, and no size is
guessed until the store has opened.

**Cost.** No format changes. The asker reads the chunk's incomplete cells for each round. A peer with nothing new still
costs about 1.2 KB of request and 0.15 KB of reply every 2 s. One rare account among thousands of holes takes several
tries to find. Four peers with a quarter each completed a node in 7 s, as before, with 6.8 MB instead of 11.8.

With real nodes and no complete one for 30 s, each of two joiners fetched 2.0 MB in that time, against 10 to 11 before.
That run, on overloaded cores, then timed out: the only complete validator jumped, and had repaired 95% after 70 s.

**A second fix.** A node that first took a third of a state of 2 MB from a sparse peer still fetched 4.9 MB in all, and
`short-history` once broke the bound. It now fetches just under 3 MB. There were three causes.

- A chunk was asked for plainly, whatever the store had of it. It is now asked for as for a repair, with a digest of
  what is held, if that is a quarter or if the peer says that it lacks some. With less, a complete peer would send all
  leaves anyway, since one false hit of the digest costs the whole chunk. That saved 0.8 MB.
- Path by path, 2.7 MB came for what takes 1.5 MB in one reply, since most stubs are opened in the next round. If the store has
  under an eighth of a chunk, and the peer has something for half of the first holes, it is now asked for the whole.
- It took scattered accounts at once, although a complete peer was only seconds away. With only the first two fixed,
  `peers-dropped` still broke the bound in one run of seven, with 21.9 MB against 21.0. A chunk of which the store has
  under an eighth now takes them only once no peer has supplied a whole chunk for 30 s. Until then, an incomplete peer is
  asked for four paths, and for the chunk only if it has three of them in full.

For such a chunk both sides now read and hash its leaves once more, and the asker sends 2.3 bytes for each that it holds.
If the state exists only as scattered accounts, or on peers that lack the joiner's root and a part of each chunk, a join
takes 30 s longer.

**What is open, and why it cannot be closed.** An account can be verified only with the hash of every subtree beside its
path that the store lacks. In that simulation those take about 18 bytes for each account of the whole state, and none of
them saves a byte when the rest comes. The checker allows the state and one megabyte, so a large enough state breaks its
bound. To stay within it, a node would have to keep unverified accounts, or leave scattered ones with peers that may have
the last copy. Both are worse.

We later measured how far the fill is from that floor. Each row is one simulation.

| Peers | The state | Proofs of the scattered accounts, and any other accounts fetched | Received |
|---|--:|--:|--:|
| One with a third, and after 100 s a complete one | 3.78 MB | 3.04 + 2.52 MB | 3.10 + 2.62 MB |
| Four with the same tenth, for ten minutes | 1.9 MB | 0.76 MB | 1.09 MB |
| Four with a different quarter each | 1.9 MB | not calculated | 3.63 MB |

Only the last case could come down to the state's size, by pooling the peers' unverified leaves until a chunk has its hash. We did not
build that: one liar among them would spoil every attempt, and nobody could tell which.

If no peer has the whole top of the trie, that top is still asked for several times: we saw five replies of 131 KB.

Once a peer has answered a chunk's first round, that chunk counts as waiting to be stored. So a liar that is slow in the
later rounds can hold many chunks for a few seconds, and is then left alone as after any failure. This is from reading.

**Tests.** They are in `crates/sync/tests/sim/sparse.rs`. Each cause has one that we saw fail without its fix, two show
that incomplete peers are still enough to complete, and one holds the first row above to its floor.
