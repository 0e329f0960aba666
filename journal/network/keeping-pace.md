# A late reply is excused while it keeps pace with the link

- **Decision.** Every connection reports its bytes to one meter of the node's link. A reply that is arriving at its share of a full
  link is not hedged or given up, consensus takes late replies, and the fill keeps a share of what arrives.
- **Main figure.** A validator that is wiped behind 20 Mbit/s is complete after 161 s. Before, it had a fifth of its state after 180 s.

## The problem

Each wait for a peer was a fixed time, which assumed about 100 Mbit/s. On a slower link the node asked again for what was already
coming, and threw the first copy away. The repeats then kept the link full by themselves. With four validators, 3,000 transfers a
second and round trips of 50 ms, at `385e602`:

| Case | Result |
|---|---|
| A joiner on 50 Mbit/s is paused for 8 s | It stayed off duty in six runs of eight, and filled 0.1 MB a second |
| A validator on 20 Mbit/s is wiped. Its state has 75 MB | In 180 s it received 442 MB, and filled 15 MB |
| A halted chain needs a validator on 15 Mbit/s, which lacks an open block of 4.3 MB | Halted for all 153 s that were watched. It received 276 MB |

A longer timeout cures the last case, but gives each silent liar as long. So the node has to tell a full link from a slow peer.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Against it |
|---|---|
| Stretch timeouts by how long verified replies took | It learns only after the flood of repeats, and a pause changes the load at once. A liar can raise it bit by bit |
| Excuse any reply that is moving | One byte a second holds a request for ever |
| Stop the clock while the link is busy | The fill keeps it busy, and so can a flood. A silent peer is then never hedged |
| **Excuse a reply that has its share of a link that is near its capacity** | Each transport must show bytes as they arrive |

[The manual](ordinary-hosts.md#the-rule-in-detail-at-fae65c84) has the rule. The capacity falls only by a verdict that also sends a hedge,
so an honest peer gets to show that the link is faster.

The engine's requests for blocks and certificates have one timeout, which cannot change while it runs. We wrap their channel
(`consensus/transport/fetching.rs`). A fetcher of our own would have covered only blocks. To hand the engine a late reply under the id of its newest
request would be simpler, but it would then block the wrong peer for a lie. The mesh's keepalive had the same fault: it counted only whole
messages, so it hung up on any block that took 5 s.

## What each step gained

Real nodes in a debug build, on three cores of a busy machine. The first step alone cured the halt: a block became final
7.9 s after the join, with 12 MB received. The wiped validator on 20 Mbit/s needed all of them. Its link carries 2.5 MB a second,
of which pieces take 0.8, forwarded transfers 0.35 and witnesses about 1.2. Each row adds to the one above, and is one run with an MTU of 60,000.

| Step | Fill, MB a second | Outcome |
|---|--:|---|
| Keeping pace, and an eighth for the fill | 0.6 | 82% held after 144 s, because one replay hung meanwhile. Seven jumps, and not complete in 180 s |
| No third jump in a row, and no hints read from far behind | 0.3 | 41% after 125 s. Cancelled replies were still 37% of the bytes of witnesses |
| Any share counts on a jammed link, and a quarter for the fill | 0.4 | 28% cancelled. With an MTU of 1,500, 7% in place of 38% |
| Grace on a jammed link | 0.4 | 74% after 147 s, and seven jumps |
| A jump has helped only after eight blocks on time, and a third for the fill | 0.5 | **Complete after 164 s** |
| One request for a block every 5 s on a jammed link | 0.5 | **Complete after 161 s**, and at the tip from 97 s on |

That last row was run before two small changes: the one for [the lone liar](#what-liars-gain), and the limit of 0.85 MB a second below.

**The pause, on a starved machine.** With the first step alone, the joiner voted on time from about 2 s after it, in one run. With all steps, five runs
came on duty after 1.9 s, 17.4 s, not within 67 s, 3.1 s and 30.4 s. The machine's load average was over 300, and in the third run even the full
validators' votes took 1.6 s at p99. In the three of them that we traced, the joiner was back at the tip within 12 s. But the joins before the pause
had more late votes than in the first run, so the later steps may cost something on 50 Mbit/s. That needs runs on a quiet machine.

In simulation, a witness of 20,000 keys takes 1.32 s on 20 Mbit/s and 12.7 s on 2 Mbit/s, within 4% of its bytes alone. The first one,
which measures the link, takes 1.4 s, and 17 to 35 s.

**The pause, on four cores of its own.** Duty takes 30 votes in a row, so one late vote puts it off by up to 30 s. With enough cores, no run
missed 10 s. All had the scenario's last wait shortened by 59 s, except the first.

| Build | Duty after the pause, s |
|---|---|
| `07caa5fc` | 3.0, 2.8, 4.6, 2.3 |
| No grace while the link is idle, and longer dials and pings on a jammed one | 8.6, 7.8, 1.8 |
| The same at `17e0a768`, with blocks in slices | 8.1, 9.9, 5.5 |
| That with an MTU of 1,500, and so on [QUIC](quic.md) | 2.2, 2.3 |

The grace had been the suspect. Denying it on an idle link gained nothing and may have cost seconds, so that was taken back. The longer dials and
pings stay, on a busy link only. That last form has passed only its unit tests.

## Wrong guesses

- **That TCP shares a full link fairly.** With a queue of four large packets, a connection had under a quarter of the fastest
  one's rate in over half of all looks, and many replies had not begun when they were due. Pings show that state, and no minority can feign it.
- **That the fill's share is a window of rate times latency.** A fill that TCP gives less lengthens its own latency. The window grew to
  19 MB on a link of 2.5 MB a second. The latency now counts up to a second, and the share does not move the window that follows the queue.
- **That a third suits every link.** On 50 Mbit/s, duty then came 16 s after the pause. The fill now gets over an eighth only to reach 0.85 MB a second.
- **That reaching the tip shows that a jump has helped.** On a jammed link the node's own tip is old.

## What liars gain

A silent peer gains nothing, unless the link has a queue of over 25 ms. We simulated peers 1 ms away that send a reply packet by
packet, beside 15 honest ones, on 1 Gbit/s. The slowest of eight witnesses of 6,000 keys took:

| Liars; each reply's rate | Fixed timeouts | Keeping pace |
|---|--:|--:|
| One; 400 or 40 KB a second | 159 ms | 159 ms |
| Five; 40 KB a second | 524 ms | 524 ms |
| Five; 400 KB a second | 524 ms | **642 ms** |

The lone liar first gained 100 ms, since replies that had just ended still counted towards a full link. Now they count only on a jammed one.

Several pass for a full link if they send a quarter of the most that it has carried, and they can lower the capacity to that of the largest burst since. One that sends half of a reply quickly and then stops gains up to 0.3 s.
On a jammed link a drip counts as pace until the queue drains. The last two are reasoned, and not measured.

## What remains

- A node that is behind still receives a block about three times: in pieces that come too late, and from the service `head`.
- These waits stay fixed. Their messages are short, so only a queue of over a second breaks them: the mesh's
  handshake (3 s), probes (1.5 s) and polls. A call to a leader has 3 s, by when its turn is over.
- A connection that brings no byte for 3 s is replaced. That happened 17 times in the run of 164 s.
