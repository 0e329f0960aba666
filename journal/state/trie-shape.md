# The trie's shape

- **Decision.** The state is a binary Merkle trie with no path compression and no deletes. One type, `Fragment`,
  represents every partial copy of it.
- **Main figure.** The proof of a block's 6,000 keys among 20 million accounts takes 2.2 MB with binary hashing, and
  6.5 MB with 16-way hashing (simulated). Downloading the whole state takes 36.8 bytes an account.
- **Status.** Current. Hashing sixteen nodes at a time, which this entry rejects, [was adopted later](store-cpu.md).

## The problem

A joining node downloads a *witness* for every block: the part of the trie that it needs to execute that block. The
witness's size sets how late its vote is. It also downloads every account once, so the bytes for each account set how
long it takes to hold the whole state. Both follow from the trie's shape, which cannot change once a chain is running.

## Binary, with empty nodes

We simulated three shapes before writing any code. The figures are the size of one block's witness in MB, for a receiver
that holds nothing.

| What is sent | 20 million accounts, 6,000 keys | 1.5 billion accounts, 30,000 keys |
|---|---|---|
| Whole pages of a 16-way trie | 7.2 | 53 |
| The smallest proof, with 16-way hashing | 6.5 | 45 |
| The smallest proof, with binary hashing | 2.2 | 15 |

So hashing is binary, and pages are only a way to pack nodes on disk. The real encoding takes **2.39 MB** (158,000
nodes) for 6,000 *distinct* keys among 20 million. Skewed traffic repeats keys, and so takes less. The same witness
takes 1.87 MB for a receiver that holds the top 16 levels of the trie, and 1.11 MB for one that holds the top 20. Nearly
all of those bytes are hashes of siblings, so no encoding of the same trie can be much smaller.

We considered path compression, and did not build it. It would save a third of the branch hashes, since random keys make
1.44 branches for each leaf without it. But it would save no bytes in a witness, where an empty sibling costs two bits.
It also has three costs. A branch must commit to its prefix, a missing subtree no longer sits at a depth that a request
can name, and a proof of absence gains a third case.

Its other merit is against *ground* keys, which an attacker has searched for so that they share a long prefix. The plain
trie is cheap enough there. Two keys that differ only in their last bit, which nobody can find behind SHA-256, would
cost 129 bytes of structure and 256 hashes. Recursion is bounded by the length of a key.

The trie has no deletes, because the ledger never removes an account. That avoids the one case in which an update needs
a node that is not on its own paths, which several Ethereum clients got wrong.

## Values of varying length

A value is 0 to 32 bytes long, and is not two fixed `u64`s. The trie then knows nothing of accounts, and the ledger can
write small numbers in few bytes. A leaf also leaves out those whole bytes of its key that follow from its position.
With 20 million accounts and values of 6 bytes, downloading the state takes **36.8 bytes an account**, where we had
planned for 48. That takes a quarter off a download whose speed is limited by the link.

## One type for all partial state

A *fragment* is a piece of the trie in which some subtrees are *stubs*: only their hashes are known. It consists of two
flat arrays. One has the nodes in post-order, each with the number of nodes, leaves and stubs in its subtree. The other
has the leaves in key order.

Any subtree is one slice of each array, so copying it takes two `memcpy`s. The questions "is anything missing below
here" and "which leaves are below here" need no walk. A witness takes two allocations and not 158,000. A tree of
reference-counted nodes would share structure between versions, but versions are the store's job, and the store shares
whole pages.

There is no separate type for unverified data. Such data stays as bytes, and the only function that decodes them takes
the trusted hash as an argument. The hashes of branches are never sent or stored, so the bytes contain no claim that a
node could believe by mistake.

`merge` takes pieces from *any* version of the state, and keeps those that match by position and hash. Because of that
one rule, a reply that arrives a few blocks late is still useful, and one witness can serve a whole gap of blocks.

## Wrong guesses about hashing

These were timed on one core of a shared, busy machine with SHA extensions and AVX-512, so differences under 20% mean
little.

*Sixteen hashes at a time.* In isolation, a vector kernel hashes a branch in 42 ns, against 107 ns one at a time. We
expected that to halve the cost of a witness, and built it (`c0fb6af`). New nodes were sorted into *waves*, which are
groups of independent inputs of equal length, and each wave was hashed in parallel. The table has three alternating runs
of each design at 2 million accounts. Each figure is a median of 60 timings, in ms.

| Task | One at a time | In waves |
|---|---|---|
| Verify and update a witness of 6,000 keys | 20.7, 24.9, 28.8 | 22.2, 25.4, 28.4 |
| Verify a downloaded subtree of 31,000 leaves | 10.0, 9.7, 9.8 | 7.8, 8.3, 8.9 |
| Verify 6,000 pages | 31.0, 30.7, 31.4 | 33.1, 26.6, 27.1 |

Pages were 5 to 40% *slower* until we exempted small fragments. The gain is probably so small because the processor
already overlaps each hash with the decoding around it, and sorting and gathering the inputs use up the rest. A gain of
15% on downloaded subtrees alone did not justify a second way to hash, so we removed it.

*Padding the hash's input by hand* took 109 ns, the same as the library's digest of a ready message (107 ns). We kept it
because the message has to be assembled anyway. Assembling it and then calling the library took 134 to 149 ns.
