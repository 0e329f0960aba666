# Timestamps, and a review that always ends

A validator's clock may hold back its part in notarizing a block, and nothing after that. A timestamp need not be after its
parent's, so a false one stays in its own block. A leader that used to halt the chain with one timestamp now costs it nothing:
attacking in every turn, it lost the chain 0 of 143 views with 4 validators, and 0 of 143 with 22.

Code: `crates/consensus/src/voting/review.rs`, `certified.rs` and `blocks/store.rs`.

## The halt

Timestamps had to rise. One leader could therefore have used the largest one, after which no block could follow. So voters refused
a timestamp more than an hour ahead of their own clocks. Clocks differ, so this refusal could not be "invalid", on which all
must agree. It was "unknown", which left the engine's question open.

The same review answers two questions of the engine: whether to vote for a proposal, and whether to accept it once it is
notarized. Leaving the first open is abstaining. Leaving the second open is fatal, because the engine leaves a notarized view
only on that answer or on another certificate.

An audit stamped a block 150 ms past the bound, and showed it to f voters 300 ms before the rest. The first f refused it. The
others accepted it, notarized it with the attacker's vote, voted to finalize it and moved on. The first f timed out. The
attacker said nothing more, and neither side had a quorum for anything. With 4 and with 22 validators no block came in 40 s,
though the attacker was dead by then. Only a restart of a stuck validator helped.

The tests missed it because no validator in them lied about timing. `skew.toml` sets clocks two hours wrong, but on two
validators of seven, so the other five always made a quorum and carried those two along.

## Options

| | A split on the timestamp | After a timestamp 59 minutes ahead | Assumes of clocks |
|---|---|---|---|
| 1. Keep the rule, and let it hold back only the first vote | heals | all blocks are stamped ahead for 59 minutes | within an hour |
| 2. As 1, with a bound of a few seconds | heals | refused; a smaller lie lasts a few seconds | within seconds |
| 3. Bound the step from the parent by the time that the voter saw pass | heals | refused | little, but needs a rule for restarts and for catching up |
| 4. No rule on timestamps at all | cannot happen | only that block | nothing |
| **5. As 1, and timestamps need not rise** | heals | only that block | within an hour |

Only 5 was built; the other rows are reasoned. Under 2 a validator whose clock is half a minute slow takes no part in
notarizing most blocks, so it uses up one of the f faults that the set can bear. Option 3 is three rules in place of one.
Option 4 is the simplest, but clients are told to compare a block's timestamp with their clocks, and a block stamped a year
ahead would let a lying node pass it off as new a year later. The hour costs three lines, and the mesh's handshake assumes it already.

Nothing in the node used the fact that timestamps rose. The schedule of blocks [never read them](pacing.md). The price is that a
reader must order blocks by height. The checker's rule "each timestamp is after its parent's" became three: those of honest
leaders with true clocks rise, none of those is in the future, and no other is more than an hour ahead of every clock.

## Every other wait

A review can no longer end as "unknown": the case is gone from its type. Each wait was then read for whether a notarization
guarantees its end. None of these was seen to halt a chain.

| A review waits for | Before | Now |
|---|---|---|
| The block, whose shards do not decode | Gave up for good | Waits for the whole block, and fetches it once it is notarized |
| The block or its parent, from the engine's store | A closed subscription gave up for good, and a fetch was asked for once | Both are renewed after 2 s, then 4 s more, and so on |
| News of the notarization, to begin that fetch | Was kept in the review, so one that was given up at that moment and opened again never fetched | Is kept apart from the reviews, and the engine's question records it too |
| A quorum behind the block or its parent | Only the last 32 such blocks were remembered | None is forgotten while its view is undecided |
| State to execute it on | Asked again every 50 ms | The same. f + 1 honest validators have executed the block |
| The disk | Waited | The same. A validator whose disk hangs counts as crashed |

## Figures

`--misbehave edge_stamp` makes [the attack](byzantine.md) in every turn of one validator. Real processes, emulated links with
round trips of 10 and 50 ms, one run each, on a shared machine of 32 cores at a load average of 10 to 40:

| Validators | Transfers a second | The attacker's views lost | Other views lost |
|--:|--:|--:|--:|
| 4 | 1,000 | 0 of 36 | 0 of 107 |
| 22 | 500 | 0 of 6 | 0 of 137 |

`views_lost_to_edge_stamps` in the consensus crate's `tests/cluster/byzantine.rs` repeats that in one process, and lost 0 of
119 and 0 of 125 views. With the old review and the old rule, the regression test beside it made no block in 90 s.

## A wrong guess

The first two versions of that test passed on the old code. The attacker's votes were dropped on their way out, but its own engine
still counted them. It completed certificates that nobody else could, served them, and so rescued its victims. It now abstains
as well, and keeps such a block from its own node, until the others have made a later one final.

## What else read a timestamp

`block_age_ms` and the gauge `block_time_seconds` came from the tip's timestamp. So a last block that was stamped ahead hid a halt from the status and the alerts for up to an hour,
and one that was stamped far behind would have paged the operator of a healthy chain. Both now count from the moment when the node got the block. Only for the first block of a process is the timestamp's age
added, or a restart would make a halted chain look well. The test saw an age of 0 ms, twice, before the mend.

The checker's first rule for timestamps excused any leader that misbehaved or had a wrong clock, although the rule that it replaced had excused nobody. It now
excuses only a Byzantine leader, and takes a known skew off the others' timestamps.
