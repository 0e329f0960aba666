# A hung folder in `backups` stalled every client

**One request for an old block, while a file server was away, silenced all streams of payments on that node.** Folders are now read on threads of their own, and a caller gives up after 3 s.

**How it showed.** An independent tester (a model) paused a FUSE view of a backup, and asked for block 2 (B2). Another client's stream stopped, the newest block gave no reply, and `/health/ready` stayed at 200.

**Cause.** The read had no deadline, and held the only turn of all streams, or one of two writers. By reading, the peers' readers and the node's own pieces were held up in the same way.

**Fix.** `kestrel_disk::Impatient` makes each call, closing included, on one of four threads. While a call is overdue all others fail at once, so no threads pile up. The layers above already take a failed read as missing for now.
A deadline does not help against a folder that is merely slow. So blocks that only a folder has also got their own turn, among streams, among writers and among peers' readers.

**Cost.** Eight threads for each folder, and a switch of threads for each call, which was not timed. A running node cannot use a folder that takes over 3 s for every 128 KiB.

**Test.** `a_backup_that_hangs_holds_up_no_reader_and_counts_again_afterwards` puts a named pipe in place of a file. No test covers the separate turns.
