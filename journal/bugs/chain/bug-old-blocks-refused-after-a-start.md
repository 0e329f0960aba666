# A retired set's blocks were refused after each start

**They were a 503 until the walk through the headers reached them, which takes 5 to 7 minutes for a year.** A request now proves its block by reading at most three files of headers.

**How it showed.** It was [a known price of the design](../../chain/header-file.md#the-decisions-within-it). A review of the promises held it against P27.

**Cause.** Nothing that was proven was saved, since a mark of "believed up to here" would need rules for changes of the set, torn writes and copied files.

**Fix.** The node saves a fact that needs no such rule: that these digests, one for each file of headers, are ancestors of a certain recent block. It signs the list.
The list counts only once the new process has proven that block, and each header is still hashed before its block is served. The full walk goes on as before.

**Cost.** One more file, `waymarks-v1`, which grows by 1 MB a year and is written every 1,024 blocks once a set has retired. Earlier builds ignore it.
The first start of this build, a new key and a missed change of the set still need the walk. Peers are still served old blocks only once those are proven.

**Tests.** `a_retired_sets_block_that_was_proven_is_served_at_once_after_a_start` was the expected failure. `waymarks_prove_every_file_and_only_for_their_own_key_and_history` tries to mislead the node with another history's files.
