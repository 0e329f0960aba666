# The dearest form of every request

Blocks on the state port and all of the API are now paid for from the same per-origin ration that the state port's reads use, and the API's CPU time is
measured, not estimated. Before, 16 addresses that asked for heads, or for blocks as JSON, left a bystander 0 answers of 11. Now it gets 11 of 11.
[SECURITY.md](../SECURITY.md#the-dearest-requests) has the table.

## How it came about

After [one request](paying-for-work.md) had stopped a server, we read every service and route for its dearest form, and attacked with that. Most had a bound on
their total, and a queue in order of arrival in front of it. Such a bound protects the node's votes, and gives the whole service to whoever sends most.

| | What was wrong |
|---|---|
| `head`, with blocks | One queue, with no timeout, for validators and strangers. A joiner's first request for a block waited behind all of an attacker's |
| `blocks` | One queue, with a timeout of 1 s, so a flood got everybody empty replies. A caller that hung up during the read paid for 64 KiB of up to 4 MB, and freed the queue for the next read |
| A request that waits for a version | It woke every 4 ms, and that was not billed |
| The API's CPU time | No sender had a budget. Blocks and searches each had one queue in order of arrival |
| The API's room for bodies | One address could fill all 16 MiB with 29 unfinished batches, and every payment was then refused |

**Why the tests missed it.** The attacks were judged by the victim's votes, CPU and heap, and every one of those was fine. Nobody else asked the victim for
anything. `kestrel-lab attack` now has a bystander, who uses the attacked service once a second from another address.

## The options

**A limiter for each of them** would have been five more of a kind that the code already had too many of. The state port's ration already shares a rate between origins once it
has run out, so it is now public, and the chain's three pacers are gone.

It lacked one thing. Work is paid for afterwards, so a thousand connections from one address could each start a long request before the first bill. An origin may now have only so much long
work under way. That turns each queue in order of arrival into turns by origin, with no change to the queue.

**One long request at a time for each address** was the first design. But a batch of transfers waits for its senders' accounts, which on a joiner is a round trip, so one client could have sent
ten a second. A body therefore counts by its size, and an address may have a full batch's worth under way.

**A price for each route** would be wrong as soon as a route changed, which is how the request by hash went wrong. The CPU clock of each thread that works for a connection is read instead,
and a blocking thread reports its own time, so hanging up saves nothing. A new route is covered without any code. Only account queries have a fixed price on top, of 15 µs, which is an estimate, because one walk of the store serves many.

**Refusing** a request that is over its share costs nearly as much as answering a cheap one, and a client would just send it again. It waits instead, and so does its connection.

**What failed.** The state server leaves one part of its rate over, so that its debt falls back from the limit. The same change to the ration gave that part to whoever had most connections:
of two floods, the one with 500 got 12,970 units and the one with 5 got 6,020. It was taken back. So under a flood of large replies a bystander can wait about a second for a head.

## What remains

- The API's rate is half of the cores even when they are idle. On one core a flood of queries got 18,400 answers a second before, and gets 11,000 now.
- The measure leaves out the runtime's own work and the kernel's handling of packets. Floods of cheap requests took 58 to 71% of a core, and not 50%.
- Some places still go to whoever comes first: the 256 streams of events, the 256 queries that wait for a height, the slots for new blocks, and the turns of the service `executed`. Those who lose
  them can poll, try again, ask without a slot, or ask a validator. And 29 addresses can still hold all the room for bodies.
- Replies to the fill are paid for, but stay in memory until they are read. With that bound of 256 MiB full, and after other attacks, the heap rose from 450 MB to 1.0 GB.
