# The standbys of newcomers passed for newcomers

Three of four validators were replaced at one handover, and the link to their standbys' site failed just after it. Promotions without `--force` then made a second chain, which lacked about 180 confirmed payments.

**Who found it.** An independent tester (a model), in 4 of 4 runs.

**The cause.** A home was a newcomer unless a mark said that it had been wiped. A standby that had caught up before its key was added had no such mark, so the three vouched for each other.

**The fix.** A home that stands by or aside with a blank disk writes the mark `damaged`, and [one that wants a term is never a newcomer](../../consensus/what-a-disk-vouches-for.md). Alone, that would have spread
[another halt](bug-marks-outlived-their-key.md) to every former standby. The model then found the reverse: a newcomer that had not voted showed no term, and vouched after its standby's promotion. It now shows the first.

**The tests** are `the_standbys_of_newcomers_forked_the_chain` in the model, and `the_standbys_of_newcomers_are_no_newcomers`.
