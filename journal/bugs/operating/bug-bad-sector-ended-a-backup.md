# One bad sector in the node's state ended a backup

**A read error in a piece ended `db backup`, although the folder's own pieces would have done.**
Sectors that cannot be read are now copied as zeros, so the check counts their cells as missing.

**How it showed.** A review of the code predicted it, and an independent tester (a model) showed it (B3). `--follow` ended at its next pass with "Input/output error", and named no file.

**Cause.** The kernel's copy does not say which side has failed, and every error but a missing file was fatal.

**Fix.** After an error the file is copied again by sectors, where reads and writes fail apart. A file or folder of the node that cannot be opened is missing too, and a warning names it.
Each retry writes to a new numbered folder, since the zeros would otherwise stay. It costs nothing on a sound disk.

A bad sector in a seal [needed another fix](bug-bad-seal-gave-no-first-backup.md).

**Test.** `a_bad_sector_in_the_nodes_state_costs_only_what_the_folder_lacks_and_only_while_it_lasts`.
