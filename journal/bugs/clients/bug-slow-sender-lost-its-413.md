# A slow sender of too large a body lost its 413

**[The fix for unread bodies](bug-unread-body-broke-the-pipe.md) shortened the time in which a refused body may still arrive.** It is again 10 s from the refusal.

**How it showed.** An independent tester (a model) sent 1.5 MiB at 1 Mbit/s with Python's `http.client`. It got a broken pipe in 2 of 2 runs, and 413 before that fix.

**Cause.** So that a body which had timed out would get no more time, the 10 s were counted from the first read. That also took off the time to reach the limit.

**Fix.** They count from the first read only if the reader gave up while it waited for bytes. The tester's script then got 413 in 2 of 2 runs.

**Cost.** Such a request can hold its connection for 20 s, as before that fix. A sender that needs longer still gets a broken pipe.

**Test.** `the_time_to_reach_the_limit_is_not_taken_from_the_time_to_send_the_rest`.
