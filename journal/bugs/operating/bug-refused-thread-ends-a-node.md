# A thread that the system refuses ends a node

**A running node exits with 1, and names the limit, if it cannot start a thread.** This is open.

**How it showed.** It was left by [the work on starts that lack threads](bug-abort-for-lack-of-threads.md). With a preloaded `pthread_create` that refuses all threads, or two in three, a validator ended within seconds.

**Cause.** Each vote starts threads to sync its files side by side. And tokio panics if it has no thread for blocking work and cannot start one. Those end after 100 ms of idleness, so most blocks need new ones.

| Attempt | Outcome |
|---|---|
| Sync one file after the other if no thread can be had | The node ended all the same, in tokio. We had guessed that its work would wait in the queue |
| Also keep idle threads for an hour | It outlasted six blocks without new threads, in 3 runs of 3 |

We kept neither. Idle threads end because the allocator holds about 5 MB for each, and a burst starts a dozen, so the second would bring that bug back. By our reading it also leaves the pools that have not been used yet, and the start of consensus on a standby or a new validator.
A full fix needs a fixed set of threads for blocking work, in the place of tokio's.

**Test.** The expected failure is `a_validator_outlasts_a_system_that_refuses_new_threads`. It stops failing under the second attempt.
