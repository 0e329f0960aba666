# Books that fell a trusting period behind could not catch up safely

**No new checkpoint helped a `watch` whose next block was of an expired set.** Headers now link such a block to the newest set.

**How it showed.** A review of the code found it. An independent tester (a model) had also seen `kestrel transfer` refuse blocks
that were seconds old, after the guide had renewed its checkpoint.

**Cause.** A retired set's block needed both its certificate and the headers up to the newest set. The headers alone prove it, but
the clients stopped at the certificate. The guide's program also preferred the checkpoint in its books to a new one.

**Fix.** `watch` in both clients, and `kestrel transfer`, take such a block by its headers. The program keeps its checkpoint only
in the file that the operator can replace. `block` and the settling of payments still refuse, since callers turn to an earlier
checkpoint on that error.

**Cost.** Each header between is fetched twice, at 600 bytes. The program fetches them again if it is restarted before it has
reached the newest set.

**Test.** `a_watch_that_is_a_trusting_period_behind_goes_on_by_the_headers_and_takes_no_forgery`, `a watch below its checkpoint
takes only the block that headers link to that`, and the end of the guide's test. One older test asserted the refusal. It now
asserts that of `block`, and the right block from `watch`.
