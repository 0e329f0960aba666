# A bad sector at the end of the state's log ended the node

**An append fails if the kernel cannot read the sector that it continues.** The store now goes on in a new segment or heap.

**How it showed.** An independent tester (a model) made the last sector of the open segment unreadable, and dropped its page from the cache. The node exited with 1. A restart mended it.

**Cause.** Any failed write was fatal. The archive already replaced such a file.

**Fix.** If a write to a segment or heap that is not empty fails for another reason than room, it is made again in a new file. A failure there still ends the node. What the old file has lost is found like any other damage.

**Cost.** None that we know of.

**Test.** `a_segment_or_a_heap_that_takes_no_more_is_followed_by_a_new_one`. The simulated disk had never failed such a write. The test's first form blocked a heap that was not written to again.
