# Making the first accounts

- **Decision.** A test network's accounts follow from a seed, and only those that spend get a key. They are sorted by
  dealing them into 256 files, and the store is built once for each machine.
- **Main figure.** A full node with 20 million accounts is made in 21.0 s and 188 MB of memory on one core. The limit
  was 3 minutes.
- **Status.** Current.

**The problem.** Each of up to 1,000 one-core machines must make a node's folder with 20 million accounts, in at most 3
minutes and in bounded memory. All must get the same root. A load generator and a checker must know every account
without a list.

**Keys only where they are needed.** Making an Ed25519 key costs far more than a hash. So only the accounts that may
spend get one, which by default is a twentieth. The addresses of the others are hashes. Both follow from the seed and
the account's index alone.

**Sorting.** The trie is built from leaves in key order. Holding all of them in memory takes 800 MB at this size, and
60 GB at 1.5 billion accounts. The usual answer is to sort batches and merge them, which we did not build. Keys are
hashes, so dealing them into 256 temporary files by their first byte gives equal shares. Each file is sorted alone, with
no merge, in a 256th of the memory.

**One store.** It is built once, and copied to the other nodes' folders. A machine whose node starts empty only computes
the root.

One run each of `kestrel testnet DIR --validators 4 --only I`, pinned to one core of a shared, busy machine:

| 20 million accounts | Time | Peak memory |
|---|---|---|
| `--accounts`, a full node (761 MB on disk) | 21.0 s | 188 MB |
| `--accounts`, a blank node | 16.0 s | 38 MB |
| `--accounts-file`, a full node | 19.8 s | 190 MB |

That is far inside the limit, so nothing more was tried.
