# The checker called a proved answer early

- **Decision.** A verified certificate in a proof shows that its block was final when the proof arrived.
- **Main figure.** In the audit of `59d6e77`, one run of `crowd` failed with 101 false complaints of `final-height`.
- **Status.** Fixed in the checker. The node was right.

## How it showed

On an overloaded machine one node's stream of events stood still for over 11 s, and then delivered four blocks at once.
A proof with the block's certificate had reached the lab at 191.2 s, and the vote that completed the quorum came at
198.6 s. Why the stream stalled is not known.

## The cause

The lab dates a vote by its arrival, and the checker allows an answer to come only 2 s before a quorum's votes.

## The fix

The checker also takes the arrival of a proof with a certificate as a time by which that block was final.

An independent review found that this excuses no wrong answer. A certificate cannot exist before a quorum has voted, and
`right-answer` verifies every one that counts here, or else fails the run. A proof that comes later moves no earlier
answer. The review added a test for both.

## The cost

None. A false complaint is still possible if a stream stalls and no proof arrives within 2 s.

## The tests

`test_events_that_reach_the_lab_late_do_not_make_a_proved_answer_early`, and
`test_neither_a_later_proof_nor_a_forged_one_excuses_an_early_answer`.

**Who found it.** The audit of `59d6e77`.
