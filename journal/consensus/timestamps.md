# Timestamps, and a review that always ends

- **Decision.** A validator's clock may delay its first vote on a block, but nothing after that. A block's timestamp
  need not be later than its parent's, so a false one affects only its own block.
- **Main figure.** One leader could halt the chain with a single timestamp. Making that attack in every turn now costs
  the chain 0 of 143 views with 4 validators, and 0 of 143 with 22.
- **Status.** Current.

Code: `crates/consensus/src/voting/review.rs`, `certified.rs` and `blocks/store.rs`.

## The halt

Timestamps used to have to rise. One leader could therefore have used the largest possible timestamp, after which no
block could follow. So voters refused a timestamp that was more than an hour ahead of their own clocks. All validators
must agree on the verdict "invalid", and clocks differ. So this refusal was "unknown", which gave the consensus engine
no answer.

The task that checks a proposal, its *review*, answers two questions from the engine. The first is whether to vote for
the proposal, and the second is whether to accept it once a quorum has voted for it (*notarized* it). Leaving the first
unanswered is abstaining. Leaving the second unanswered is fatal, because the engine leaves a notarized view only on
that answer, or on another certificate.

An audit gave a block a timestamp 150 ms past the limit, and showed it to f voters 300 ms before the rest. (Up to f
validators, just under a third, may be faulty.) The first f refused it. The others accepted it, notarized it with the
attacker's vote, voted to finalize it, and moved on. The first f timed out. The attacker then fell silent, and neither
side had a quorum for anything. With 4 and with 22 validators, no block came in 40 s, although the attacker was dead by
then. Only restarting a stuck validator helped.

The tests missed it because no validator in them lied about timing. `skew.toml` sets clocks two hours wrong, but only on
two validators of seven. The other five always made a quorum, and carried those two along.

## Options

| | A split on the timestamp | After a timestamp 59 minutes ahead | Assumes of clocks |
|---|---|---|---|
| 1. Keep the rule, and let it hold back only the first vote | heals | all blocks are stamped ahead for 59 minutes | within an hour |
| 2. As 1, with a bound of a few seconds | heals | refused; a smaller lie lasts a few seconds | within seconds |
| 3. Bound the step from the parent by the time that the voter saw pass | heals | refused | little, but needs a rule for restarts and for catching up |
| 4. No rule on timestamps at all | cannot happen | only that block | nothing |
| **5. As 1, and timestamps need not rise** | heals | only that block | within an hour |

We built only option 5, and reasoned about the others. Under option 2, a validator whose clock is half a minute slow
takes no part in notarizing most blocks, and so uses up one of the f faults that the set can bear. Option 3 needs three
rules in place of one. Option 4 is the simplest. But clients are told to compare a block's timestamp with their own
clocks, and a lying node could pass off a block that is dated a year ahead as new a year later. The limit of an hour
costs three lines, and the validators' handshake already assumes it.

Nothing in the node relied on rising timestamps. The schedule of blocks [never read them](pacing.md). The price is that
a reader must order blocks by height. The checker's rule that each timestamp is after its parent's became three rules.
The timestamps of honest leaders with correct clocks rise. None of those is in the future. And no other timestamp is
more than an hour ahead of every clock.

## Every other wait

A review can no longer end as "unknown", since we removed that case from its type. We then read each of its waits, to
see whether a notarization guarantees that the wait ends. We had not seen any of these halt a chain.

| A review waits for | Before | Now |
|---|---|---|
| The block, whose shards do not decode | Gave up for ever | Waits for the whole block, and fetches it once it is notarized |
| The block or its parent, from the engine's store | A closed subscription gave up for ever, and a fetch was asked for once | Both are renewed after 2 s, then 4 s more, and so on |
| News of the notarization, to begin that fetch | Was kept in the review, so one that was given up at that moment and opened again never fetched | Is kept apart from the reviews, and the engine's question records it too |
| A quorum behind the block or its parent | Only the last 32 such blocks were remembered | None is forgotten while its view is undecided |
| State to execute it on | Asked again every 50 ms | The same. f + 1 honest validators have executed the block |
| The disk | Waited | The same. A validator whose disk hangs counts as crashed |

## Figures

`--misbehave edge_stamp` makes [the attack](../testing/byzantine.md) in every turn of one validator. Real processes, emulated links
with round trips of 10 and 50 ms, one run each, on a shared machine of 32 cores at a load average of 10 to 40:

| Validators | Transfers a second | The attacker's views lost | Other views lost |
|--:|--:|--:|--:|
| 4 | 1,000 | 0 of 36 | 0 of 107 |
| 22 | 500 | 0 of 6 | 0 of 137 |

`views_lost_to_edge_stamps` in the consensus crate's `tests/cluster/byzantine.rs` repeats that in one process, and lost
0 of 119 and 0 of 125 views. With the old review and the old rule, the regression test beside it made no block in 90 s.

## A wrong guess

The first two versions of that test passed on the old code. The attacker's votes were dropped on their way out, but its
own engine still counted them. It completed certificates that nobody else could, served them, and so rescued its
victims. It now also abstains, and hides such a block from its own node until the others have made a later one final.

## What else read a timestamp

The status field `block_age_ms` and the metric `last_block_timestamp_seconds` came from the newest block's timestamp. So
a last block that was dated ahead hid a halt from the status and the alerts for up to an hour. One that was dated far
back would have paged the operator of a healthy chain. Both now count from the moment when the node got the block. The
timestamp's age is added only for the first block after a start, since a restart would otherwise make a halted chain
look healthy. Before the fix, the test twice saw an age of 0 ms.

The checker's first new rule for timestamps excused any leader that misbehaved or had a wrong clock, although the rule
that it replaced had excused nobody. It now excuses only a Byzantine leader, and subtracts a known clock error from the
other leaders' timestamps.
