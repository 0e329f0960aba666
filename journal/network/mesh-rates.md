# What one validator may send

- **Decision.** On the *mesh*, which connects the validators, each peer has one budget of 32 messages for each block
  time. The same budget pays for its bytes and for the blocks that it requests. A peer that has exceeded it is not read
  for a while, and nothing is dropped.
- **Main figure.** When 99 of 300 validators flooded one with votes, it used 16% of a core, against 6% with no attack
  and 43% before. The old limit was 1,000 votes and 1,000 certificates a second from each peer.
- **Status.** Current.

## How it came about

The transport library has a rate and a burst for each channel. A sender *drops* whatever exceeds them, and each unit of
burst costs memory for every possible peer. To lose no vote, we kept the bursts small and made the rates high. We never
multiplied those rates by a third of the set. One validator that sent a well-formed vote each millisecond took its
victim from 3% to 10% of a core, so about 15 of them would have filled it. Our only test of an attack by a validator
sent votes as long as a block, which the limit on bytes already stopped. Short messages were exempt from that limit.

## The options

- **Lower the library's rates.** Honest traffic comes in bursts, when several absent leaders are skipped in a row or a
  validator catches up. The sender would drop those votes. The library's limiter also starts afresh with each
  connection.
- **Count by view**, admitting one vote of each kind. That is exact. But a message must be read, decrypted and decoded
  before it can be counted, and that is the whole cost of these votes. It would also need a rule for each channel.
- **Charge short messages to the token bucket that limits long ones.** We chose this. The bucket sits in front of the
  library and pauses the connection, so an honest burst is only delayed. It now also outlives the connection. Before,
  connecting again gave a peer a new 32 MiB.

**Why 32.** For one view, an honest validator sends one peer at most three votes, three certificates, and a piece or two
of the block. That also holds for a [collector](../consensus/collectors.md), which sends each peer one certificate, and in the first
views of an epoch. While a view is failing, a validator repeats a vote and a certificate twice a second. A node that
starts asks and answers 2.5 questions a second. A node that catches up spreads its requests over its peers. So 32 is
about four times the need, and the burst is 64.

No honest validator was ever paused in the consensus crate's 25 other network tests, which make a block every 300 ms.
Those include wiped disks, halts, catching up, collectors and a change of the whole set. Nor was one paused in the fault
scenarios `collectors`, `elders`, `set-changes`, `partition` and `third`, which all passed under load. We had not yet
run it among 300 live validators.

## The most expensive form of each message

We read every handler for its worst case, and found two more problems.
[SECURITY.md](../runs/attacks.md#the-most-expensive-requests) has the whole table.

- **A forged certificate** costs a pairing check, and gets its sender shut out for 10 s. But the engine went on to check
  all that this sender had queued. Those messages are now dropped.
- **A request for a block** is about a hundred bytes, and its reply is up to 2.9 MB. Only unread replies were limited,
  so a peer that read quickly got 50 blocks a second. Now it pays for them. We first charged one byte of budget for each
  byte of the reply. But sending a byte costs about four times the CPU time of receiving one, so it now counts four
  times.

In [`attacks/traitors.toml`](../../scenarios/attacks/traitors.toml), 15 of 22 validators carry 1,000 transfers a second, on
loopback and not pinned. The other seven keys attack one validator for 20 s. The table has the share of a core that the
victim used, in one run each. Every vote was on time in all of them.

| Attack | `487d791` | With the rate alone | Final |
|---|--:|--:|--:|
| None | 5% | 6% | 6% |
| `votes` | 22% | 8% | 9% |
| `forgeries` | 19% | 12% | 8% |
| `fetches` | 21% | 11% | 11% |
| `traitor`: votes as long as a block | 10% | 9% | 10% |
| Load average, on 32 cores | 22 to 28 | 23 to 55 | 7 to 10 |

These runs are too coarse to show the effect of counting replies four times: the last two columns do not differ for
`fetches`. They also include the honest cost of seven more connections. To test a third of a large set, we ran one
validator of 300 alone on one core, on a halted chain, against 99 attacking keys (load average 14 to 24):

| Attack | `487d791` | Final |
|---|--:|--:|
| None | 6% | 6% |
| `votes` | 43% | 16% |
| `traitor` | 31% | 30% |

We had expected the old build to fill its core here. It did not, probably because this attacker keeps its sockets full,
so that one read brings many votes. Votes that come one at a time cost 70 µs each, as in the first measurement. By
arithmetic, 99 × 32 of those a second take 22% of a core.

## What is open

The attacks `forgeries` and `fetches` need a running chain, and we did not run them with 99 attackers. A handshake is
not charged to anyone, since its signature must be checked before its sender is known. By arithmetic, a third of 1,024
validators could take three quarters of one core.
