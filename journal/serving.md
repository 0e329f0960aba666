# Serving state

**Problem.** A validator serves strangers with the core that its own vote needs, and a hundred may come at once. Most of this page is reasoned and checked in simulation. [herds.md](herds.md) and [swarm.md](swarm.md) say what large herds added, and [paying-for-work.md](paying-for-work.md) how the rule for sharing and the billing below were replaced.

## Refuse, do not queue

A queue with priorities was the obvious design. But an asker has other peers, and one that waits in our queue is only late. So a request is admitted at once or told when to come back, and admitted work goes to a thread of its own
purpose, the fill's at a low priority.

Bytes and CPU time are one budget: a request costs whichever is the larger share of a second. CPU time is the thread's own clock, so waiting for the disk or for the core is not billed. What witnesses spend also counts against queries and the fill,
and what queries spend against the fill. That gives the order without a scheduler. Anyone is served until half of the allowed burst is owed, and after that only callers that have had less than the average.

With a budget of 10 MB a second, for 10 s of simulated time:

| Callers | What they got |
|---|---|
| Three fills, asking 50, 2 and 1 MB a second | the modest two all that they asked, the greedy one the rest (70 to 77 MB) |
| A fill asking 50, a witness 5 and a query 2.5 | the witness and the query all that they asked, the fill under 30 MB |

An estimate is charged in advance, or a burst would get in before the first bill; a caller that hangs up pays it. **A bug:** debt was capped, and the deposit was then refunded in full, so one very large request wiped out what it had run up.
A test of the `busy` refusal found it. Now only debt passed on to a less urgent purpose is capped.

A late vote halves the budget, which grows back over ten seconds. Witnesses always keep half of theirs, since other validators' votes wait for them.

## Build once

Identical requests within a second share one reply, also while it is being built. That helps less than we had hoped (reasoned): joiners soon hold different parts, so their witness requests differ, and they start their fills in different places on purpose.
What is really shared is the block's own witness, which the store keeps in memory for any stripe to be cut from.

## Joiners serve each other

A probe's answer says which 256ths of the key space are complete, and the fill treats such a peer like a full one for those. Eight joiners on one full node with a budget of 2 MB a second, 200,000 leaves, took under four copies of the state from it
(simulated; 5.9 before the change to surveying in [fill.md](fill.md)). Two peers that each hold a half are enough to complete.

## Parking

A request for a version just ahead of the server waits up to 300 ms, since a refusal would cost the asker a round trip and every other server is probably in the same place. It polls every 4 ms, which spares the store a notifier.

## Known weaknesses

- Callers are not authenticated, and say for themselves what a request is for. One address gets at most eight shares, but many addresses can crowd out honest joiners. They cannot take more than the budget from the validator.
- A request by hash makes the store look under every kept version. It is billed afterwards, so one of 4,096 unknown nodes can overdraw the budget once. This proved far worse than it sounds, and [has been mended](paying-for-work.md).
- The `drip` mode of the test adversary delays a whole reply; it does not trickle bytes on the socket. The asker's timers cover whole calls, so it cannot tell the difference.
