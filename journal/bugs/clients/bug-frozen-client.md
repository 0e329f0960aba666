# One reply froze the TypeScript client

**A false path of 1.5 MB held the client's thread for 9 to 12 s.** A path may now have at most the 513 nodes that one key's
path can have, and is refused by its shape before anything is hashed.

**How it showed.** The audit of `59d6e77` gave the verifier a path with millions of nodes, on a busy machine. It took that
time and 530 MB before it found that the root was wrong. In a server or a page, nothing else runs meanwhile.

**The cause.** The client allowed 2^22 nodes, which suits a fragment between nodes. An answer holds the path to one key:
a branch and its other child on each of 256 levels, and the end.

**The fix.** The bound is 513. We read the client's other decoders for lists that a node can grow. A proof's headers and a
header's changes were bounded. A block's transfers in JSON were bounded only by the 32 MB of a reply, and are now refused
above 40,000 before they are read.

**The cost.** None. The longest honest path is still accepted.

**The tests.** Two in `clients/typescript/test/forgeries.test.ts`. One takes a true path of 513 nodes and refuses a longer
one for its shape. The other refuses a block of 40,001 transfers. Neither measures time.
