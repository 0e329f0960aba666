# An expected failure could fail too hard

**The test of lossy TCP now also counts a backlog that outlasts the lab's last minute as its known issue (KI30).** Any other failure of the run still fails the test.

**How it showed.** `lost_packets_delay_no_payments_without_udp_and_bbr` failed CI once on a starved host. An independent reviewer (a model) found that the whole scenario must pass before the test reaches its expected message.

**Cause.** The scenario sends far more than such links carry, and the lab then waits 60 s for the rest. In one run on a busy machine, 27,213 transfers were sent and the chain carried 400 to 700 a second, so that wait has little to spare.

Ending the loss before that wait would have shortened the very delays that the test measures.
