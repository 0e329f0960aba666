# Liars could add tens of thousands of views to a halt

**In a model, 99 liars that took turns to wake the others made 58,144 views in a day.** They now make under 9,000.

**Who found it.** We had calculated it [as a cost of the rests](bug-long-halt-exhausts-files.md), and a review of the journal listed it as a bug.

**The cause.** Each validator had eight wakes in a halt, and each wake kept the views going for 30 s, which is about 80 views if every leader passes.

**The fix.** All wakes together may shorten 128 rests in a halt. After that, each wake ends just one rest, which gives eight views.
The review proposed one budget for all, and no more. Liars would use that up, and an honest validator's return would then end no rest.

**The cost.** Once liars have used up the 128, a return gives one try for each of its wakes, and a try can fail for want of a good leader.
A liar can still add 64 views, since its word cannot be told from that of a validator that has returned.

**The test** is `a_third_of_300_add_few_views_each_and_do_not_keep_another_from_ending_a_rest`, which gave the first figure.
