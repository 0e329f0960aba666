# Replacing machines is safe by default

- **Decision.** A blank validator holds its first vote while the state is scarce, and `/health/ready` fails while a node lacks something scarce that it can get.
- **Main figure.** Before, five validators that were gated on that probe were all wiped within 3.6 s, and the state was lost. Now they are replaced in 35 s, each votes within 2 s, and nothing is lost.
- **Status.** Current for the vote. Readiness now goes by [positive evidence](positive-evidence.md).

## The problem

A validator votes and answers two seconds after it starts with an empty disk. Every sign that an operator or an orchestrator waits for
therefore came long before the node held anything. Three ways to replace all validators in turn were tried on `385e602`:

| Each step waited for | Outcome |
|---|---|
| `/health/ready`, as Kubernetes does | All five validators were wiped within 3.6 s, and the state was lost |
| The first vote | Each of four nodes was left with 0.1 to 9% of the state, in three runs of three |
| `complete`, as the README advised | The state survived. Blocks 1 to 419 of about 520 were on no node, in two runs of two |

[The earlier answer](../bugs/recovery/bug-validators-wiped-in-turn.md) was an alert, and an assumption that put this outside the promises.

## The options

| Option | Outcome |
|---|---|
| Fetch the rarest parts first | In a simulation with wipes 3 s apart, no order saved seven validators. Four that vote after 2 s hold at most 1.5 GB together |
| Never vote before the state is complete | That gives up the fast join, and halts a chain that needs the vote |
| A second probe for orchestrators, and `/health/ready` as it was | Whoever writes the usual manifest still loses the state. `/health/durable` exists, but safety does not rest on it |
| Ready only when complete | A joiner beside hundreds of copies would get no traffic for minutes, although it answers |
| Hold the vote for at most five minutes | One source needs over seven minutes to send 55 GB |
| **Hold the vote, and readiness, only while something is scarce** | Chosen. An ordinary join does not wait |

## The vote

[The four conditions](../../docs/promises.md#when-a-first-vote-waits) are in the promises. Each validator says whether it is complete in
its answer to the fence, which a joiner needs anyway, so learning that costs no round trip. The checker excuses the wait from the record, and ignores
what the node says about it.

Ending the wait cannot be undone, so a slow block must not pass for a halt. The waiting validator does not lead, and its turn alone leaves 2.5 s
between two blocks. So 3 s without a block end the wait only if too few others say that they are signing. After 8 s it ends whatever they say, or a liar could keep the chain halted.

Two older rules would have starved the fill that the vote waits for. The fill was released only after three prompt votes, or 20 s. And each abstention
told it to give way. Neither applies while the vote is held.

## Readiness

State is scarce with under f + 2 other copies: the next machine to go may hold one, and f + 1 must be left. History is scarce with under three. Only validators count as copies of the state, since anyone
can run followers. A validator counts copies of history in the same way, since at first two followers' word made its only copy safe to wipe. What nobody offers does not fail the probe, or one lost block would take every node out of service for good.

What is not known yet counts as scarce. A validator is also not ready before its first vote, even if that is not held. A disk counts as lost until then, and
two lost disks among four validators are beyond what consensus assumes.

`kestrel wait` judges the same status with the same functions, in `crates/node/src/health.rs`. `kestrel db reset` runs on a stopped node, so it asks the validators itself.
Both were wrong at first. `safe-to-stop` had to hold for 6 s, which is enough to notice a killed process. Just after another validator was frozen it passed in one trial of three, so it now takes 10 s. And
`db reset` took the validators from a checkpoint, which on a chain with no trusting period meant the founders. It now follows the saved handovers.

## Old blocks beside an incomplete state

A node whose fill stood still used to fetch old blocks into half of its free room, in case a snapshot would need them after its peers had deleted them. That could leave too little room for the state. The repair now fetches
the blocks above any copy that is offered, and no node deletes those above its own. So the history waits for the state, unless the fill stands still with at least 99% of it.

## On Kubernetes

The pods start side by side, and their names are published before they are ready, since none is ready without a quorum. `init --if-missing` is a flag and not the default, because a second `init` with
other settings would otherwise seem to have changed them. The home and the data are two volumes, so that a new disk keeps the node's recent checkpoint.

## Figures

These are builds for tests, on three cores of a busy machine. So the outcomes count, and the times are rough.

| Scenario | Runs that lost nothing | What happened |
|---|---|---|
| `faults/rolling-replacement` | 12 of 12 | In the first, all five voted within 1.9 s. The third was ready after 28 s, and the others after 1 to 2 s. That run broke `duty`, while its nodes waited up to 2.7 s for cores in one second. The second was not timed. The other ten are below |
| `replacing/wiped-in-turn` | 2 of 3 | [One lost the state](#what-remains). In the others, the third validator held its vote for 87 and 63 s, and answered within 0.4 s. In one run the fourth held its vote too, for 29 s |
| `replacing/wiped-in-turn-with-a-snapshot` | 1 of 2 | The third held its vote for 82 s. In a run on shared cores the wait ended early, and blocks 6 to 171 were left on no disk, so the snapshot was of no use |
| `replacing/wiped-in-turn-once-complete` | 1 of 1 | The second was ready only after 62 s. In the end every node served every block. Another run, on shared cores, failed before its first fault: its blocks outgrew the links |

These ten had new seeds, and ran in this order on eleven cores, three at a time but for the last. Compilers shared those cores, and the load average of the 32-core machine fell from over 300 to 55.
In every run all five validators were replaced, ended complete and served every block. Five runs failed, each only by late votes or answers, and were not repeated on quiet cores.

| Seed | Blocks | Slowest first vote | Slowest fill | Verdict |
|---|--:|--:|--:|---|
| `4a065f3f` | 230 | 7.0 s | 138 s | **Broke `duty`** 13 times. A node's threads waited up to 17 s for cores in one second |
| `47a70633` | 230 | 10.8 s | 128 s | **Broke `duty`** 16 times. A node's threads waited up to 19 s for cores in one second |
| `4c680440` | 235 | 6.7 s | 131 s | **Broke `duty`** 13 times. A node's threads waited up to 21 s for cores in one second |
| `6baff10b` | 204 | 1.7 s | 89 s | Passed |
| `905c23f1` | 199 | 2.4 s | 104 s | **Broke `duty`** 4 times. A node's threads waited up to 14 s for cores in one second |
| `218f6faa` | 195 | 1.9 s | 102 s | **Broke `duty`** 5 times. A node's threads waited up to 23 s for cores in one second |
| `34341b0b` | 163 | 2.5 s | 75 s | Passed |
| `97c62956` | 159 | 1.9 s | 75 s | Passed |
| `fcc296aa` | 154 | 1.9 s | 63 s | Passed |
| `86c97b73` | 101 | 1.8 s | 28 s | Passed |

## What remains

- A vote that the chain needs comes at once, and a validator with its fill off never waits. Whoever goes by votes alone can then still lose the state, and can always lose the history.
  That has happened. With three runs on three cores, `replacing/wiped-in-turn` (seed `4dab3e063511d831`) left every node with 17% of the state: three views in a row failed while a quorum was up, which ended
  the wait after 11 s. A longer limit would make that rarer, but one liar could then halt the chain for as long.
- Copies are what peers say. f liars can make f + 2 copies out of two, and followers can claim blocks that they lack.
- The probe goes by news that is a few seconds old. It does not protect against two operators who each replace a machine at the same moment.

## A second look at the 8 s

We looked for a sign that tells a slow chain from one that needs the waiting vote, and found none. With three of four signing, a view fails if one of the three is
late, and a fourth vote in time would have saved it. So the chain does need the vote then, whether the third is slow or lies. To lend the vote and hold it again afterwards would not help either,
since whoever goes by votes has seen one by then.

What can be removed is a reason for failed views: on 3 Mbit/s the old rule for a block's size could not go below about 2,000 transfers. With [the new one](../consensus/block-limit.md), the seed
`4dab3e063511d831` passed in one run on two shared cores, and its third validator held its vote for 80 s. One run does not show that this was the cause of the failure above.

The rule stands: a vote is no sign that the next machine may go. A replacement that goes by votes alone wipes the last copy, which is beyond the fault model. `/health/ready`, `kestrel wait` and `kestrel db reset` all refuse at that point.

## Can certificates tell?

One more sign was considered. If no certificate of any kind forms, no quorum is alive, and the vote should come soon. If views end
without the waiting validator, a quorum is alive, and it could wait until every leader has failed a few times.

A node can see that difference, but it is the wrong one. A liar that votes in every view and never finalizes gives the second picture for as long
as it likes. So does an honest validator that abstains for lack of data, since it still times views out.

One run on real processes showed the first case, at `6fd42fcf`. Of five validators, one had `--misbehave stall_finality`, one was wiped, and only one other was complete.

| After the wiped validator's start | |
|---|---|
| Up to 8.2 s | Six views ended without it, four notarized and two nullified. None became final |
| 9.5 s | It voted, after a wait of 8.0 s |
| 11.3 s | The next block was final |

P19 gives every honest node 15 s there, so under 4 s are to spare. One failed view for each of four leaders takes 6 to 12 s. No wait that covers the leaders fits, and nothing was built.
(That run broke `duty` eight times. The five that the checker printed were later votes of 1.0 to 1.4 s, while nodes waited over 1 s for cores. Other work saturated the cores and the disk, and the complete nodes took 30 s to start.)

Even a perfect sign would not make votes safe to go by. If another validator is down for a few seconds during the wait, the chain truly needs the vote, and gets it.
So this is now listed as a limit of the design.

## The sign, and not the vote

A review of the documents found that this loss had only been relabelled, and that its test had been given a fill.

| Option | Outcome |
|---|---|
| Hold the vote for scarce history too | Not built. A year of blocks takes days to fetch, in which the set would bear one fault less. P19 allows no such wait |
| Hold it with the fill off | Not built. Nothing would end the wait, but for a halt |
| Fill in spite of `--fill off` while the state is scarce | Not built. Such a machine may have no room for it |
| **Let the vote go, and hold `kestrel wait --for voting`** | Built. It waits for what `/health/ready` does, state and history alike, and the 8 s do not end that |

`the_wait_for_a_first_vote_ends_only_once_the_validator_has_the_scarce_blocks` fails without that.

At first the command did not wait if the fill was off, since nothing on that node would end the wait. That was a wrong reason: the wait is a gate, and a gate may stay shut. An independent review (a model)
wiped four validators in turn with the fill off. The command passed four times, and 98% of the state was lost. The exception is gone, and the second wait now fails with its reason.
`validators_with_the_fill_off_that_are_wiped_each_once_the_last_votes_keep_the_state` was the expected failure. While anything is scarce, `kestrel status`, its JSON, the status page and the log
also say "do not replace the next" beside the vote.

What is impossible is to protect whoever watches the votes themselves. Let one of four validators be down for a moment while a blank one fills. Either that one votes, and the operator wipes the next,
or the chain stands for as long as the fill takes. The node has no say in the wipe.
The safest default against that is a backup on another disk, so `deploy/` has a service and a timer for it.

## The rule in detail, at `fae65c84`

Keeping the state outranks a quick return to duty. With its fill on, a validator that has not voted with its present disk holds its first vote
back while all of these hold. It still answers queries, and its time to `duty` counts for its votes from when one of them ends.

| Condition | The node goes by | The checker goes by |
|---|---|---|
| It is incomplete | Its saved state | Its statuses, which `true-complete` and `completes` judge |
| Its fill is advancing | A gain, or its start, within the last 15 s | Both `fill` and `fill_bytes` grew in the last 15 s, or first do in the next 15 |
| At most f validators are complete | Their claims on the mesh | The statuses of those in its reach |
| The chain advances without it | A block within 3 s, or within 8 s if a quorum of others says that it is signing | A final block within 3 s |

The checker ignores what the node says about that vote. With 100 of 300 validators wiped, 200 are complete, and nobody waits.
A vote that the chain needs cannot protect the state, and no vote protects the history. `/health/ready` protects both, and so does `kestrel wait --for voting`.
