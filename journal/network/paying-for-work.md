# Paying for work as it is done

- **Decision.** A request for state is charged step by step, on the thread that does the work. It is stopped between
  steps if its caller has gone, or has used more than its share. Anonymous callers have their own budgets, threads and
  cache, apart from those of validators.
- **Main figure.** One anonymous request of 156 KB used to cost a server 16 s of CPU. One such request to each of three
  servers delayed a joiner's duty to 50 s. Under a lasting attack, a joiner is now on duty in 1.94 s.
- **Status.** Current. It replaced the sharing and billing of [the first design](../joining/serving.md). Its own rule for sharing
  is now that of [the common rate limiter](two-limiters.md), and [a stranger also pays for the
  disk](paying-for-the-disk.md).

## How it came about

A request may name 4,096 trie nodes by position and hash, and the store looked for each under all of its 121 versions.
The request paid a deposit of 10 µs for each node. The real cost, about 4 ms for a node that does not exist, was billed
when the work was over. That had three consequences, all seen at `487d791` with 5 million accounts:

- The work could not be stopped. On a server with one core, it held the only thread for queries.
- The task that waited for the reply wrote the bill. If the caller hung up, that task was gone. The thread worked on,
  and only the deposit was paid.
- A server has one *account* for each purpose: witnesses, queries, and downloads of the state (*fills*). The debt
  belonged to the account and not to the caller. After one such request from a validator, the server refused everybody's
  witnesses for 38 s.

[The entry on serving](../joining/serving.md) listed this as a known weakness: "can overdraw the budget once". Nobody had worked
out by how much.

**Why the tests missed it.** In the simulator, work takes no time, so CPU time was never billed there. Its stores also
keep only 4 or 8 versions. The attacks on real processes asked only for paths. They checked the victim's own votes,
which were on time, and never whether anybody else was still served.

## Two more defects, found by the new tests

With that request dealt with, a flood of ordinary ones still did harm. We saw both defects in the simulator, at
`487d791`:

- **128 anonymous callers shut out a validator's queries and its fill.** Their requests were served as queries, from the
  same account as a joining validator's. Near the end of the budget, only callers that had had less than the average
  were admitted. But among many equal attackers, about half always have had less. So the debt rose to the limit at which
  everybody is refused.
- **Whoever kept a more urgent account busy stopped all fills**, since everything that it spent was also charged to the
  less urgent accounts.

## The options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Allow fewer nodes in a request, or ask a larger deposit | 4 ms a node would price honest requests out, and the next expensive request would need its own number |
| Make the store's lookup cheap | Worth doing, but the server would still trust every estimate |
| A fair queue in place of refusals | A caller has other peers, and one that waits in a queue is only late |
| **Steps, charged by the thread that does them** | Chosen. It needs no estimate to be right |

A search by hash runs for 1 ms, and then goes to the back of its queue. Requests for paths and subtrees remain one step,
because the size of their replies bounds their work. Cutting a witness into steps would also cost each honest request a
merge. The task and the thread both hold the request's bill, and whichever ends last closes it.

Sharing now works as in [the state port's rate limiter](bounds.md). Each caller has a debt of its own, which grows by
its cost times the number of callers plus one. That debt counts only once the account owes half of its burst. The extra
share makes the account's debt fall, so that it does not stay at the limit. The larger a request is compared with its
caller's share, the sooner it is refused. The smallest requests are admitted until the account owes twice its burst.

More urgent work now takes at most three quarters of an account's rate. The price is that the budget is no longer one
strict total, since each less urgent account keeps a quarter. A flood of anonymous requests at a validator can take 1.25
budgets, which is half of a core, on threads that give way to votes.

**Two wrong guesses.** At first nobody was admitted beyond the burst. But each of 128 callers is within its share until
it has had one step, and together those steps exceed the burst. Under the attack on real processes, an honest client was
refused 2 times of 11.

And at first, more urgent work could be charged to the other accounts up to two seconds in advance, as before. The fill
then repaid that at a quarter of its rate. In the first 10 s of a flood, it got 13 MB of the 25 MB that it was due. One
second in advance is enough for a block's witnesses.

## On real processes

Four validators, 5 million accounts, 121 versions and 3,000 transfers a second. Each of the three servers is attacked
from 16 addresses on 64 connections, from 5 s before the join until 100 s after it. One run each, on a shared machine of
32 cores.

    target/release/kestrel-lab run scenarios/attacks/by-hash.toml --out out/by-hash

| | Load average | Duty | Votes on time | Good answers |
|---|--:|--:|--:|--:|
| `by-hash` at `487d791`, a core for each node | 21 to 34 | never | 83 of 83, from the first that was on time | 19% |
| `by-hash` now | 60 to 73 | 1.99 s | 98 of 98 | 100% |
| `by-hash-validator` now: with a validator's key, and strangers who hang up. The fill took 10.2 s | 35 to 59 | 1.87 s | 98 of 98 | 100% |
| `by-hash` at `1016c8a`, with the new store and a core for each node | 16 to 28 | 1.94 s | 98 of 98 | 100% |

In the second and third runs no cores were idle, so the nodes were not pinned, and had the budget of eight cores. On one
core, a server under this attack used 63% of it, against 99% before. An honest client was served 11 times of 11, where
before it was never served.

The attack's first form sent 100 requests at once on each connection. The state port's rate limiter let them in so
slowly that the servers hardly worked, and the scenario passed for the wrong reason.

## What remains

- Anonymous callers are told apart by address, and each address gets up to eight shares. Sixteen addresses leave an
  honest follower a 130th of the budget.
- Time spent waiting for the disk is not billed. The size of the replies bounds it only loosely.
