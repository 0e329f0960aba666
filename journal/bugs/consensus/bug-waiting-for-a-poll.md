# One undecided validator kept a bare quorum from voting

- **Decision.** A validator that may not vote yet asks every member for its attestation, every 3.5 s. Once a poll has
  held, it may vote for the rest of its process's life.
- **Main figure.** The audit of `59d6e77` started 67 validators of 100, and 34 of them could not vote after 35 s.
- **Status.** Fixed.

**How it showed.** After a restart, a validator votes only once a quorum has attested to its tip. If a bare quorum of a
large set was up, and one of them was [undecided](../../../docs/network.md#being-current), most of the others waited for
minutes, and so did the chain.

**Cause.** An undecided validator's attestation is provisional, and no relay passes that on. So it reaches only those
who ask directly. In a set of over 32, a validator did that only if it won the draw for aggregators, if it was undecided
itself, or if over f others asked it.

**Fix.** The rule no longer guesses whether others are undecided: whoever may not vote yet asks. The first form of this
fix stopped asking once the node had been current, while consensus waited until it *was* current. A validator whose
lease had run out before consensus began, or whose consensus began again after its clock was set back, would have waited
as before. Both now go by one mark, which is set by the first poll that holds.

This matters more since [every validator starts undecided](../chain/bug-hidden-finality.md).

**Cost.** While a large set has no quorum that is decided, each validator that has restarted calls every other every
3.5 s, until it may vote.

**Tests.** `every_validator_of_a_large_set_that_may_not_vote_yet_asks_directly` and
`a_validator_that_has_been_current_may_vote_though_nobody_answers_now`, in `crates/chain/tests/chain/`.
The first replaces a test that ran 67 validators in one process and gave twelve of them 35 s. That took 5 s on free
cores, up to 49 s on busy ones, and once had not ended after 100 s. A reviewer found the replacement less strict, since
it sees the questions and not the votes. So that test and the audit's own are back with their 35 s, among the timed tests
that `cargo xtask faults` runs: `timed_twelve_that_restart_in_a_bare_quorum_may_vote_within_35_seconds` and
`timed_a_bare_quorum_with_one_undecided_member_may_vote_within_35_seconds`.

**Who found it.** The audit of `59d6e77`.
