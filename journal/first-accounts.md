# Making the first accounts

**Problem.** Each of up to 1,000 one-core machines must make a home with 20 million accounts in at most 3 minutes and in
bounded memory, and all must get the same root. A load generator and a checker must know every account without a list.

**Keys only where they are needed.** Making an Ed25519 key costs far more than a hash, so only the accounts that may spend,
by default a twentieth, get one. The others' addresses are hashes. Both follow from the seed and the index alone.

**Sorting.** The trie is built from leaves in key order. Holding them all takes 800 MB now and 60 GB at 1.5 billion accounts.
Sorted runs and a merge are the usual answer (not built). But keys are hashes, so dealing them into 256 temporary files by
their first byte gives equal shares, each sorted alone, with no merge. Memory is a 256th of the input.

**One store.** It is built once and copied to the other homes. A machine whose node is blank only computes the root.

One run each of `kestrel testnet DIR --validators 4 --only I`, pinned to one core of a shared, busy machine:

| 20 million accounts | Time | Peak memory |
|---|---|---|
| `--accounts`, a full node (761 MB on disk) | 21.0 s | 188 MB |
| `--accounts`, a blank node | 16.0 s | 38 MB |
| `--accounts-file`, a full node | 19.8 s | 190 MB |

That is far inside the limit, so nothing more was tried.
