# An overload kept joiners out

> **Replaced.** No block is held back any more. See [Blocks follow the quorum's pace](../../consensus/quorums-pace.md).

**On a chain that was offered more than it carried, some joiners never came on duty.** Leaders of such a chain now hold blocks to as few as 500 transfers, for 60 blocks in 150.

**Who found it.** [Runs on slow machines](../../runs/separate-machines.md), where five of 99 never did.

**The cause.** A backlog that never ends keeps each block at what the quorum just manages. A joiner on the same machine has more to do, so it never casts 30 votes in a row on time.

**The fix.** [Wishes](bug-backlog-kept-a-joiner-off-duty.md) alone do not help if the usual load is itself too much. So the floor falls away once most of the last 90 blocks, and of the last 45, were full by their leaders' word.
A third of the leaders cannot bring that about while they are spread among the others.

**Wrong guesses.** A count of full blocks less drained ones never reached its threshold beside liars, whose blocks undid in each hold what the rest had added.
And the drain after a hold could itself pass for an overload, and bring the next hold. The end of a backlog now clears that record. The tests' model showed both.

**The runs.** `scenarios/join-overloaded.toml` offers 12,000 transfers a second to four validators on 25 Mbit/s. At `c242aed4` the joiner first voted after 62 s, and was not on duty after 330 s.
With the fix it voted after 9 s and was on duty after 36 s. The chain carried 2,900 a second meanwhile, against 3,850. Each ran once.
The scenario was new, and its last wait of 100 s could not drain what it had offered: that run ended with 560,000 transfers waiting. It now waits 360 s.
With the finished rules it passed, with duty after 9.3 s. In the model of ten slow validators, three joiners behind a backlog of 260,000 were on duty within 2.3 s. That backlog did not drain, and no earlier build ran for comparison.

**The cost.** While a validator has a wish, an overloaded chain can lose up to two fifths of its throughput. A liar can cause that, and can so prolong an overload at a load of over about half of what the chain carries.

## What remains

- A joiner on 10 Mbit/s beside validators on 25, whose blocks alone nearly filled its link, cast no vote in 330 s, before or after the fix. When the blocks fell to 500 transfers, its link was full for another 30 s, about half with messages of consensus and the rest with old blocks and the fill. The hold ended before it had caught up.
- None of this has run on the separate machines.

**The tests** are `an_overload_that_never_ends_keeps_no_joiner_out`, `liars_leave_an_overloaded_chain_over_half_of_its_honest_blocks` and `consensus/tests/cluster/backlogs.rs`.
