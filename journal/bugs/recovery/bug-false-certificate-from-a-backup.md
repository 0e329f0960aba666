# A backup's certificate was served unchecked

**A node passed on whatever certificate a folder in `backups` had beside a true header.** It now verifies each, and serves the block without one that is false.

**How it showed.** An independent tester (a model) gave block 5 in a folder the certificate of block 6, with a fitting checksum (B15). The node served that, and `kestrel watch` refused it.

**Cause.** Only the header was compared. Peers were sent the record without even a look at its body.

**Fix.** `Shared::backed_up` decodes the record, and checks its certificate with the code that checks a peer's. It tries the other folders, and else proves the block through its descendants.
Refusing the block would have let a false certificate hide sound data.

**Cost.** One check of a certificate for each block that is read from a folder, which was not timed. A peer's allowance is charged 128 KiB more for it.

**Test.** `a_false_certificate_in_a_backup_is_not_served_but_its_block_is`.
