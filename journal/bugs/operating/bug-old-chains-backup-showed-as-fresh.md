# Another chain's backup showed as fresh

**After a refounding, the old chain's backup showed as under a second old, while the new chain had none.** The metric now reads whose backup a folder has.

**How it showed.** An independent tester (a model) named the usual folder under `backups` again. Each `db backup` failed, and `KestrelBackupOld` stayed silent, in 2 runs of 2.

**Cause.** The node took the height from the folder's file names, and capped it at its own tip.

**Fix.** A folder whose `genesis.json` is another chain's, or cannot be read, restores nothing, and so is as old as 1970.

**Tests.** The test of the operators' port in `cli/tests/cli/operators.rs` swaps that file.
