# What one validator may send

**Each peer has one budget, of 32 messages for each block time, which also pays for its bytes and for the blocks that it asks for.**
A peer in debt is not read, and nothing is dropped. With 99 of 300 validators flooding one with votes, it took 16% of a core, against 6%
when left alone. The old limit was 1,000 votes and 1,000 certificates a second from each.

## How it came about

The transport has a rate and a burst for each channel. A sender *drops* what exceeds them, and each unit of burst costs memory for every
possible peer. So to lose no vote we kept the bursts small and made the rates high, and never multiplied those by a third of the set. One
validator that sent a well-formed vote each millisecond took its victim from 3% to 10% of a core, so about 15 would have filled it. Our
only attack from inside sent votes as long as a block, which the rate in bytes already stopped. Short messages were exempt from that.

## The options

- **Lower the transport's rates.** Honest traffic comes in bursts, when several absent leaders are skipped in a row or a validator catches
  up, and the sender would drop those votes. Its limiter also starts afresh with each connection.
- **Count by view**, admitting one vote of each kind. That is exact, but a message must be read, decrypted and decoded to be counted, which
  is all that these votes cost. It would also need a rule for each channel.
- **Charge short messages to the bucket that limits long ones**, which we did. It sits before the transport, pauses the connection, and so
  turns an honest burst into a delay. It now outlives the connection: before, connecting again gave a new 32 MiB.

**Why 32.** For one view an honest validator sends one peer at most three votes and three certificates, and a piece or two. That includes a
collector, which sends each peer one certificate, and the first views of an epoch. While a view fails it repeats a vote and a certificate twice
a second, and a node that starts asks and answers 2.5 probes a second. A node that catches up spreads its requests over its peers. So 32 is
about four times the need, with 64 at once. In the consensus crate's 25 other network tests, at 300 ms a block, no honest validator was ever paused. Those have wiped
disks, halts, catching up, collectors and a change of the whole set. Nor was one in the fault scenarios `collectors`, `elders`,
`set-changes`, `partition` and `third`, under load, which all passed. It has not been run among 300 live validators.

## The dearest form of each message

Reading every handler for its worst case found two more. [SECURITY.md](../SECURITY.md#the-dearest-requests) has the whole table.

- **A forged certificate** costs a pairing, and gets its sender shut out for 10 s. But the engine went on to check all that it had queued. Those
  are now dropped.
- **A request for a block** is about a hundred bytes, and its reply up to 2.9 MB. Only unread replies were bounded, so a peer that read
  quickly got 50 blocks a second. Now it pays for them. We first charged a byte for a byte, but a byte sent cost about four times the CPU of one received.

[`attacks/traitors.toml`](../scenarios/attacks/traitors.toml): 15 of 22 validators at 1,000 transfers a second, on loopback and not pinned. The other
seven keys attack one validator for 20 s. Share of a core, one run each; every vote was on time in all of them.

| Attack | `487d791` | With the rate alone | Final |
|---|--:|--:|--:|
| None | 5% | 6% | 6% |
| `votes` | 22% | 8% | 9% |
| `forgeries` | 19% | 12% | 8% |
| `fetches` | 21% | 11% | 11% |
| `traitor`: votes as long as a block | 10% | 9% | 10% |
| Load average, on 32 cores | 22 to 28 | 23 to 55 | 7 to 10 |

These runs are too coarse to show the weight of four: the last two columns do not differ for `fetches`. They also include the honest cost of seven more
links. So for a third of a large set we ran one validator of 300 alone on one core, with a halted chain, against 99 keys (load average 14 to 24):

| Attack | `487d791` | Final |
|---|--:|--:|
| None | 6% | 6% |
| `votes` | 43% | 16% |
| `traitor` | 31% | 30% |

We had expected the old build to fill its core here. It did not, probably because this attacker keeps its sockets full, so that one read brings many votes.
Votes that come one at a time cost the 70 µs of the first measurement, and 99 × 32 of those a second are 22% of a core (arithmetic).

## What is open

`forgeries` and `fetches` need a running chain, and were not run with 99 attackers. A handshake is not charged to anyone, since its
signature must be checked before its sender is known. Among 1,024 validators a third could take three quarters of one core (arithmetic).
