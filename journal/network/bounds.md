# What a stranger or a faulty validator can cost a node

- **Decision.** A node stops reading from a flooding peer, and does not spend work on refusing it. It divides its
  capacity among *origins* (source addresses) only once that capacity has run out. Each queued message is charged to its
  sender until it is freed.
- **Main figure.** 64 hostile connections used to stop a validator's votes completely (0 of 19 on time). Under each
  attack that we tried, all votes are now on time.
- **Status.** Current. [A later entry](dearest-requests.md) extends the same limit to blocks and the API, and
  [another](two-limiters.md) rebuilt the limiters.

Code: `crates/limit/`, `crates/net/src/{inbound,pass,origin}.rs`, `crates/consensus/src/transport/{gate,backlog}.rs`,
and the attacker in `crates/lab/src/attack/`.

## The problem

Every table had a limit. But by our reading of the code those limits added up to gigabytes, and CPU time had no limit at
all. Attacks showed that it was even worse: **64 connections that sent greetings or requests for signed statements
stopped a validator's votes altogether.** Any cure has to leave 1,000 honest nodes behind one address alone, which rules
out the usual limit for each address.

## Measured

[SECURITY.md](../runs/attacks.md#under-attack) describes the attacks and the conditions. Each cell has the victim's votes on
time, its use of the core, and its peak heap. "Before" is `0506641`, so the columns also differ by other work, such as
giving the API its own threads. The builds ran one after the other and not alternately, with the machine's load average
between 50 and 250.

| Attack | Before | First version | Now (`7bcfb99`) |
|---|---|---|---|
| None | 20/20, 8%, 159 MB | 20/20, 10%, 179 MB | 20/20, 8%, 173 MB |
| `churn` | 20/20, 85%, 179 MB | 20/20, 69%, 336 MB | 20/20, 67%, 183 MB |
| `frames` | 17/20, 26%, **1,599 MB** | 19/19, 19%, 480 MB | 19/19, 20%, 433 MB |
| `pings` | 19/20, 96%, 182 MB | 20/20, 27%, 177 MB | 20/20, 21%, 185 MB |
| `greetings` | **0/19**, 99%, 228 MB | 20/20, 24%, 208 MB | 20/20, 15%, 205 MB |
| `attestations` | **0/19**, 98%, 231 MB | 20/20, 19%, 193 MB | 20/20, 18%, 185 MB |
| `witnesses` | 19/20, 90%, 397 MB | 20/20, 64%, 644 MB | 20/20, 61%, 507 MB |
| `hoard` | **9/19**, 83%, 1,024 MB | 20/20, 21%, 626 MB | 20/20, 22%, 333 MB |
| `traitor` | 20/20, 78%, 197 MB | 20/20, 11%, 203 MB | 20/20, 9%, 192 MB |
| `door`: a validator's failed connections in 8 s | 5 | 0 | 0 |
| `attestations`, 4,000 addresses | | **1/19**, 97%, 1,214 MB | 20/20, 31%, 361 MB |
| `hoard`, 4,000 addresses | | 18/20, 47%, 767 MB | 20/20, 30%, 534 MB |
| `pings`, 4,000 addresses | | 20/20, 24%, 357 MB | 20/20, 47%, 290 MB |

We ran the first version a second time, while the machine was out of memory and its load average was over 500. It then
had 18 of 21 votes on time under `churn`, 16 of 20 under `frames` and 19 of 20 under `greetings`. The heap under
`witnesses` is larger than before, and we have not found out why. None of these attacks measured what honest followers
get meanwhile. Only the rate limiter's own test does.

## Decisions

**Leave a flood unread.** A refusal costs a read, a parse and a write, which for a cheap call is most of the cost of an
answer. A ping cannot be refused at all. So the rate limiter sits below HTTP/2, where it sees every byte, and TCP's flow
control slows the sender. It counts units of work and not time. A clock would also count the time for which a thread was
preempted, and so would punish honest callers just when the machine is busy (reasoned).

**Share only what has run out.** While the total is below the common rate, nobody is limited, so one address may use all
of it. We started 150 followers together, on the same address as four validators of one core each, and no node logged
that it had limited anyone. That run says nothing about times: the machine was overloaded, and the run missed its limits
on time to duty and on the block rate.

**Validators prove that they are validators.** Recognising them by address fails behind NAT, and when nodes share a
machine. A handshake would cost a round trip, which a joiner can least afford. So a validator signs the address that it
is calling, and sends that signature with its first request. It is checked once for each connection, and the node that
receives it cannot use it anywhere else.

**A message carries its own charge.** The queues of the *mesh*, the connections between validators, belong to a library.
They count messages, and have one limit on length for all channels. A limit for each channel would need the library's
framing, and would still allow 8,000 times the longest piece of a block. So we wrap each message's buffer, and charge it
to its sender until its last slice is dropped, in whichever queue that happens. A message beyond the peer's share is
dropped. The peer is not paused, because what it holds may be released only by its next message.

**Pending handshakes are evicted, and new ones are not refused.** The library refuses new connections when its table is
full, which hurts the wrong side. A validator's first message is signed and comes at once, while a stranger's can never
be signed. We can tell that the signature was good from the handshake's first write.

**False replies.** A false reply of 631 KB decoded to 2 million trie nodes, and took 89 MB. We had reasoned that it
could take 200 MB, but that was for a limit that no request reaches. Decoding now stops at a million nodes, or 45 MB.
Hashing the reply first, without building its nodes, would remove the cost. But that needs a second decoder, which we
thought the greater risk.

## What we got wrong

- Fair shares are not a bound. Work is charged after it is done, so 4,000 origins each got their first 100 calls free,
  which took 20 s of a core. So there is now a ceiling on the total, beyond which all callers wait in one queue.
- That queue would also hold a validator, which is a stranger until its first message has been read. So the first 512
  bytes of a connection skip the queue.
- The kernel keeps whatever we do not read. Under pings from 4,000 addresses, the machine's sockets took 1,698 MB.
  Closing connections that had waited 2 s made that 1,394 MB, and shrinking the buffer of a waiting connection made it
  740 MB. These figures include the attacker's own sockets.
