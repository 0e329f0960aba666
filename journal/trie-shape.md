# The trie's shape

**Problem.** A joiner downloads a witness for every block, so the witness's size sets the vote's delay, and it
downloads every account once, so the bytes an account set the time to complete. Both follow from the shape, and
the shape cannot change once a chain runs.

## Binary, with empty nodes

Simulated before any code, in MB a block, for a receiver that holds nothing:

| | 20 million accounts, 6,000 keys | 1.5 billion, 30,000 keys |
|---|---|---|
| Whole 16-way pages | 7.2 | 53 |
| Least proof, 16-way hashing | 6.5 | 45 |
| Least proof, binary hashing | 2.2 | 15 |

So hashing is binary, and pages are only a way to pack nodes on disk. The real encoding gives **2.39 MB** for 6,000
*distinct* keys among 20 million (158,000 nodes); skewed picks repeat, and give less. It is 1.87 MB for a receiver
that holds the top 16 levels and 1.11 MB with the top 20. Nearly all of it is sibling hashes, so no encoding of the
same trie can be much smaller.

Path compression was considered and not built. It would save a third of the branch hashes (random keys make 1.44
branches a leaf without it), but no witness bytes, since an empty sibling costs two bits. In return a branch must
commit to its prefix, a stub no longer sits at a depth that the asker can name, and proving absence gains a third
case. Its other merit is against ground keys, and there the plain trie is cheap enough: two keys that differ only in
their last bit, which nobody can find behind SHA-256, cost 129 bytes of shape and 256 hashes, and recursion is
bounded by the key's length.

There are no deletes, because the ledger has none. That removes the one case in which an update needs a node off
its own paths, which several Ethereum clients got wrong.

## Values of varying length

A value is 0 to 32 bytes, not two fixed `u64`s. The trie then knows nothing of accounts, and the ledger can write
small numbers short. A leaf also leaves out the whole bytes of its key that its position gives. A chunk of the fill
measures **36.8 bytes an account** (20 million accounts, 6-byte values) against the 48 first planned, which is a
quarter off a download that the link limits.

## One type for all partial state

A fragment is two flat arrays: nodes in post-order, each with the counts of its subtree's nodes, leaves and stubs,
and leaves in key order. Any subtree is one slice of each. So copying one is two `memcpy`s, "is anything missing
below here" and "which leaves are below here" take no walk, and a witness is two allocations and not 158,000. A tree
of reference-counted nodes would share structure between versions, but versions are the store's job, and it shares
whole pages.

There is no separate unverified type. Unverified data stays bytes, and the one function that decodes them takes the
trusted hash. Branch hashes are never sent or stored, so there is nothing in the bytes to believe.

`merge` takes pieces from *any* version and keeps what matches by position and hash. That one rule is why a reply
that arrives a few blocks late is still good, and why one witness serves a whole gap of blocks.

## Wrong guesses about hashing

Timed on one core of a shared, busy machine with SHA extensions and AVX-512, so differences under 20% mean little.

*Sixteen hashes at a time.* Alone, a vector kernel hashes a branch in 42 ns against 107. We expected to halve the
cost of a witness, and built it: new nodes were put off, sorted into waves of independent equal-length inputs, and
hashed side by side (`c0fb6af`). Medians of 60, in three alternating runs each, 2 million accounts:

| ms | One at a time | In waves |
|---|---|---|
| Verify and update a witness of 6,000 keys | 20.7, 24.9, 28.8 | 22.2, 25.4, 28.4 |
| Verify a chunk of 31,000 leaves | 10.0, 9.7, 9.8 | 7.8, 8.3, 8.9 |
| Verify 6,000 pages | 31.0, 30.7, 31.4 | 33.1, 26.6, 27.1 |

Pages were 5 to 40% *slower* until small fragments were exempted. The likely reason that so little is left: in
place, the processor already overlaps one hash with the decoding around it, and sorting and gathering eat the rest.
A gain of 15% on chunks alone does not pay for a second way to hash, so it was removed.

*Padding by hand* measured the same as the library's one-shot digest of a ready message (109 ns against 107). It
stays because the message has to be assembled anyway, and assembling it and then calling the digest took 134 to 149.
