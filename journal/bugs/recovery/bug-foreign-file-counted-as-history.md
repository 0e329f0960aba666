# A file of another chain counted as the history

**A wrong file of blocks made a node call itself durable, and deny final transfers.** A record that differs from its filed header is now damage like any other.

**How it showed.** An independent tester (a model) put an old file of another chain in a node's archive (L3). `db verify` said `sound`, and the node refused those blocks but never fetched them. Transfers in them got 404, with `searched` from 1 to the tip.

**Cause.** A block counted as held on its checksum alone. Only a client's read compared it with its header, and then just refused. The index did not compare, and a write would have kept the false record in place of the true one.

**Fix.** Each read and each check compares the record with the files of headers, so the scrub and `db verify` do too. A write replaces another block. The index takes only heights whose headers are linked.

Our first plan was to compare with proven headers only. But the scrub can confirm a block before the walk has proven its height, and `db verify` proves nothing. If the filed header is the false one, the walk replaces it. If both are, the node stops as before.
Having the index wait for proof, and not only for the link, broke the search for old transfers after a missed change of the set, as an existing test showed.

**Cost.** One more small read for each block that is checked or sent to a peer, which was not timed. An index that an earlier build made from such a file must be deleted.

**Test.** `a_file_of_another_chains_blocks_is_damage_and_is_neither_served_nor_searched`.
