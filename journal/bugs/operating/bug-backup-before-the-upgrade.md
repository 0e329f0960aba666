# A backup of an earlier build's home gave advice that could not help

**`db backup` on a home of `385e602` said to wait for `durable`, and not that the node must be upgraded first.** It now names the cause.

**How it showed.** A home that a devnet of `385e602` had written gave "only about 0.0% of the state has a sound copy".

**Cause.** A backup copies sealed pieces, and only reads the node's files. That build made no seals, and this one makes them at its first start.

**Fix.** A home in format 2 without a seal gets its own message, by [`predates_seals`](../../../crates/node/src/home/data.rs). It also names `db snapshot`, which works before the upgrade.
On that home we followed both pieces of advice, and the snapshot and the backup succeeded. `--follow` still waits, as for any folder that is behind.

**Test.** `a_backup_of_a_home_from_before_there_were_seals_asks_for_the_upgrade` fails without the fix. Our first test used the store's old files, which have no blocks, and so met another error first.
