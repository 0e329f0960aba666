# Missing files of handovers passed for sound

**A node that had lost both files still counted as a copy after reading its disk back.** The files are now compared with what the node knows.

**How it showed.** An independent tester (a model) removed them on three running validators. `safe-to-wipe` passed on the fourth, and after its wipe and their restart no node had the handovers.

**Cause.** A missing file reads as an empty list, and the scrub compared the two copies only with each other.

**Fix.** It compares each with the handovers in memory, and writes them again. That also mends two equal files that are old.

**Test.** `the_only_files_of_handovers_are_wiped_only_after_others_have_written_theirs_again` fails without it.
