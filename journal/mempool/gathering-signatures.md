# Checking simultaneous payments as one batch

- **Decision.** Clients' batches of under 64 share one check of their signatures, but only while all workers are busy. Nothing waits on a timer.
- **Main figure.** With 60 connections that send single payments, each cost its node 320 to 380 µs in place of 480. A lone payment takes the same path as before.
- **Status.** Current.

Code: `crates/mempool/src/mempool/gathering.rs`.

## The problem

An independent reviewer (a model) measured 10 to 14 µs for a signature at the API, and 4 in a large batch. It proposed to pool clients' signatures for 10 ms.

The lab's load cannot gain from that. It sends each node 20 batches a second, of 150 transfers or more, and there a signature took 5.8 µs against 3.5 in a block. One transfer
in a thousand is invalid, so many of those batches are checked twice. The gain is with wallets, which send one payment at a time.

## Options

1. **Always wait 10 ms.** Not built. One client that waits for each answer would make 100 payments a second.
2. **Wait while another request is present,** until none has come for 1 ms, and at most 10. Built first, in commit `09234454`.
3. **Wait only for a worker.** A group forms while the request would stand in line anyway, and closes when it has a worker. Chosen.

Either way the group's check only fills the memory of good signatures, and each request then goes on as before. So a forgery in a group refuses nobody else, and a
batch that may find no room joins none.

One node of four real ones was sent single payments from 36,000 senders over loopback. The CPU time is what it used beyond its peers. The machine's load average was over 100.
Each pair ran in turn, on two nodes of one network.

| Connections | Alone | Option 2 | Alone | Option 3 |
|---|--:|--:|--:|--:|
| 1: payments a second | 1,320 | 1,300 | 1,990 | 1,670 |
| 2: payments a second | 2,280 | **440** | 2,060 | 1,940 |
| 2: median answer, ms | 0.6 | **5.3** | 0.7 | 0.75 |
| 2: µs a payment | 370 | 538 | 448 | 560 |
| 60: µs a payment, three runs | 374, 362, 376 | **269, 261, 259** | 473, 482, 479 | **361, 319, 380** |

Option 2 made two clients five times slower. Option 3 saves about as much, a quarter, and only when that is needed. With two connections it may cost a hop to another thread, though that row is within the noise.

## What is left

A single payment still costs its node over 300 µs. It goes to a blocking thread three or four times, and has its sender's account read by itself.
To admit a whole group in one step would be the next gain.
