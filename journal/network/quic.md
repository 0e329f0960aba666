# Connections between validators begin on TCP, and move to QUIC

Both ports dial by TCP, and then carry their bytes by QUIC with a window of our own; only the fill stays on TCP where that is as fast.
On untuned hosts that lose 1% of packets, a chain now carries 3,000 transfers a second, and a validator joins it in 2 s. On TCP alone it carries 77.

## The problem

At `385e602` and 15,000 transfers a second, 0.1% of lost packets kept one joiner of two off duty, and at 1% payments took 38 s. That was
with BBR. Linux's default is Cubic, and only root can load BBR or enlarge TCP's first window. A block's data comes in a burst each second, so it pays for slow start, and
under Cubic each lost packet shrinks every later burst.

## The transports, side by side

`crates/net/examples/transport.rs` on the lab's links: 1 Gbit/s, an MTU of 1,500, and three servers 50, 100 and 150 ms away. A *stock* host has
Cubic and buffers of 208 KB, and a *tuned* one BBR and 4 MiB. Each cell is one run of 6 or 8 s in the debug profile, on four cores of a busy machine.
The best TCP asks for BBR and buffers, and takes up to eight connections for a download.

A burst of 6 MB each second, in ms: the first, and the median. The floor is about 170. "Fails" is over 5 s.

| Loss | TCP, tuned | TCP, stock | QUIC, tuned | QUIC, stock |
|---|---|---|---|---|
| 0 | 1,167; 233 | 1,209; 312 | 341; 202 | 348; 202 |
| 0.1% | 1,338; 347 | 1,210; 1,210 | 453; 347 | 422; 340 |
| 1% | 1,428; 455 | fails | 484; 351 | 496; 350 |
| 3% | 1,829; 555 | fails | 506; 489, and once 1,119 | 959; 569 |

A download with 15 MB asked for at a time, in MB a second, with the receiver's ms of CPU time for each MB:

| Loss | One TCP connection, tuned | The same, stock | Eight, tuned | Eight, stock | QUIC, stock |
|---|---|---|---|---|---|
| 0 | 104 (2.9) | 102 (2.7) | 121 (3.1) | 121 (2.9) | 120 (6.4) |
| 0.1% | 64 (1.5) | 5.5 | 104 (2.1) | 10 | 102 (6.2) |
| 1% | 48 (1.7) | 0.6 | 80 (1.6) | 2.2 | 81 (6.7) |
| 3% | 39 (1.7) | 0.3 | 63 (1.7) | 1.1 | 66 (7.4) |
| 0, with 10 Gbit/s and 60 MB at a time | 107 (1.8) | | **651** (0.9) | | 449 (2.5), tuned |

That window opened three connections to a peer, and 60 MB opened all eight. In the last row the emulator was 18 ms late at p99. QUIC's senders took three to six times TCP's CPU time.

On thin links QUIC matches BBR. The median burst of 1.5 MB took 302 ms against 300 on 50 Mbit/s, and one of 1 MB took 570 against 558 on 20 Mbit/s.

## The choice for each lane

| Lane | Choice | Why |
|---|---|---|
| The mesh, witnesses, queries | QUIC | The first burst takes a third of the time, and a stock host needs it. Their bytes are few |
| The fill | TCP, on up to eight connections. One moves once its sender, which lacks BBR, has sent three segments again | With BBR or without loss, TCP is as fast for a half to a quarter of the CPU time |
| Segments of over 9,000 bytes | TCP | Its first window is large already, and it handles far fewer packets. This is reasoned, and not measured |

`6dcf18ad` moves every lane, and `acd887c3` moves a lossy fill under BBR too. Both lost on CPU time. The padding that warmed connections is gone, so a first
witness that must come by TCP pays for slow start again.

## Why TCP comes first

The other design dials by QUIC, and races TCP after 300 ms. It was not built, since each of these would have needed rules of its own:

| Trap | With TCP first |
|---|---|
| UDP is blocked | The connection never moves, and has lost no time |
| Amplification, and floods of handshakes | Only a ticket gets an answer, once, and at the address that TCP has proven |
| Strangers' limits rest on TCP's buffers | Strangers get no ticket. A filter in the kernel drops datagrams without the node's secret, so they fill no shared buffer |
| A peer restarts | Its kernel closes or resets the TCP connection, which is probed every second |
| Clients that speak plain HTTP/2 | They ignore one header |

The price is that the move comes three and a half round trips after the dial. A joiner spends those finding the head.

## The window

`quic/window.rs` has the rule, whose cuts [now end with their burst](../bugs/network/bug-quic-window-only-shrank.md). A fixed window of 2 MB, which halves at a loss of a tenth, had been 75% slower than BBR on 50 Mbit/s in an earlier experiment.
So this one also follows delay. In its test, a sender fills 95% or more of links of 5 to 500 Mbit/s, at up to 3% of loss.

- With a queue of 100 ms it overflows nothing, and packets wait 20 to 65 ms.
- **With a queue of 10 ms it loses 8 to 18% of what it sends,** since so short a queue hides in the noise. Holding the window at a loss of 4% gained under two points.
- With a queue of 2 s on 5 Mbit/s, packets wait 300 ms: delay alone cuts no window below 128 KB, or a Cubic flow beside it would take all.
- A limit of 16 MB gave bursts of 175 ms in place of 202. It is 8 MB because quinn closes a connection whose stream has 1,024 gaps. That was read, and not seen.
- One thread for QUIC took 25 to 40% less of the senders' CPU time than two.

## Real nodes

`scenarios/join-lossy.toml`: four validators on stock hosts, 20 million accounts and 3,000 transfers a second. The nodes and the lab shared
four cores of a busy machine, in the debug profile of `17e0a768`. Each row is one run.

| Change | Duty, s | Load final | Finality at p99, s | Fill, MB a second |
|---|---|---|---|---|
| 0.1% lost | 1.6 | 99.9% | 1.4 | 30 |
| 1% | 2.2 | 99.8% | 1.6 | 30 |
| 1%, before blocks came in slices | 1.6 | 99.8% | 1.8 | 31 |
| 3% | 2.2 | 100% | 1.8 | 27 |
| 1%, UDP blocked. **Failed** | never | 2.6% | most never | 0.7 |
| 1%, 10,000 transfers a second. **Failed** | 9.5 | 85% | 10.0 | 3.8 |
| No loss, 100 Mbit/s, peers 120 to 330 ms away | 2.9 | 98.9% | 1.9 | 7.2 |

The fill's rate hardly follows the loss, so the cores probably bound it, as they probably did the run at 10,000. One run of `join-far` put 16 validators on those four cores:
48% of the joiner's votes were on time, and it was stopped. The real size, and 300 validators, have not been run on QUIC.

## What remains

- Followers stay on TCP, so they need their peers to have BBR where packets are lost. A stranger's QUIC would need a limit on packets and on memory.
- Nothing tells an operator that UDP is blocked, except the debug log.
- A validator that floods UDP shares one thread with the others' votes. [Datagrams](../bugs/network/bug-datagrams-had-no-rate.md) have since got a rate.
- The simulator gives no UDP sockets, so it tests only the fallback. Fault scenarios reach QUIC only with `--set links.mtu=1500`.
- A lost packet still costs its message a round trip. [Parity](parity.md) has since saved that.
