# A file of another fork overruled the headers

**A node whose newest file of blocks came from an abandoned fork served those blocks until a peer exposed them.** It now stops over that violation as it opens.

**How it showed.** An independent tester (a model) got four wrong replies, once. The test below repeats it.

**Cause.** Blocks [are compared with the files of headers](../recovery/bug-foreign-file-counted-as-history.md), but the tip was not. Its certificate was true, so the start rewrote the headers to match it.

**Fix.** The start first compares its newest header with its block at that height. Two blocks of one set there are a safety violation. Treating the file as damage was rejected, since nothing on the disk says which of the two is the true one.

**Cost.** A file of headers from such a fork now stops the node too. A node whose blocks and headers are all of the abandoned fork has nothing to compare, and [must leave that history](../../../docs/disasters.md#after-a-safety-violation).

**Test.** `a_file_of_blocks_from_another_fork_stops_the_node_before_it_serves_one` fails without the fix.
