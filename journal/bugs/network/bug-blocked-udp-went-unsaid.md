# Nothing said that UDP was blocked

**Validators stayed on TCP, which all but stops where packets are lost, and their operators were not told.** A node now warns once a QUIC handshake
has had no answer for 20 s, and at most every ten minutes.

**Who found it.** A review of the journal.

**The cause.** Nothing waits for that handshake, and only the debug log had its failures.

**What remains.** Only the end that dialled warns, and it cannot tell whose firewall is the cause. The status has no such warning.

**The test** is `a_connection_works_on_tcp_if_udp_gets_no_answer`, which now waits for the warning too.
