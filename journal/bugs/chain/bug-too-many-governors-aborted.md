# A file with 65,536 governors aborted the command

**A list that was read from JSON could be too long for its encoding, whose length has 16 bits.** The governors and the approvals are now bounded where they are read, in any file or reply.

**How it showed.** An independent tester (a model) ran `validator sign` on such a change (T9).

**Fix.** A check in that command would have left other readers of the same types. There is no cost.

**Test.** `a_file_with_more_governors_than_can_be_encoded_is_refused` failed without the fix.
