# Paying for work as it is done

A request for state is charged step by step, on the thread that does the work, and is stopped between steps when its
caller has gone or is over its share. Strangers have accounts, threads and a cache apart from validators. Before, one
anonymous request of 156 KB cost a server 16 s of CPU, and one to each of three servers put a joiner's time to duty at 50 s.

## How it came about

A request may name 4,096 nodes by position and hash, and the store looked for each under all of its 121 versions. The
request paid a deposit of 10 µs a node, and the real cost, about 4 ms for a node that is nowhere, was billed when the work
was over. Three things followed, all seen at `487d791` with 5 million accounts:

- The work could not be stopped, and held the only thread for queries of a server with one core.
- The bill was written by the task that waited for the reply. If the caller hung up, that task was gone, the thread
  worked on, and only the deposit was paid.
- The debt was the account's and not the caller's. After one such request from a validator, the server refused everybody's
  witnesses for 38 s.

[serving.md](serving.md) listed this as a known weakness: "can overdraw the budget once". Nobody multiplied it out.

**Why the tests missed it.** The simulator does work inline, where it takes no time, so CPU time was never billed there,
and its stores keep 4 or 8 versions. The attacks on real processes asked only for paths. They judged the victim's own votes, which
were on time, and never whether anybody else was still served.

## Two more defects, found by the new tests

With the dear request out of the way, a flood of ordinary ones still did harm. Both were seen in the simulator, at `487d791`:

- **128 strangers shut a validator's queries and its fill out.** Strangers' requests were served as queries, from the same
  account as a joining validator's. Near the end of the budget, callers that had had less than the average were admitted.
  Of many equal attackers about half always have, so the debt rose to the limit at which everybody is refused.
- **Whoever kept a more urgent account full stopped the fill for good**, since all that it spent was passed on.

## The options

Only the chosen one was built. The others were rejected by reasoning.

| | |
|---|---|
| Allow fewer nodes in a request, or ask a larger deposit | 4 ms a node would price honest requests out, and the next dear request would need its own number |
| Make the store's lookup cheap | Worth doing, but the server would still trust every estimate |
| A fair queue in place of refusals | A caller has other peers, and one that waits in a queue is only late |
| **Steps, charged by the thread that does them** | Chosen. It needs no estimate to be right |

A search by hash runs for 1 ms and then goes to the back of its queue. Paths and subtrees remain one step, because their work is
bounded by their replies, and cutting a witness into steps would cost each honest one a merge. The task and the thread both hold
the request's bill, and whichever ends last closes it.

Sharing now works as in the state port's ration. Each caller has a debt of its own, which grows by its cost times the number of callers
plus one, and counts only once half of the burst is owed. The spare part makes the account's debt fall, so it does not rest at the
limit. The larger a request is beside its caller's part, the sooner it is refused, and the smallest get in until twice the burst is owed.

More urgent work takes at most three quarters of an account's rate. The price is that the budget is no longer one strict sum: with
every account full, each lesser one keeps a quarter. A flood of strangers at a validator can take 1.25 budgets, which is half of a core, on threads that give way to votes.

**Two wrong guesses.** At first nobody was admitted beyond the burst. But each of 128 callers is within its share until it has had a step, and together those
steps pass the burst. A bystander was refused 2 times of 11 under the attack on real processes.

And at first more urgent work could be passed on two seconds in advance, as before. The fill then repaid that at a quarter
of its rate, and got 13 MB of the 25 MB that it was due in the first 10 s of a flood. One second in advance is enough for a block's witnesses.

## On real processes

Four validators, 5 million accounts, 121 versions and 3,000 transfers a second. Each of the three servers is attacked from 16 addresses on 64 connections, from 5 s before
the join until 100 s after it. One run each, on a shared machine of 32 cores.

    target/release/kestrel-lab run scenarios/attacks/by-hash.toml --out out/by-hash

| | Load average | Duty | Votes on time | Good answers |
|---|--:|--:|--:|--:|
| `by-hash` at `487d791`, a core for each node | 21 to 34 | never | 83 of 83, from the first that was on time | 19% |
| `by-hash` now | 60 to 73 | 1.99 s | 98 of 98 | 100% |
| `by-hash-validator` now: with a validator's key, and strangers who hang up. The fill took 10.2 s | 35 to 59 | 1.87 s | 98 of 98 | 100% |
| `by-hash` at `1016c8a`, with the new store and a core for each node | 16 to 28 | 1.94 s | 98 of 98 | 100% |

In the second and third runs no cores were idle, so the nodes were not pinned and had the budget of eight. On one core a server under this attack took 63% of it, against 99% before, and a bystander
was served 11 times of 11, against none.

The attack's first form sent 100 requests at once on each connection. Under the state port's ration they arrived so slowly that the servers hardly worked, and the scenario passed for the wrong reason.

## What remains

- Strangers are told apart by address, with eight shares each. Sixteen addresses leave an honest follower a 130th of the budget.
- Time spent waiting for the disk is not billed. The bytes of the replies bound it only loosely.
