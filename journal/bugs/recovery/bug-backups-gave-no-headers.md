# A folder in `backups` gave no headers

**Once every node had lost the headers of some heights, a sound backup gave neither their blocks nor its state.** The walk down the hashes now also looks in the folders.

**How it showed.** An independent tester (a model) took the state, and blocks and headers 1 to 10, from all validators, and named a whole backup on each (B1). Nothing came back in 90 s. With the headers left, all was back in 6 s.

**Cause.** A folder's block or piece counts only under a proven header, and the walk looked for headers only on the node's own disk and at peers.

**Fix.** If no peer gives a header, it is taken from any folder that has the expected digest. Peers come first, since a file server would take several round trips for each header.
Old handovers had the same gap, and now come from the folders too.

We chose not to begin a walk anew at a folder's certified block, as the node does with its own. The abandoned side of a fork has valid certificates too. Below a header that is lost everywhere, `pinned_blocks` is still needed.

**Cost.** None that we know of.

**Test.** `a_backup_gives_the_headers_and_handovers_that_no_node_has`.
