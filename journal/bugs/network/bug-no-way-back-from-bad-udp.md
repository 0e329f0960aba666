# Where UDP passed a handshake but not a block, the chain all but stopped

**A QUIC connection that does not deliver is ended, and if its replacement fails too, that path is left to TCP for a while.**

**How it showed.** An independent tester (a model) had two validators of four lose segmented UDP sends (H4). The chain made 6 to 21
blocks a minute, and 10 with UDP limited to 30 KB a second. Blocking UDP altogether cured it.

**Cause.** A handshake was the only test of the path. Each new connection passed it, and moved again.

**Options.** Silence alone, as the tester suggested first, misses a path that trickles. A setting to turn QUIC off needs an operator who knows the cause.
Refusing the handshake on a bad path would keep that connection on TCP for good, even after a passing fault.

**Fix.** `net/quic/delivery.rs` reads each connection's counters once a second. A second is bad if over a quarter of the packets were lost, or
nothing was acknowledged. Three of those end the connection. The rule that found narrow paths now serves both faults, as `BadPaths`.
On a bad path the handshake is still made, and only the move is put off, so QUIC returns by itself.

With UDP limited, one run then had a gap of 6.9 s, and made 63 blocks in the next minute.

**Cost.** A path that stays bad is tried again after 5 minutes, then 10, and so on, and each try stalls it for seconds. Each
sender decides for itself, so a peer of an earlier build still sends by QUIC. A peer that is paused for several seconds loses its connections sooner in a large set.

Ordinary loss does not set it off. In three runs each of `scenarios/join-lossy.toml` with 5 million accounts, on an idle machine of 32 cores, no path fell back.
The time to duty was 1.33 to 1.85 s at `441817a2`, and 1.74 to 1.79 s at `6e531ff7`, which has other fixes too. Finality's p99 was 1.24 to 1.28 s for both.

**Test.** `connections_go_back_to_tcp_where_udp_passes_only_a_handshake`.
