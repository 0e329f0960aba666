# Leases did not count a suspension

**A primary whose machine woke from a suspension still counted on leases that its peers had long let go.** Leases, pauses and the fence's moment now go by the clock since boot.

**How it showed.** A review of the code found it. With that clock moved as a suspension moves it, a real node went on voting.

**Cause.** They used the monotonic clock, which stands still. Only a jump of the wall clock showed the pause, and safety may assume nothing of that clock.
Even then, the process asked its peers about too short a past, which could leave out the twin's turn.

**Fix.** Consensus uses [the clock that polls have](../chain/bug-old-answer-after-suspension.md), which has moved to `kestrel-work`. It costs nothing. A pause that no clock shows still goes unnoticed.

**Test.** `a_validator_that_wakes_counts_on_none_of_its_leases` fails without the fix.
