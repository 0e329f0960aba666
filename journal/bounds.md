# What a stranger or a faulty validator can cost a node

Code: `crates/net/src/{ration,inbound,admission,pass,origin}.rs`, `crates/consensus/src/mesh/{gate,lobby,backlog}.rs`, and the
attacker in `crates/lab/src/attack/`.

## The problem

Every table had a limit, and reading the code said that they added up to gigabytes and that CPU had none. Attacks showed that
this was too kind: **64 connections of greetings or attestations stopped a validator's votes altogether.** Any cure has to
leave 1,000 honest nodes behind one address alone, which rules out the usual limit for each address.

## Measured

Conditions as in [SECURITY.md](../SECURITY.md#under-attack). Votes on time, share of the core, and peak heap. "Before" is
`0506641`, so the two also differ by other work, such as the API's own threads. They were run one after the other and not
alternately, with the machine's load between 50 and 250.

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

A second run of the first version, while the machine was out of memory and its load over 500, had 18 of 21 on time under `churn`,
16 of 20 under `frames` and 19 of 20 under `greetings`. The heap under `witnesses` is higher than before, and we have not
found out why. No attack measured what honest followers get meanwhile; only the ration's own test does.

## Decisions

**Leave it unread.** A refusal costs a read, a parse and a write, which for a cheap call is most of the answer, and a ping
cannot be refused at all. So the ration sits under HTTP/2, where it sees every byte, and TCP carries the pressure back.
It counts units and not time, because a clock around the work also counts being preempted, and would punish honest callers
just when the machine is busy (reasoned).

**Share only what has run out.** Below the common rate nobody is counted, so one address may have all of it. With 150
followers starting together on the address of four validators of one core each, no node logged that it rationed anyone.
That run says nothing about times: the machine was overloaded, and it missed its limits on duty and block rate.

**Validators prove what they are.** Knowing them by address fails behind NAT and on one machine. A handshake would cost a round
trip, which is what a joiner has least of. A signature of the address being called travels with the first request, is
checked once for a connection, and cannot be used elsewhere by the node that receives it.

**A message carries its own charge.** The mesh's queues belong to the library, count messages, and have one limit on length
for all channels. A limit for each channel would need the library's framing, and still give 8,000 times the longest piece of a block.
Wrapping the buffer instead charges it until its last slice is dropped, in whichever queue. Past its share a peer's message is
dropped and the peer not paused, since what it holds may be released only by its next message.

**The door evicts.** The library refuses newcomers when it is full, which is the wrong end: a validator's first message is signed
and comes at once, and a stranger's never can be. We see that it was good by the handshake's first write.

**False replies.** A lie of 631 KB made 2 million nodes and took 89 MB; the 200 MB that we had reasoned was for a limit that
no request reaches. It is now cut at a million nodes, 45 MB. Hashing once without building would end it, at the price of a second
decoder, which we thought the greater risk.

## What we got wrong

- Fair parts are no bound. Work is paid for after it is done, so 4,000 origins each had a first helping of 100 calls, and that
  was 20 s of a core. Hence the ceiling, past which all wait in one queue.
- That queue would also hold a validator, which is a stranger until it has been read. Hence the 512 bytes that need no turn.
- What we do not read, the kernel keeps. The machine's sockets took 1,698 MB under pings from 4,000 addresses; closing what has
  waited 2 s made it 1,394 MB, and shrinking the buffer of a waiting connection 740 MB. The attacker's own are in that too.
