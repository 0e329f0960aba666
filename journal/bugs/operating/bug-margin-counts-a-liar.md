# A validator rehearses its absence before it may stop

**`safe-to-stop` now passes only once five blocks have become final without that validator, which withholds its `finalize` votes to show it. A removal needs a quorum of those that stay in certificates.**
Before, one liar among four made the gate pass, and the stop halted the chain. The gate takes as long as it did, 10.6 s.

## The problem

`quorum_margin` counts each validator that says that it signs. A review of [the margin](bug-margin-could-be-wrong.md) found that, and on real nodes one of four withheld its `finalize` votes.
Another passed `safe-to-stop` and was stopped, and the chain halted. After a removal, the halt lasts until the liar relents.

We first held that no gate could close this, since a liar that is honest until the gate has passed looks like an honest validator. That is true, and is still the limit: such a liar is one more fault, as a crash would be.
But we had used it to excuse a liar that lies all the time, which an independent review (a model) pointed out.

## The rule

The evidence is what other validators send to the one that is to stop, since the gate was first asked and within 30 s:

- five verified certificates of finality that lack its own signature,
- and a `notarize` and a `finalize` from each of a quorum, leaving out those that are missing or are to go before it. A leader's vote for its own block does not count.

Its own engine cannot tell it that, since every certificate that it assembles has its own vote. And a fast validator is in most of the others' certificates too. So it withholds its `finalize` votes, and the certificates that hold them,
until it has seen five blocks. If the oldest vote has waited 2 s, it sends them all. If no block came at all, the gate refuses for a minute, and leaves the line, so that the validator at fault can itself be stopped.

For a removal or a replacement, the command asks each validator for its newest certificate, for up to 25 s. It counts each signer but the one that it asked, which may have sent that vote to nobody.
The leaver rehearses when it is shown the governor's notice. One that does not, as on `728ee5cb`, is missing from some certificates by chance, or can be stopped first.

## Anyone can ask

Strangers and probes can call `/v1/leave` on all validators without end, so the rehearsal must be harmless.

| Danger | Bound |
|---|---|
| Late votes, or fewer blocks | A `notarize` is never withheld. A view ends with its notarization, so blocks keep their pace |
| Too many rehearse at once | A rehearsal begins 3 s into [a turn](../recovery/bug-two-operators-passed-a-gate.md), when the others have heard of it. If too many begin all the same, each vote is still sent within 2 s |
| One validator withholds all the time | It begins at most once in 20 s, so a quarter of its `finalize` votes wait, and only for the next fastest validator |
| Each of many validators fails in turn, beside a liar | Every validator that sees finality come 1.5 s late begins none for a minute. So the bound is for the whole set |

We called the route of three of four validators 20 times a second each, for 150 s under a light load. Each row is one run on one machine.

| | Blocks | `notarize` votes on time | From a vote to finality: median | Longest | Blocks over 1 s |
|---|--:|--:|--:|--:|--:|
| Nobody asks, for 30 s | 30 | 120 of 120 | 0.02 s | 0.06 s | 0 |
| All honest | 150 | 480 of 480 | 0.02 s | 0.08 s | 0 |
| The fourth sends no `finalize` | 150 | 480 of 480 | 0.02 s | 1.04 s | 4 |

The votes are the last 120 of each node.

With the slowest third 80 ms away, the gate took 10.6 s among 4, 5 and 7 validators, and a removal under 5 s among 5 and 7. Among 22, where votes go to collectors, they took 11.1 and 3.0 s with no delay.
A run of 22 with that delay had not made 12 blocks on all nodes after two minutes on four cores, before any gate was asked. Beside validators of `728ee5cb` the gate took 10.2 to 10.6 s, and removing one of them 2.2 s.

## The options

| Option | Why not |
|---|---|
| Withhold every vote, as the review proposed | Not built. A stranger could then make any validator's votes late, and beside a liar stop the making of blocks. Others' `notarize` votes can be counted without it |
| Withhold nothing, and wait for certificates that lack the leaver | Such certificates count too. We had expected that alone never to pass beside a validator 80 ms away, but in one run on a busy machine it took 13.6 s, against 10.6 s with withholding. It rests on chance, though, and cannot tell a slow validator from a liar, so its refusal would name no cause |
| Count only the votes that arrive | Not built. Above 20 validators those go to collectors, and a liar could send them to the leaver alone |
| Allow for f liars | It would never pass in a set of 3f + 1 |
| Rehearse only for an operator with a secret | The API has no secrets, and the commands of `728ee5cb` would never be granted leave |

## What it costs

A validator that the chain would need, and that is over 2 s behind the leaver, shuts the gate as a liar does. Each validator passes a certificate to only two others, so the leaver can miss the first two of a rehearsal and wait a minute in vain.
We reckon that at under 2% of rehearsals, and did not see it. A node of `728ee5cb` passes its own gate on words, as before.

**Tests.** `a_stop_that_the_gate_allows_beside_a_liar_does_not_halt_the_chain` was the expected failure. `a_removal_is_refused_if_the_rest_would_need_a_validator_that_only_says_that_it_signs` is new, and `consensus/src/rehearsal/tests.rs` has the bounds.
