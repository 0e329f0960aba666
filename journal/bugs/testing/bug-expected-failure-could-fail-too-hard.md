# An expected failure could fail too hard

**The scenario of lossy TCP now waits 25 blocks for its backlog, after the window that it measures.** The test is as it was.

**How it showed.** `lost_packets_delay_no_payments_without_udp_and_bbr` failed CI once on a starved host. An independent reviewer (a model) found that the whole scenario must pass before the test reaches its expected message (KI30).

**Cause.** The scenario sends far more than such links carry, and the lab then waits 60 s for the rest. In one run on a busy machine, 27,213 transfers were sent and the chain carried 400 to 700 a second, so that wait has little to spare.

**A fix that was taken back.** We first let the test count "never became final" as its known issue. A second reader (a model) refused that: it is also the lab's verdict for a lost transfer, and it skips the closing audit.
Ending the loss before the wait would have shortened the very delays that the test measures.
