# A trusting period

**Decision.** Nodes and clients refuse a validator set that was last known to be in office longer ago than a period set in genesis, by default 14 days. A node measures that from the
last time that it was *current*, and keeps a checkpoint of its own to prove it. It costs one small file a minute, and nothing on a chain without a period.

## The problem

A quorum of keys that retired long ago can make up a history in which they never retired, and nothing in it gives them away. [A test has shown that forgery](headers-and-set-changes.md#what-1000-changes-cost) from the
start, and a checkpoint cures it. But nothing told anyone when a checkpoint was needed, and a checkpoint did not say how old it was.

## When is a node's own state recent?

The period must never stop a node whose own state is recent. Only the last option was built (`cee79a1`).

| Measure from | Why not |
|---|---|
| The newest block's timestamp | One leader chooses it, and any time in the past is valid. A faulty leader could keep every node from restarting while its block is the newest |
| The latest timestamp of the last few dozen blocks | A joiner may hold one block. And on a halted chain it would stop every validator, although they still hear each other |
| The time of the last change to a file | Copying a backup makes old data look new |
| The last new block, on a running node | An attacker who feeds it one true old block a day keeps it alive for ever, while its set grows old |
| **The last time that it was current** | A quorum of its newest set has then just signed a nonce of its own. That is the very fact that the period is about |

A running node counts on the monotonic clock, so a wall clock that jumps cannot stop it. A machine that is suspended for the whole period may therefore go on. At a start there is only the wall clock, and the error names it.

The time is kept together with the set that it is about. Otherwise a node that had lost its file of handovers would fall back to genesis, and believe that on the strength of a recent time. It now begins from its own checkpoint in that case.

That file solved a problem which had been overlooked. `kestrel balance --home` verifies from the home's genesis, so it would have stopped working two weeks after the chain began, on a perfectly healthy node. So
would `validator checkpoint`, the command that makes a newer checkpoint. Both now turn to the node's own.

## Clients

A client has no polls, so it does use timestamps: each header that it verifies under its *newest* set raises the time. A faulty leader can only fail to raise it, or raise it by the hour that validators
allow. A header under an earlier set does not count, because those are the keys that may have leaked. Each set has its own time, so a stream of payments that is behind saves a checkpoint that is as old as it really is.

## Smaller decisions

- **Accepting is for one start or one call.** A setting in the configuration would be set once and forgotten. `init --accept-expired` writes a checkpoint of that moment, so the service can start with no flag.
- **A checkpoint must be named in the settings.** Reading any `checkpoint.json` in the home was the first plan. But `kestrel validator checkpoint > checkpoint.json`, run in the home, would have left an empty file that stops the node.
- **Genesis now holds the time of its making**, so the same command gives another chain each time. `--founded` fixes the time, and refuses one given in milliseconds, which would never expire.
