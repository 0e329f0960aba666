# The refill after a jump

*The digest is now sent only for the cells that differ, and the choice between replaying and jumping has changed: see [mending](mending.md).*

**Problem.** After five minutes away, up to a million of 20 million leaves have changed, spread evenly. The node must be complete again for a third of the bytes of a blank fill. Comparing hashes from the top does not
do that by itself: every chunk has changed, and so has 56% of all subtrees of 16 leaves.

| Option | Bytes at 20 million with 5% changed | |
|---|---|---|
| Fetch changed chunks whole | 738 MB | measured at a smaller size, below |
| Descend by hash to subtrees of 4 leaves | 160 MB of hashes and 160 MB of leaves, and several round trips | reasoned |
| Replay the skipped blocks | 130 MB, but off duty meanwhile, and it grows without bound | reasoned; the node does this for short gaps |
| A 4-byte fingerprint a leaf, answered by a bitmap and the new leaves | 80 MB up, 42 MB down | reasoned |
| **A digest of the old leaves, answered by the leaves not in it** | **46.9 MB up, 40.3 MB down: 12% of a blank fill** | simulated |

Nothing is ever deleted, so the new subtree is the old leaves with the changed ones laid over them, and no bitmap is needed. The digest is then only a set: each leaf is hashed into a range 32,768 times the number of leaves, and the sorted
gaps are sent, 2.3 bytes a leaf. The asker rebuilds the subtree and compares its hash, so a false hit costs a retry with a new salt and never a wrong leaf. After two it asks plainly. The hash is XXH3, since nothing rests on it.

Simulated, 2.4 million leaves with 5% changed, one run each:

| Range, as a multiple of the leaves | Up | Down | Chunks retried |
|---|---|---|---|
| No digest | 0 | 90.3 MB | |
| 4,096 | 5.1 MB | 5.6 MB | 33 |
| **32,768** | 5.6 MB | 4.8 MB | 1 |
| 131,072 | 12.3 MB | 4.8 MB | 2 |

The last row is the two-byte gap code breaking down, not the idea. A Golomb code would save about a tenth of the upload (reasoned), and is not worth its code.

At 20 million, 25 of 4,096 chunks were retried. After four times as many blocks it took 148.5 MB down and 48.0 MB up, with 122 retries. When more than three quarters of a chunk has changed, the server sends it whole.

In the lab, with 3 million accounts, 45 s cut off, and five of six peers lying: the first vote came 1.7 s after the heal, and the node was complete after 14 s for 4.9 MB received, 4% of its blank fill. That run still failed its limit on
time to duty, because the overloaded machine later made every node's votes late. On separate machines, five minutes cut off at 20 million accounts cost 36 MB received, 4.9% of a blank fill, and 47 s.

**A trap.** The old leaves that the store offers include those that the head has gained since the jump. Asked for under a root that is one block older, a chunk with a new account could never match. So a digest is sent for the subtree as it is at that moment.

**What it does not save** is CPU: both sides read and hash every leaf of every changed chunk, as for a blank fill. And a short jump costs the whole 47 MB of digests once most chunks have one change, which is why short gaps are replayed.
