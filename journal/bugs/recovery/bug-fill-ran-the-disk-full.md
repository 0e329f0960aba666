# A fill ran the disk full between two looks

**A joiner with too little room ended within seconds, though its fill was meant to wait.** The fill and the roll now spend an allowance of bytes, which each look at the disk renews.

**How it showed.** An independent tester (a model) started a blank validator with 80 MB free and a state of 114 MB (S2). It exited with 1 after 5 s in one run, and 26 s in another.

**Cause.** The room was looked at every 5 s, and the look only switched the fill off or on. Any fill that could write the rest in 5 s got past. A roll never asked at all.

**Fix.** `kestrel_work::Room` is the allowance. A look sets it to half of what the state's disk has beyond the reserve, and comes after 0.5 s once it is used up.
Looking more often lost on reasoning: it only moves the speed at which a fill gets past.

With this the joiner voted with 35% of the state and 29 MB free. That was below its reserve of 48 MB, because [replies on their way did not count](bug-fill-asked-for-more-than-its-room.md).

**Cost.** A fill on a nearly full disk pauses for up to 0.5 s each time that it has used half of the room. `Syncer::suspend_fill` is now `Syncer::room`.

**Test.** `a_fill_stops_by_itself_once_it_has_used_up_its_room`.
