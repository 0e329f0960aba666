# Lost packets on plain TCP kept a joiner out

**With UDP blocked, no BBR and 1% of packets lost, a chain carried 2.6% of its load, and a joiner never came on duty.** The joiner now does. The chain still carries only a fifth to a third.

**Who found it.** [Our own run](../../network/quic.md#real-nodes), and a review of the journal.

**The cause.** Cubic takes each loss for congestion, so such a link is a thin one, and the chain is overloaded.

**The fix** is that for [thin links](../consensus/bug-leader-outran-its-link.md) and that for [an overload](../joining/bug-overload-kept-joiners-out.md). A node already warns of [blocked UDP](bug-blocked-udp-went-unsaid.md) and of a lack of BBR.
`scenarios/join-lossy.toml` ran once for each row, with UDP blocked and a million accounts:

| Offered, a second | Duty, s | Blocks a second | Carried, a second |
|--:|--:|--:|--:|
| 300 | 1.6 | 1.00 | 300 |
| 3,000 | 22 | 1.04 | 530 |

An earlier run at 3,000, with an unfinished fix, showed no duty in its 40 s.

**What remains.** Payments wait, and 22 s miss P19. The kernel sets each connection's rate, so only many connections to each peer could carry more. That was not built.
The expected failure is `lost_packets_delay_no_payments_without_udp_and_bbr`: payments took 14 s at the median, against 0.8 s with UDP open.
