# Headers were not read from the archives

**If every node lost a file of headers, blocks that two archives had were refused, and no node was ready.** The walk down the headers now asks the archives last.

**How it showed.** An independent tester (a model) deleted that file on all four validators after a change of the set, in 2 runs of 2.

**Cause.** The walk asked the disk, the peers and the backups.

**Fix.** It reads the start of each record in an object, and believes a header only as the parent of a proven one. Only the walk in the background does so, since an archive may hang.

**Cost.** Up to 17 small reads for each object, and only where no node has the headers.

**Tests.** `headers_that_no_node_has_are_read_from_the_archives`.
