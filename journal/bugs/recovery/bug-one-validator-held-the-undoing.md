# One validator could keep the others from undoing a rewind

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

Reports, or the lack of one, now only put [the undoing of a rewind](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind) off, by about half an hour.

**How it showed.** Validators had gone back to anchors that could not be replayed, and no peer served the newest state. Payments stopped for as
long as one validator was away, or said falsely that it was complete, had yet to go back, or was still pooling. Nothing was lost.

**Who found it.** The developer of the undoing, who left it as a known issue.

**The cause.** Such a validator may have the only copy of what the replay needs, and can pool that with the others only while they stay where
they are. So they waited for it without a limit.

**The fix.** A validator stops heeding the reports once its replay has made no block, and has not fetched 5% of what is missing, in 6 times
`repair_patience_s`. It then goes on as if all had gone back: it waits for twice the patience, pools once, and undoes the rewind, provided that all
but f others answer at all. The anchor comes back with the newer state, and the validators [go back to it again](bug-rewinds-without-end.md) soon
after the absent one has returned. So no account is given up.

**The cost.** One validator can still halt the chain for 40 minutes. The limit doubles with every second undoing for which all had gone back, so that
slow pooling has time enough in the end. Remove such a validator from the set, or undo the rewind by hand.

**The tests** are `a_rewind_is_undone_although_a_validator_is_away` and
`a_rewind_is_undone_although_a_validator_says_for_ever_that_it_is_pooling`, on real nodes. The first was an expected failure that looked after
25 s, which is before the new limit. It now waits for the undoing, on all three nodes, and then for a payment to become final.

## A liar halted the chain for half of the time

**How it showed.** A developer worked it out. While accounts are lost on every disk, the validators go back again and again. One that always said
that it was pooling made each of those halts as long as the work before it.

**The cause.** The limit on its word and the wait for the next rewind both doubled with each undoing.

**The fix.** The limit doubles only with every second undoing. By default, such a liar gets halts of 40, 40, 70, 70 and 130 minutes, which are
followed by 0.5, 1, 2, 4 and 8 hours of work. Its share so falls towards zero. No constant limit would do, since the one validator that asks for time may be
honest, and have the last copy.

**The cost.** Pooling that needs over half an hour for its next 5% succeeds after twice as many rewinds as before.

**The test** is `a_validator_that_always_says_it_is_pooling_halts_the_chain_for_ever_less_of_the_time` in `state/params.rs`.
