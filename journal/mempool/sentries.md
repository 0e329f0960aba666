# Sentries: a hidden node feeds one peer, which gives it room as its payments become final

- **Decision.** A node that reaches few validators feeds its outbox to one *upstream* peer. A peer's room there grows with what becomes final of it. Nothing needs to be configured but `peers`.
- **Main figure.** 15,100 transfers a second entered through two sentries 50 ms from their validator, and were final after 1.0 s at the median and 1.6 s at p99.
- **Status.** Current.

Code: `crates/mempool/src/route/detour.rs`, `mempool/detour.rs` and `pool/outbox/adoption.rs`.

## The problem

Transfers travelled well only straight to the leaders. An independent reviewer (a model) closed the validators' state ports to all but one follower, and paid at a second follower behind that. Of 2,000 a second 1,100 passed, and p99 was 36 s.
The way round was meant for a node that is cut off: it began after calls had timed out, sent 128 at a time to another peer every 3 s, and each peer held 4,096.

## Options

| | Why not, or why |
|---|---|
| The validator passes its sentry's calls on to the leaders, unread | It costs the validator nothing. But the leader would count the sentry's junk and forgeries against the validator, so it needs a list of trusted sentries. It does nothing for a follower behind the sentry. Not built |
| The validator names its sentries, and takes their transfers as a client's | One more setting, and a network without it crawls. Not built |
| **Room is earned** | The rule existed, but only for the hour after junk. It now always holds. A stranger gains only in proportion to what it pays for |

A peer that has earned its room is also spared the reading of every sender's account, which on a joiner is a round trip. That ends while over a fifth of its recent transfers were parked.

## What each step gave

The reviewer's script, once: all of 2,000 a second, and p99 1.2 s. Then `scenarios/sentries.toml` with 1.5 million accounts, once for each row, on a machine with a load average of 60 to 260. Both sentries feed one validator.

| | Carried of 15,000 | p50; p99, s |
|---|--:|--:|
| First version: while a transfer is overdue, each pass of 3 s begins at the front | 11,300 | 15; 25 |
| Only the first 4,096 are sent again, and a peer is not left for being behind a backlog | 13,200 | 3.9; 22 |
| No copies to the few leaders in reach; smaller calls after a refusal; the whole room without reads | **15,100** | **1.0; 1.6** |

The last row's three changes were not timed apart. **Our wrong guess** was that copies are cheap, since the peer drops them unchecked. But a stranger's connection has a buffer of 128 KB, which at 50 ms passes 21,000 transfers a second, and two thirds of those were copies.
That is still one sentry's limit at such a distance, on a host that grants large buffers.

The scenario then cuts the sentries off from their validator, and leaves them only a blank one. They lost about 6 s in finding that out, and the backlog drained through the joiner at 16,400 a second.
It was on duty after 1.5 and 1.7 s in the first two runs. In the third it cast two late votes of 44 and never was, and we did not find out whether the busy machine was the cause.

## The whole scenario, on an idle machine

At `fae65c84`, `scenarios/sentries.toml` passed in one run on an idle machine without AVX-512, with 7 million accounts and the joiner's fill off. The joiner behind the sentries was on duty in 1.53 s, of an allowed 3,
while 15,000 transfers a second entered through them. Payments took 1.5 to 1.8 s at p99, and 6.7 s while the sentries changed their validator. It has not passed with the fill on.
