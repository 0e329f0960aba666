# Mending from rotten peers fetched too much

Changes that rebuild a subtree with the wrong hash are kept as a guess, and a chunk that is too large to repair is divided.

## The problem

One run of `last-holder-rots`, among 86 scenarios side by side, broke `keeps-state`. Its record was lost, so the cause is
inferred. The checker excuses every node whose bytes were flipped, which after the flips leaves node 0. Either its `fill`
fell, or it fetched over 1.4 MB to mend about 7,000 changed accounts, which take 0.3 MB.

The failure did not come again in 16 short runs, eight at once on 11 busy cores. But the bytes ranged from 0.2 to 1.0 MB,
so a tail beyond 1.4 is to be expected. A line of log for each request showed where they went.

1. **Changes were thrown away.** A peer that lacks one changed cell of a chunk sends 8 KB of changes that rebuild the
   wrong hash. The asker dropped them, and fetched each change again as a path: 60 KB and more for that chunk. Paths were
   35 to 66% of all bytes in eight logged runs.
2. **A chunk grew too large to repair.** The plan makes chunks up to 16 times larger when repairs touch few leaves, and
   it counted only the leaves that came by paths. The old leaves of such a chunk did not fit a digest, so it was
   fetched plainly: 600 KB in one reply. The new simulated test found this, after the first fix.
3. **A peer that was a block behind** refused the paths, and was asked for the whole chunk. Read from the code.
4. **A peer that had lost a frame** would not compare until it had hashed all its cells, and so was asked for whole chunks.
   Read from the code. The rule guarded nothing, since wrong changes count as a mismatch and not as a lie.

## The options

| Option | Outcome |
|---|---|
| Raise the checker's bound | No: the bytes were waste, and grow with the state |
| The server sends the hashes of its holes with the changes | Not built. It changes the wire, and a sparse peer would repeat hundreds of hashes each time |
| Keep the rebuilt subtree, and offer it to the store after each round of paths | Chosen. `Store::import` already takes a node only where the head names its hash |

With the guess, paths go only towards the cells that the peer lacks. Its leaves count for the plan, and a chunk that is
still too large is divided in four. Refused paths count as a mismatch, so the whole chunk comes only after two. The rule
in point 4 is deleted.

## Figures

| Build | Node 0's bytes in `last-holder-rots`, MB | `rotten::changes_that_lack…`, 8,000 changes |
|---|---|--:|
| Before | 0.2, 0.3, 0.3, 0.4, 0.4, 0.5, 0.5, 0.5, 0.6, 0.6, 0.6, 0.7, 0.7, 0.7, 0.7, 1.0 | not run |
| With all but the fix for point 2 | six of 0.2, then 0.3 and 0.9. The last had one step of 600 KB | 959 KB |
| With all | 0.2, 0.2 and 0.3. The figure of a fourth run, which passed, was not noted | 390 KB |

The simulated test allows 440 KB. The changed leaves alone take about 310.

Beside those last runs, at a load average of 264 on 32 cores, `rotten-logs` and `two-rotten-backups` passed. `rotten-runs` and
`power-cut-and-rot` did not become complete in their 40 s, and were still gaining. No earlier build was run at that load.

## Wrong guesses

- We first suspected seals, rolls and a deleted last copy. Damage to nodes 1 to 3 cannot give this verdict at all.
- We added a rule for a peer that says `complete` and has yet to act on its damage, and took it out again. Such a store
  stops saying so with the very read that meets the damage.
