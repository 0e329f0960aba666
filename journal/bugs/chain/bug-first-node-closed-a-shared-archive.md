# The first node locked the others out of a shared folder

**Under the unit's umask, the first node made the chain's subfolder private, and nodes with other user numbers could not use the archive.** What a node writes is now open to whoever may write the archive's folder.

**How it showed.** An independent tester (a model) ran four nodes as four users of one group, on a folder of mode 2770. Three got "Permission denied", in 2 runs of 2.

**Cause.** The umask is 0077, for the keys' sake, and NFS goes by numbers that each machine picks.

**Fix.** Folders and objects get the group's rights if the archive's folder is writable by its group, and everybody's if anybody can replace its files anyway. A folder that others can only read opens nothing, so a private chain stays private. The unit had to allow `fchown` and the bit that passes a group on. No real systemd was run.

**Tests.** `what_is_written_is_open_to_those_who_may_write_the_archive_and_to_no_others`.
