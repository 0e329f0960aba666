# Clients send their time, so that a node notices a hidden pause

**A node polls before it answers if a client's clock, or its own wall clock, has gained over 2 s on the clock of its leases.** A query with a right clock still takes under 1 ms, and a clock that is an hour ahead costs one poll.

## The problem

A host can pause a virtual machine so that its clocks miss the pause. The node's lease then seems to run on, and for 3.5 s it answers from an old height.
Until a message comes, it cannot know. [A poll for each query](../bugs/chain/bug-old-answer-after-a-hidden-pause.md) took 501 ms, and failed 2,485 of 6,000 queries of 600 clients. But the query is itself a message, and its sender was not paused.

## Where the time goes

| Option | Verdict |
|---|---|
| A query parameter | Nodes of `728ee5cb` refuse unknown ones, and each URL would be new to a cache |
| A header of its own | A browser sends a preflight for each URL, which doubles the round trips. A proxy with its own rules for CORS may refuse it |
| `Date` | Browsers forbid scripts to set it |
| **A parameter of `Accept`** | It needs no preflight, proxies pass it on, and older nodes ignore it |

Only the last was built.

## A wrong clock

No clock is believed: the most that one can cause is a poll. All requests that wait share one poll at a time, which takes one of the 256 places, and a node polls at most twice a second for all its callers.

But a node whose own clock is 3 s slow would poll for every query. So it remembers by how much a clock was ahead at its last poll. Kept for the whole node, that would let one client with a clock a year ahead
hide every pause from all others. Kept for an address or a connection, it would do so behind a proxy. So a client names its clock with a random number, and the node keeps 4,096 of those.

One follower of four validators, on one machine, in one run:

| The client's time | Median | Worst |
|---|--:|--:|
| None | 0.6 ms | 4 ms |
| Right | 0.8 ms | 7 ms |
| An hour ahead, named | 0.6 ms | 4 ms |
| An hour ahead, not named | 501 ms | 505 ms |
| The same from 600 clients, 6,000 queries, of which none failed | 937 ms | 1,533 ms |

The first version refused a request whose poll failed. Reading it again showed that the fifth follower in a line, which can poll for itself and not for callers, would then refuse for good after one step of its clock.
A request now waits at most 5.5 s. By then every lease from before it has ended, so the usual check is right again.

## The node's own wall clock

The old test hid the pause from the steady clocks only, as when a host or NTP sets the wall clock on waking. Comparing the client's time with the wall clock would have missed just that case.
So both are compared with the clock of leases, and a forward step of the wall clock costs one poll. That protects requests without a time too.

## What remains

A request without a time still gets an old answer after a pause that none of the node's clocks shows. So does a client whose clock lags the node's by as much as the pause. `kestrel balance` checks a poll of its own, and is never misled.

The tests are in `cli/tests/cli/suspension.rs` and `node/src/http/pauses.rs`.

## The rule in detail, at `fae65c84`

A node that was paused so that none of its clocks shows it, as in a virtual machine, takes itself for current for up to 3.5 s. So the clients send their time:

    Accept: */*;kestrel-time=1799143200000;kestrel-clock=9f3c61d2a07b55e4

If that is over 2 s ahead of the node's wall clock, the node takes a poll before it calls an account, a set or a transfer's status current. That takes about half a second, and at most 5.5 s.
The time is in milliseconds since 1970. `kestrel-clock` is an optional random number that names the clock, so that one which stays ahead costs only one poll.
This finds no pause that is shorter than the time by which the client's clock lags the node's. Only a poll of your own rules out every pause.
