# A failed `stat` hid that data was copied

> **Changed.** Such a doubt now [leaves no lasting mark](bug-other-folders-in-the-home.md).

**An error counted as "no stamp", and the same start then replaced the evidence.** A doubt that lasts now counts as a copy.

**How it showed.** A review of the code found it, and an independent tester (a model) forked a chain with it (V2).

**Cause.** `origin.rs` dropped the errors of `stat` and of listing, also for the file `restored` and for other data in the home.

**Fix.** Only "not found" means absence. After any other error the whole check is repeated, 20 times in half a second. If the data's own folders still cannot be listed, the start fails
and changes nothing. Otherwise the data is marked as restored. Failing every such start would have let one bad inode keep a node down for good.
The search for a folder of votes that was set aside had the same mistake.

**Cost.** A validator with a stamp whose inode is unreadable counts as having lost its disk at each start, until the file system is checked.

**Test.** `copies_whose_stamps_cannot_be_examined_do_not_take_the_chain_back` fails without the fix.
