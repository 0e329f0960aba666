# A jump after a rewind left the kept state behind

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**How it showed.** Four validators went back in vain, and one was then away for 18 s, with a patience of 5 s. A follower
with no accounts served the top of the tip. Of 300 accounts that the validators had answered before, 3 to 8 stayed
unavailable afterwards, in three of three runs. Every disk still had them in `rewound-HEIGHT`.

**Who found it.** A tester of the state, who attacked [the undoing of rewinds](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind).

**The cause.** With a validator away the others did not undo their rewinds. They jumped from the anchor instead, without
what they had fetched before the rewind. They went back a second time, and then put back the last state that they had given
up. Only the first had those accounts, and it was never opened again.

**The fix.** A validator whose incomplete state is below the one that it gave up jumps only if f + 1 others are complete.
Where it would have jumped otherwise, it puts the kept state back once its replay has failed for a fifth of the patience,
and goes on from there. So the last state descends from the first. This holds after a restart too, and for the jump that recovers
what a crash lost. Unless all validators had
gone back, it does not make the next rewind wait longer.

To put back the first state in place of the last was rejected. The chain has gone on from the last, so the first may be
unable to reach the tip.

**The cost.** One more restart before such a jump. What the replay had executed and pooled is set aside in
`replaced-HEIGHT`, as with any undoing, and the next rewind has to do that again.
Followers jump as before.

**The tests** are `a_validator_takes_back_what_it_had_fetched_before_it_jumps_again` and
`a_validator_that_is_restarted_after_a_rewind_also_takes_back_what_it_had_fetched`, on four real nodes. The planted bug
`jump-leaves-the-kept-state-behind` undoes the fix. In two reruns of the first case, all 300 accounts were answered.
