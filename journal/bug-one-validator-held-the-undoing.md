# One validator could keep the others from undoing a rewind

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

**The cost.** One validator can still halt the chain for 40 minutes. The limit doubles with each undoing for which all had gone back, so that
slow pooling has time enough in the end. One that always says that it is pooling can therefore halt the chain for about half of the time,
for as long as accounts are lost on every disk. Remove it from the set, or [undo the rewind by hand](../docs/runbook.md#undo-a-rewind).

**The tests** are `a_rewind_is_undone_although_a_validator_is_away` and
`a_rewind_is_undone_although_a_validator_says_for_ever_that_it_is_pooling`, on real nodes. The first was an expected failure that looked after
25 s, which is before the new limit. It now waits for the undoing, on all three nodes, and then for a payment to become final.
