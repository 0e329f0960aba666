# Attacking freshness, the mesh's rates and the mempool's sample

**Decision.** A poll needs a quorum's word, unless it only renews a lease. With f + 1, one old disk beside f validators that had slept answered from
before their return, 152 times in one run, and now never does. A herd of 33 among 100 validators is current as soon as before, after 0.34 s.
The same hostile review made the draws of collectors agree, and gave each forwarding peer an equal share of a full leader.

The exception for renewals was a mistake: [every poll now needs a quorum](quorum-polls.md). The two weaknesses of aggregators that end this entry are [mended too](polls-without-seats.md).

It went after [polls](current-without-a-clock.md), [timestamps](timestamps.md), [the mesh's rates](mesh-rates.md) and [the mempool's sample](mempool-junk.md).
Unless it says otherwise, a run had real processes and the seed `r2`. The machine was shared, with 32 cores and a load average of 20 to 94. Each was made once.

## What worked

### One old disk beside f sleepers

A drawn fault run found this. Up to f honest validators may miss any final block. Those f and one more with an old disk are f + 1, none of them lies, and none is
blank. Cut off together, they assured each other and a follower of an old head. Votes were safe, since the fence asks a quorum. The argument for f + 1 was that one
of them is honest, but an honest validator can be out of date. No scenario had combined an old disk, sleepers and a partition.

| Rule | `old-disk-alone` | `old-disk-paused` |
|---|---|---|
| f + 1 always | **152 stale answers** | Not run |
| A quorum in a process's first poll | None | **440**, from 13 or 14 blocks ago |
| **A quorum, unless the lease ended under 1 s ago** | None | None |

The second row was our first mend. But a process that wakes from `SIGSTOP` has been current before, and is as far behind as one that has just started.
Our first scenario for that passed by mistake: partitions add up, and an earlier one still kept the old disk from the sleepers.

A quorum in every poll would close the last gap too, that of a node which is cut off while current. It would double the signatures that every node checks,
and a halted chain would answer nothing. With no second of grace, one late poll in a crowd would make the next ones dearer. The lease and that second
are 4.5 s, within the 5.5 s that `catch-up` allows. The quorum also replaced a rule: that a validator counts itself only once it has been current.

Newcomers must not all ask a quorum themselves, for 100 of 300 would dial 30,000 connections. So a caller tells its relay that it needs one. The aggregator then
asks the whole set, and waits at most 0.8 s, so that its own lease never depends on a quorum. With 100 validators in one process, on loopback
(`time_for_a_herd_to_be_current`, two runs each, load average 21):

| Median and slowest time until current | f + 1 | A quorum |
|---|---|---|
| 33 blank validators | 0.35 s, 0.52 s | 0.34 s, 0.53 s |
| 100 followers | 0.50 s, 0.66 s | 0.46 s, 0.65 s |

The table has the worse of the two runs. In `join-1m`, with a window of 10 blocks and a load average of 94, the time to duty was 2.85 s before and 2.52 s after. Nothing was measured with 300 validators. The price:

- A node that starts or wakes while less than a quorum is up refuses, but for `stale=true`. Meanwhile it asks every validator about once a second.
- A stranger can always claim to need a quorum. An aggregator then asks all members twice a second instead of a third, and its callers check twice the signatures.
- A block that at most f validators know to be final can still be missed. Validators could attest to the highest block that they voted to finalize, which would
  close that, and make polls wait for undecided blocks. We did not build it.

### Three blocks behind can be six seconds old

A node could answer from a state up to three blocks short of its tip, as long as it had reached the height at which it first became current. In a drawn run
(`--seed early2 random-19`) a node worked off the backlog of a stuck disk, just after the chain had stood still for 5 s. It gave 7 answers from a height that
had been overtaken 6.1 s before. The bound was in blocks, and the promise is in seconds. Now the state must also have reached the height of some poll from the last 4.5 s,
which replaces the first rule. A scenario that stuck a disk and then halted the chain did not show the defect, for the node went on executing, so the regression test is
`the_floor_rises_with_time_though_the_chain_has_halted`.

### Nine of 22 missed a nullification

Another drawn run, with no liar, stood still for 3.5 s after staggered restarts. We read two causes in the record and the code.

A validator learnt ages only from the fence's questions, which nobody asks after its first epoch. So a later starter took all earlier newcomers for old, and drew
other collectors than they did. Those that then got the votes did not think themselves collectors, and passed the certificate to only two peers.
Now the answers carry the age too. `a_validator_learns_the_ages_of_those_that_started_before_it` fails without that, but only if the epochs are short: our first form of it passed.
Instead, whoever assembles a certificate could send it to all. But when votes fall back to everyone, everyone would.

Once ages were known, a newcomer led while the others were between 60 and 64.5 s old. The same limit had decided who is new and who can do the work instead.
Now a third that is a minute old is always enough.

Draws can still differ, by connections or by lies. And nobody answered a repeated `nullify` for a view that it had left, so those left behind waited for the
others' timeout. Now it is answered with the newest certificate. Only the choice of that certificate has a test, and the stall itself was not reproduced.

### One unit of money passes the sample

The sample finds out senders without funds. A key with one unit signs any number of transfers whose nonces never come due, and each looks funded. Behind the sample the
first defect was still there: every greedy address takes half of the room that is left, and a second copy renews what it holds. The test had one flooding address.

| `junk-funded`: 1,000 honest transfers a second through one follower | Median finality | 99th percentile |
|---|--:|--:|
| 16 addresses, 3 MB a second to the leaders | 2.1 s | 7.3 s |
| **The same, with an equal share for each address** | 1.1 s | 2.4 s |
| One address, 0.5 MB a second to the follower's API. **Not mended** | 6.4 s | 15.0 s |

A peer may now always hold an equal share, and the newest entry of the largest holder makes way. `junk-peers` is unchanged, at 1.2 s. More addresses still leave an honest peer less.

At the API the junk stands in line before the honest transfers until it is reviewed, and any earlier nonce wakes all that was parked. Parking a transfer behind a gap at once would
delay honest payers who use two nodes, and the attacker would change to nonces without a gap that overdraw. Without fees we saw no mend that removes the cause.

## What held

| Attack | Outcome |
|---|---|
| A founder with a clock 40 s fast is paused before the set grows. The other three are wiped, get clocks 32 s slow, and start cut off with it as it wakes | No stale answer, and no second vote |
| Two wiped validators and three followers are paused 0.12 to 0.3 s after their start, to catch polls under way. They wake 22 blocks later, cut off, with clocks set back to that moment | The same |
| A validator that lies about heads, claims and stamps is cut off with f that wake from a pause, and a follower | The same |
| Seven of 22 withhold pieces and certificates, propose two blocks and lie about their age, at 3,000 transfers a second. Two honest ones are wiped | No validator ever exceeded its rate at another. The chain made 0.68 blocks a second, with a longest gap of 6.4 s |

By reading, we found no stamp that leaves a notarized block without a verdict, no way to pass the sample with no money, and no way for one validator to
run up another's debt at a third. Three things that we read cost time, and were not run:

- Among 300, a fetched block of 1.4 MB uses up a validator's whole burst at the peer that sent it. A second one at once pauses that link for 2 s, votes included.
- A stranger can take all 256 places in the level of each aggregator, and followers then fall back to other peers, and to asking directly.
- The aggregators' places follow from the order of the keys, so 16 faulty validators could hold them all, with the same effect.
