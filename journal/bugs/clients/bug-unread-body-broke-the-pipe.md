# A huge body that no route read still got a broken pipe

**With a wrong content type or an unknown path, the sender of a huge body could not read its refusal.** The node now discards the rest of any body that it refuses.

**How it showed.** An independent tester (a model) attacked [the fix for the 413](bug-huge-body-broke-the-pipe.md), and left this as a lead. Python's `http.client` got a broken pipe for 30 MB, with a length or in chunks.

**Cause.** That fix sat in the one branch that counts bytes. Every other refusal dropped the body, which closes the connection.

**Fix.** The server wraps each body, and reads on when it is dropped unfinished. That ends [10 s after the refusal](bug-slow-sender-lost-its-413.md), but a body that has timed out gets no more time.
A client that waits for `100 Continue` is not asked for a refused body. The earlier branch is gone.

**Cost.** Such a request can hold its connection for those 10 s. A body that is refused as `busy` is read too, though it takes no room.

**Tests.** `a_huge_body_that_nothing_reads_does_not_hide_its_refusal`, and `a_refused_body_is_not_asked_for_and_one_that_stalls_is_cut_off` for the limits.
