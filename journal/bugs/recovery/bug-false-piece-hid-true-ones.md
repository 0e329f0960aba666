# A false piece hid the true ones

**A folder in `backups` with a newer piece of another chain, or of an abandoned fork, kept a sound backup from bringing the state back.**
A piece now covers no key until it has the root of its header.

**How it showed.** Two independent testers (models) named two folders on one node, and removed every node's state (B12, S4). After 60 and 90 s the
node asked for "all keys at any height". With only the sound folder it recovered.

**Cause.** `Shelves::read` covered each key with the newest piece, and stopped. Its caller compared the roots afterwards, dropped that piece, and asked for
no other. The service `pieces` compared nothing, so its callers ruled the node out as a liar.

**Fix.** The roll and the service both use `Shelves::find`. It compares what it has read with the headers, remembers each refuted height and root, and reads again
without those. A piece whose header cannot be had is left out of that answer only.

Two other ways lost on reasoning. Checking a folder's chain id misses a fork. Comparing every piece before reading any would fetch the headers down to the oldest backup, which most rolls never need.

**Cost.** The service reads one header for each height in a reply, and leaves out a piece whose header takes over 2 s. Each false piece is read once. Neither was timed.

**Test.** `newer_pieces_of_another_chain_hide_no_true_ones_from_their_node_or_its_peers`.
