# A checkpoint was believed without a checksum

**If a node's own checkpoint was damaged in both of its files, the one without a checksum was believed.** A flipped digit could so lengthen the trusting period, or change the set.
The node now keeps two files with checksums, and reads no other.

**How it showed.** [The fix for small files](../operating/bug-damaged-small-files.md) had named it as a cost.

**Cause.** `checkpoint.json` served both operators and the node's second copy.

**Fix.** `checkpoint-copy2` is the second copy. A checksum inside the JSON was rejected, since clients read that form.

**Cost.** Two more syncs a minute in each of two folders. Until its first renewal, an upgraded home has one readable file in each.

**Test.** The end of `no_damaged_byte_changes_or_loses_a_nodes_own_checkpoint` fails without the fix.
