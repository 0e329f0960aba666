# The refill after a jump

- **Decision.** A node that has *jumped* to a newer root repairs its old state by sending a compact digest of its old
  leaves. The peer answers with only the leaves that are not in the digest.
- **Main figure.** With 5% of 20 million leaves changed, that takes 46.9 MB up and 40.3 MB down, which is 12% of a fresh
  download (simulated).
- **Status.** Extended by [mending](../recovery/mending.md), which sends the digest only for the cells that differ. The choice
  between replaying and jumping has changed too.

## The problem

After five minutes away, up to a million of 20 million leaves have changed, spread evenly. The node must become complete
again for at most a third of the bytes of a fresh download (a *blank fill*). Comparing hashes from the top does not
achieve that by itself. Every *chunk*, the unit of download, has changed, and so have 56% of all subtrees of 16 leaves.

| Option | Bytes at 20 million with 5% changed | Evidence |
|---|---|---|
| Fetch changed chunks whole | 738 MB | measured at a smaller size, below |
| Descend by hash to subtrees of 4 leaves | 160 MB of hashes and 160 MB of leaves, and several round trips | reasoned |
| Replay the skipped blocks | 130 MB, but off duty meanwhile, and it grows without bound | reasoned; the node does this for short gaps |
| A 4-byte fingerprint a leaf, answered by a bitmap and the new leaves | 80 MB up, 42 MB down | reasoned |
| **A digest of the old leaves, answered by the leaves not in it** | **46.9 MB up, 40.3 MB down: 12% of a blank fill** | simulated |

Nothing is ever deleted, so the new subtree is the old leaves with the changed ones laid over them, and no bitmap is
needed. The digest then only has to represent a set. Each leaf is hashed into a range that is 32,768 times the number of
leaves, and the gaps between the sorted hashes are sent, at 2.3 bytes a leaf. The node rebuilds the subtree and compares
its hash. So a false match costs a retry with a new salt, and can never give a wrong leaf. After two failures the node
asks for the whole chunk. The hash is XXH3, since safety does not depend on it.

Simulated, 2.4 million leaves with 5% changed, one run each:

| Range, as a multiple of the leaves | Up | Down | Chunks retried |
|---|---|---|---|
| No digest | 0 | 90.3 MB | |
| 4,096 | 5.1 MB | 5.6 MB | 33 |
| **32,768** | 5.6 MB | 4.8 MB | 1 |
| 131,072 | 12.3 MB | 4.8 MB | 2 |

The last row is worse only because such gaps no longer fit our two-byte code. A Golomb code would save about a tenth of
the upload (reasoned), which does not justify its complexity.

At 20 million leaves, 25 of 4,096 chunks were retried. After four times as many blocks, the repair took 148.5 MB down
and 48.0 MB up, with 122 retries. When more than three quarters of a chunk has changed, the server sends it whole.

In the lab, a node with 3 million accounts was cut off for 45 s, and five of its six peers lied. Its first vote came
1.7 s after the partition ended. It was complete after 14 s, for 4.9 MB received, which is 4% of its blank fill. That
run still failed its limit on time to duty, because the overloaded machine later made every node's votes late. On
separate machines, five minutes cut off at 20 million accounts cost 47 s and 36 MB received, which is 4.9% of a blank
fill.

**A trap.** The old leaves that the store offers include those that it has gained since the jump. If a chunk with a new
account were requested under a root that is one block older, it could never match. So a digest is sent for the subtree
as it is at that moment.

**It does not save CPU time.** Both sides read and hash every leaf of every changed chunk, as for a blank fill. And once
most chunks have a change, even a short jump costs the whole 47 MB of digests. That is why short gaps were replayed.
