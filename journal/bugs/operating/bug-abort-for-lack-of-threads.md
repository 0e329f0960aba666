# A start that ran out of threads aborted

**It ended with tokio's panic "Cannot drop a runtime", or with no message.** It now exits with 1, and names the limit.

**How it showed.** An independent tester (a model) saw it twice on an exhausted host. We let a node start only 0 to 45 threads: nine of those starts aborted, one said nothing, and five gave only the system's error.

**Cause.** A runtime whose build fails drops its pool, which tokio forbids on another runtime. And if the log's thread failed, the error went into that thread's queue.

**Fix.** The pools and the runtime of QUIC are built on a thread of their own, and the log has a queue only once it has a thread.

**Cost.** Two short threads. A node that finds no thread for QUIC goes without it until its next start.

**Test.** `a_start_that_runs_out_of_threads_says_so_wherever_that_happens` fails without the fix.
