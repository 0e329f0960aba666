# Serving state

- **Decision.** A node serves state to its peers within one budget for bytes and CPU time. A request beyond the budget
  is refused at once, and is not queued. Witnesses, which votes wait for, come before queries, and queries come before
  background downloads (*fills*).
- **Main figure.** With a budget of 10 MB a second and a fill that asked for 50, a witness and a query still got all
  that they asked for (simulated).
- **Status.** Partly replaced. The rules for sharing and billing gave way to [paying for work as it is
  done](../network/paying-for-work.md). The entries on [many joining validators](herds.md) and [followers](swarm.md) add to it.

## The problem

A validator serves strangers with the same core that its own vote needs, and a hundred of them may come at once. Most of
this entry is reasoned, and was checked in simulation.

## Refuse, do not queue

A queue with priorities was the obvious design. But the asking node has other peers, and waiting in our queue only makes
it late. So a request is either admitted at once, or told when to come back. Admitted work goes to a thread for its
purpose, and the thread for fills has a low priority.

Bytes and CPU time form one budget: a request costs whichever is the larger share of one second's allowance. CPU time is
read from the thread's own clock, so waiting for the disk or for the core is not billed. What witnesses spend also
counts against queries and fills, and what queries spend counts against fills. That gives the order of priority without
a scheduler. Anyone is served until half of the allowed burst has been used. After that, only callers that have had less
than the average are served.

We simulated 10 s with a budget of 10 MB a second:

| Callers | What they got |
|---|---|
| Three fills, asking 50, 2 and 1 MB a second | the modest two all that they asked, the greedy one the rest (70 to 77 MB) |
| A fill asking 50, a witness 5 and a query 2.5 | the witness and the query all that they asked, the fill under 30 MB |

A deposit is charged in advance, or a burst of requests would be admitted before the first was billed. A caller that
hangs up forfeits it. **This had a bug.** Debt was capped, and the deposit was then refunded in full, so one very large
request erased the debt that it had caused. A test of the refusal `busy` found it. Now only the debt that is passed on
to a less urgent purpose is capped.

When the server's own vote is late, its budget is halved, and grows back over ten seconds. Witnesses always keep half of
theirs, since other validators' votes wait for them.

## Build once

Identical requests within a second share one reply, even while it is being built. That helps less than we had hoped
(reasoned). Joiners soon hold different parts of the state, so their requests for witnesses differ. They also start
their fills in different places on purpose. What they really share is the block's own witness, which the store keeps in
memory, and from which any part can be cut.

## Joiners serve each other

A node's status says which 256ths of the key space it holds completely, and a fill treats that node as a full one for
those parts. We simulated eight joiners with 200,000 leaves, and one full node with a budget of 2 MB a second. They took
under four copies of the state from it, and 5.9 before [the fill stopped planning far ahead](fill.md). Two peers that
each hold one half are enough for a joiner to complete.

## Parking

A request for a version that the server is just about to reach waits for up to 300 ms. A refusal would cost the asking
node a round trip, and every other server is probably just as far behind. The request checks the store every 4 ms, so
the store needs no way to notify it.

## Known weaknesses

- Callers are not authenticated, and say for themselves what a request is for. One address gets at most eight shares,
  but many addresses can crowd out honest joiners. They cannot take more than the budget from the validator.
- A request by hash makes the store look under every kept version. It is billed afterwards, so one of 4,096 unknown
  nodes can overdraw the budget once. This proved far worse than it sounds, and [has been mended](../network/paying-for-work.md).
- The `drip` mode of the test adversary delays a whole reply; it does not trickle bytes on the socket. The asker's
  timers cover whole calls, so it cannot tell the difference.

## The rule in detail, at `fae65c84`

A request is [charged step by step](../network/paying-for-work.md), and stops if its caller hangs up. Once the budget or
the 512 places of a purpose run out, the callers that have had the most get `busy`.
Waits for the disk [are charged too](../bugs/network/bug-validator-took-the-disks.md), unless the node needs those reads itself or the reply is a long subtree.
A node whose own disk is too slow answers `busy` to most requests for paths that need it.
