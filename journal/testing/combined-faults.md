# Faults in combination

- **Decision.** Random fault scenarios pile several faults on the same few nodes, across changes of the validator set
  and beside Byzantine validators. The independent checker, which judges each run's record, no longer excuses a node for
  having skipped blocks or for having a wrong clock.
- **Main figure.** The earlier 80 fault runs had all passed on code that could fork. The new runs found six more
  defects. After the fixes, 200 runs with a new seed broke no promise: 199 passed at once, and one after a correction of
  the checker.
- **Status.** Current. [A later entry](faults-on-partial-state.md) removed two more excuses, and made the faults hit
  nodes that hold only part of the state.

Another 200 runs at a later commit broke no promise either, though the checker excused old answers in two of them.
[docs/promises.md](../../docs/testing.md#the-faults) describes the scenarios, has every batch, and defines the
checks that are named here, such as `fresh` and `duty`.

Some terms: the *fill* is a node's background download of the state, and `fill` in its status is the share that it
holds. A node *jumps* when it takes a newer root without executing the blocks in between. It is *current*, and may
answer, for a short *lease* after validators have confirmed in a *poll* that no newer block is final. A *drawn* run is
one that is generated from a random seed.

## Why 80 runs missed the defects

All 80 fault runs at `aee5635` passed. An audit of `487d791` then forked the chain with one fast clock, halted it with
one faulty validator, and found that restarts lost state.

| Defect | Why no run saw it |
|---|---|
| A block that a fast clock had stamped ahead looked new later, and made stale nodes believe that they were current | It takes a wrong clock, a kill, a change of the set, wipes and a partition, in that order. Only 4 of the 80 runs were random. Those gave each node one fault a round and never changed the set. The checker also excused every answer of a node whose own clock was wrong |
| One leader halted the chain with a timestamp that only some voters accepted | No mode of `--misbehave` lied about anything in consensus but the state root |
| The third restart that skipped blocks dropped verified state | No scenario skipped blocks more than twice in a fill. And the checker compared only `fill`, which falls to 0 at every jump, so it excused any fall after one |
| A power cut undid progress that had been reported | `kill -9` loses no write. On separate machines the checker allowed a fall of 2%, because the documents allowed 1% |
| A restart turned a final transfer into a 404 | The lab never asked for a transfer by its id |

So the tests had three kinds of gap: a fault that the lab could not cause, a question that it never asked, and an excuse
that covered more than its reason justified. The last is the worst, because the run looks as if it had checked. We had
also drawn the list of promises from documents that described the node as it was, including its shortcomings.

## Seeing state that is lost under a jump

| Option | Verdict |
|---|---|
| Audit the node while it is cut off after a jump | Reasoned, and dropped. Old state answers nothing until it has been compared with the new root, which takes a peer |
| Read the store's files | Dropped. The checker would share the node's format, and that is about to change |
| **Add up the bytes that the fill receives on one disk** | Chosen. What was lost must be fetched again, and the record says how much the skipped blocks changed |

The scenario `joiner-jumps` stops a joiner cleanly eight times, each time after it has fetched another tenth of a
million accounts. The checker allows its fill 43.5 or 43.6 MB in all.

| Build | Runs | Bytes that the fill received | Runs that the checker failed |
|---|---|---|---|
| `487d791` | 7 | 43.1, 44.5, 44.8, 45.7, 46.3, 47.5 and 48.1 MB | 6 |
| `7294468`, with the fix | 5 | 36.9 to 37.8 MB | 0 |

The fill starts at a random place, so the old build loses more in some runs than in others, and one run stayed under the
bound. Our first scenario had six stops, each after a fifth of the state, and passed on the old build at 40.8 MB. Two of
its waits had ended at once, because they read the value of `fill` from before the jump.

## A power cut on one machine

The lab preloads a library into each node. That library now logs each file's length at every write and sync, and a
simulated power cut truncates each file to its length at the last sync. That is one of the outcomes that a real cut can
have, and it needs no knowledge of the files' formats. A file system that drops unsynced writes would also undo
overwrites and renames, but it needs root or FUSE, and we did not build it.

The scenario `power-cuts` failed on `487d791` in 6 of 6 runs, and once lost 2.3% of the state. With the fix it passed 6
of 6.

## Drawing faults that meet

Independent random steps rarely come in the order that the fork needed (reasoned, not measured). So four rounds of
faults in ten follow an outline. In it, some validators are off during a change of the set, and come back in a partition
with others that have lost their disks. The clocks, the nodes, the waits and any further faults are drawn at random. We
took the outline from the known fork, and also the choice to make half of all wrong clocks wrong by 10 to 50 s. So
finding that fork again would prove little about unknown defects.

On `487d791`, without Byzantine validators, **2 of 65 drawn runs showed that defect, as old answers. None reproduced the
fork.** In both, a validator whose clock had been about 20 s fast came back about 20 s later. The fork needs that
coincidence to within 3.5 s, in a set that has just grown from four to eight, with three founders wiped. The written
scenario `fast-clock` stages it every time.

We chose thirty-five of the 65 runs because they had four validators and four followers. Each machine of 8 cores ran
five or six at once, which overloaded some machines, and 9 runs missed the time limit of `duty`.

## What the drawn runs found

These six defects showed in 139 runs on commits after the audit. The audit had reported none of them.

| Runs | What happened | Cause | Fix |
|---|---|---|---|
| 2 | A node back with an old disk answered as current from the time before its return, with no liar | f + 1 attestations made a node current. But f validators may have been down for any block, so one old disk beside them is enough. One document allowed this, and the promise did not | `db80e7d`: a poll needs a quorum, unless it only renews a lease |
| 1 | Nine validators of 22 stood still for 3.5 s with no fault in force, and missed `duty` by 2.7 s | Validators that had restarted at different times disagreed about who was new, and so about who collects votes. Whoever then missed a nullification got no reply to its own `nullify` | `48553d3` |
| 2 | A node with no peer in reach ended with a panic | A division by zero stripes, in the fix against peers that hold witnesses back | `a0ab256` |
| 2 | A complete node that started on a full disk reported a `fill` of 0 | It reported only what it had synced since its start, and could sync nothing. That came with the fix for power cuts | `a0ab256` |
| 2 | A newcomer led while the others were 63 or 64 s old | The others counted as older only from 64.5 s, where the documents say a minute | `082f35a` |
| 1 | A node said `complete` at a height to which it had just jumped | The new store reported its log's figure for as long as it was opening | `00a1259` |

Three of the six had been introduced by fixes of other defects or by the new store, and each was found within two
batches. Two showed only with 22 validators, which a tenth of the scenarios have.

## Where the checks themselves were wrong

- `fates` blamed a node that was asked about a transfer 20 ms after its stuck disk had been released. It now allows 2 s.
- `fresh` blamed nodes for old answers that f + 1 validators had vouched for, either lying or cut off with those nodes.
  The documents had always allowed that, and no earlier scenario had caused it. The checker now allowed it too, and
  counted each case.
- `catch-up` blamed a restarted node for not knowing a block whose certificate had reached only two validators of nine,
  both of them cut off. A whole quorum did not know that block either. That one case is now excused, and counted.
- `settles` treated five validators whose clocks had been set back as having run for a long time. But the documents say
  that such a validator restarts consensus, so the checker now counts their age from then. The two records in which the
  node was at fault still fail.
- The lab sent a change of the set to a node that it had started a moment before, and gave up. It now waits until that
  node is ready.
- The excuse for nodes that lie about the newest block counted followers among the liars, and used the f of the genesis
  set. It now requires more than f members of one set.

## A review of the excuses

A reviewer who wrote none of these checks read each one that had been loosened or replaced. All of the changes were
needed, but five excused more than their reason justified.

| Check | Verdict |
|---|---|
| `fresh`, with f + 1 backers | **Narrowed.** It also excused a node that had just come back, which needs a quorum since `db80e7d`. Now f + 1 excuse only the renewal of a lease |
| `fresh` and `catch-up`, among liars about the head | **Narrowed** from any set of the run to the set of the block after the answer's |
| `catch-up`, for a block that at most f know to be final | **Narrowed** in the same way as `fresh`. The record that showed the case still passes. This is a choice of design: a poll that waited for each validator's own `finalize` to be settled would close it |
| `settles`, after a clock was set back | Kept. The logs of all five validators show the restart, which left 7 older ones of 22, where 8 are needed. The restart "as after a crash" was documented, and reset the age, at `487d791` already. But the promise did not say that age counts from it, so its wording was at fault as well as the checker. The new rule also forbids such a validator to lead |
| `fates`, for 2 s after a disk's fault | **Narrowed** to the reply `not_yet_available`, which is all that the record behind it shows |
| `synced-first`, beside Byzantine validators | **Narrowed.** One wrong clock or Byzantine validator turned the test by timestamp off for the rest of the run, because timestamps once had to rise. Now it is off only for that leader's own blocks |
| `final-height` and `duty`, beside them | Kept. A record shows neither a Byzantine validator's votes, nor to whom it showed its block. `duty` also excuses the blocks of one that is only a bad relay or collector, which may be more than it must |
| The changes of `1706b87` | Kept. They tighten the checks of timestamps, `duty`, dialing and the pool. The test of relaying allows two more copies, but counts three senders in place of one |
| The bound on memory of `store_frame` | Kept. Arbitrary records can come only from a local file, behind a checksum that stops damage but not forgery. Peers' fragments do reach the same code, through the store's own encoder, but only where the head's root names their hash. So depth costs an attacker ground keys |

We had kept the record of only one of the 200 runs, so **they were not judged again** with the narrower checks. None of
them had used the two counted excuses, those of `fresh` and `catch-up`. We do not know how often they used the other
three.

Twelve other records that we had kept were judged again for `fresh`, `catch-up`, `synced-first` and `settles`, and four
of them in full. One verdict changed, and rightly so. A record of the defect that `db80e7d` fixed, which had broken
`catch-up`, now breaks `fresh` too. None of the checker's own tests has two validator sets, so none covers its choice of
the set.

## What the runs still cannot show

- They cannot show a loss of under a sixth of the state during a jump, or a power cut that undoes an overwrite or a
  rename. The lab makes clocks jump, but cannot make them run at a wrong rate.
- They cannot show whether an honest validator voted for a Byzantine leader's wrong root, unless that block became
  final. The record does not say which of its proposals were false. Only the mode `bad_root` shows that.
- They do not combine faults with more than about 22 validators, with over 200,000 accounts, or with a flood of
  requests.

## A short form that left the assumptions

`cargo xtask test` runs a short form of each scenario, with every wait halved. `fast-clock` failed there once, with the
chain halted for ever at height 27. That scenario waits 36 s, so that the set grows from four to eight at height 30, and
then wipes three founders. With half the wait it wiped three of *four* validators. No promise covers that, and the nodes
rightly refused to go on. The short form now runs this scenario with its waits as written.
