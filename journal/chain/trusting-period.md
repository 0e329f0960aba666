# A trusting period

- **Decision.** Nodes and clients refuse a validator set if it was last known to be in office longer ago than the
  *trusting period*. Genesis sets that period, by default to 14 days. A node measures it from the last time that a
  quorum confirmed its newest block, and saves a checkpoint of its own as evidence.
- **Main figure.** It costs one small file a minute, and nothing on a chain without a period.
- **Status.** Current.

## The problem

A quorum of keys that left the set long ago can invent a history in which they never left, and nothing in that history
gives them away. [A test has shown that forgery](headers-and-set-changes.md#what-1000-changes-cost) from the beginning,
and starting from a recent checkpoint prevents it. But nothing told anyone when a checkpoint was needed, and a
checkpoint did not say how old it was.

## When is a node's own state recent?

The period must never stop a node whose own state is recent. Only the last option was built (`cee79a1`).

| Measure from | Why not |
|---|---|
| The newest block's timestamp | One leader chooses it, and any time in the past is valid. A faulty leader could keep every node from restarting while its block is the newest |
| The latest timestamp of the last few dozen blocks | A joiner may hold one block. And on a halted chain it would stop every validator, although they still hear each other |
| The time of the last change to a file | Copying a backup makes old data look new |
| The last new block, on a running node | An attacker who feeds it one true old block a day keeps it alive for ever, while its set grows old |
| **The last time that it was current** | A quorum of its newest set has then just signed a nonce of its own. That is the very fact that the period is about |

A running node counts the period on the monotonic clock, so a wall clock that jumps cannot stop it. A machine that is
suspended for the whole period may therefore go on. At a start, only the wall clock is available, and the error message
says so.

The time is saved together with the set that it refers to. Otherwise a node that had lost its file of set changes would
fall back to the genesis set, and would believe that set because of the recent time. In that case it now begins from its
own checkpoint.

That checkpoint also solved a problem that we had overlooked. `kestrel balance --home` verifies answers starting from
the genesis file in the node's home. So it would have stopped working two weeks after the chain began, on a perfectly
healthy node. So would `validator checkpoint`, the command that makes a newer checkpoint. Both now use the node's own
checkpoint.

## Clients

A client cannot ask a quorum, so it does use timestamps. Each header that it verifies under its *newest* set advances
its time. A faulty leader can only fail to advance it, or advance it by the extra hour that validators allow. A header
under an earlier set does not count, because those are the keys that may have leaked. Each set has its own time, so a
stream of payments that is behind saves a checkpoint that shows its true age.

## Smaller decisions

- **An expired set can be accepted only for one start or one call.** A setting in the configuration would be set once
  and forgotten. `init --accept-expired` writes a checkpoint dated at that moment, so the service can then start with no
  flag.
- **A checkpoint must be named in the settings.** Our first plan was to read any `checkpoint.json` in the node's home.
  But running `kestrel validator checkpoint > checkpoint.json` in the home would then have left an empty file that stops
  the node.
- **Genesis now holds the time of its creation**, so the same command gives a different chain each time. `--founded`
  fixes that time. It refuses a value in milliseconds, which would never expire.
