# A passing shortage of descriptors ended a validator

**If the machine had no descriptor left for a few seconds, a validator exited, and until then its mesh's listener spun.** Opening a file now waits up to 30 s for one, and the listener pauses after an error.

**How it showed.** Reviews of the code found both, and the test below showed both.

**Cause.** The error passed for that of a failing disk. The engine accepts again at once after any error.

**Cost.** A read or a write can take that long during a shortage. `a_refused_open_is_not_taken_for_damage` now refuses for lack of memory, since its old error no longer reaches the votes.

**What stays.** A node still ends after a longer shortage, or [one just as consensus starts](bug-panic-with-no-file-left.md). If its own limit is the cause, only that frees any.
It also ends if [a write of its votes fails](bug-refused-file-ended-a-node.md).

**Test.** `a_passing_shortage_of_descriptors_neither_ends_a_validator_nor_makes_it_spin`.
