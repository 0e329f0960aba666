# The most expensive form of every request

- **Decision.** Requests for blocks, and the whole HTTP API, are charged to the same rate limiter that guards the rest
  of the state port. It shares capacity by source address. The API's CPU time is measured, and not estimated.
- **Main figure.** Sixteen addresses that asked for the newest block, or for blocks as JSON, left an honest client 0
  answers of 11. It now gets 11 of 11.
- **Status.** Current. [SECURITY.md](../runs/attacks.md#the-most-expensive-requests) has the table of attacks. The limiter
  has since been [rebuilt](two-limiters.md), and 29 addresses can no longer hold the memory for request bodies.

## How it came about

After [a single request](paying-for-work.md) had stopped a server, we read every service and route to find its most
expensive form, and attacked with that. Most services had a limit on their total work, with a first-come queue in front
of it. Such a limit protects the node's votes, but gives the whole service to whoever sends the most.

| Service | What was wrong |
|---|---|
| `head`, with blocks | One queue, with no timeout, for validators and strangers. A joiner's first request for a block waited behind all of an attacker's |
| `blocks` | One queue, with a timeout of 1 s, so a flood got everybody empty replies. A caller that hung up during the read paid for 64 KiB of up to 4 MB, and freed the queue for the next read |
| A request that waits for a version | It woke every 4 ms, and that was not billed |
| The API's CPU time | No sender had a budget. Blocks and searches each had one queue in order of arrival |
| The API's room for bodies | One address could fill all 16 MiB with 29 unfinished batches, and every payment was then refused |

**Why the tests missed it.** We had judged attacks by the victim's votes, CPU and heap, and all of those were fine.
Nobody else asked the victim for anything. `kestrel-lab attack` now has a *bystander*, an honest client that uses the
attacked service once a second from another address.

## The options

**A limiter for each service** would have added five more of a kind of which the code already had too many. The state
port's limiter already shares a rate among addresses once that rate has run out. So we made it public, and deleted the
three limiters of the `chain` crate.

It lacked one thing. Work is charged afterwards, so a thousand connections from one address could each start a long
request before the first was charged. An address may now have only a limited amount of long work under way. That makes
the addresses take turns in each first-come queue, with no change to the queue itself.

**One long request at a time for each address** was the first design. But a batch of transfers waits for its senders'
accounts, which on a joiner takes a round trip. One client could then have sent only ten batches a second. So a request
counts by the size of its body, and an address may have a full batch's worth under way.

**A price for each route** would be wrong as soon as the route changed, which is how the request by hash went wrong.
Instead we read the CPU clock of each thread that works for a connection. A blocking thread reports its own time, so
hanging up saves the caller nothing. A new route is covered without any code. Only account queries have a fixed price on
top, of 15 µs. That is an estimate, because one walk of the store serves many queries.

**Refusing** a request that is over its share costs nearly as much as answering a cheap one, and the client would just
send it again. So the request waits, and so does its connection.

**What failed.** The server of state leaves one share of its rate unallocated, so that its debt falls back from the
limit. We made the same change to this limiter, and it gave that share to whoever had the most connections. Of two
floods, the one with 500 connections got 12,970 units, and the one with 5 got 6,020. We reverted it. As a result, under
a flood of large replies, a bystander can wait about a second for the newest block.

## What remains

- The API may use half of the cores, even when the rest are idle. On one core, a flood of queries got 18,400 answers a
  second before, and gets 11,000 now.
- The measurement leaves out the async runtime's own work, and the kernel's handling of packets. So floods of cheap
  requests took 58 to 71% of a core, and not 50%.
- Some resources still go to whoever comes first: the 256 streams of events, the 256 queries that wait for a height, the
  subscriptions to new blocks, and the turns of the service `executed`. A caller that loses one can poll, try again, ask
  without a subscription, or ask a validator. And 29 addresses can still hold all the memory for request bodies.
- Replies to a joiner's download are charged, but stay in memory until they are read. With their limit of 256 MiB
  reached, and after other attacks, the heap rose from 450 MB to 1.0 GB.
