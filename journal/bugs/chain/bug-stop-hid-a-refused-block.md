# A stop passed for clean though the archive had refused a block

- **Decision.** A node that is asked to stop exits with 1 if its archive has refused a block that it had shown as final, and still lacks it.
- **Main figure.** A follower whose archive could write nothing exited with 0, and so claimed to have kept its blocks.
- **Status.** Fixed. No stop can keep a block on a disk that refuses it, so the next start fetches it from peers, or from the validator's own voted blocks.

**How it showed.** A developer suspected it from the code, and a test with real nodes confirmed it.

**Cause.** A stop wrote the newest 12 blocks once more, and only warned if that failed. It did not look at older ones.

**Fix.** The chain notes the heights of the blocks in memory whose write has failed. A stop writes the newest blocks and the state as before.
Then it fails if the archive lacks any of those heights, unless `history_blocks` lets it go. That [missed a sync that hung](bug-stop-after-a-hung-sync.md).

**Cost.** After such a stop, systemd shows the unit as failed, and a script that checks the exit code ends. The note is only in memory, so a later
process reports those blocks as missing history, and not at its stop. A tester saw that a stop also fails if every sync of the archive
fails and no block is new. We left that, since the stop writes the newest blocks again, and cannot vouch for them after a failed sync.

**Tests.** `a_stop_is_not_clean_if_the_archive_has_refused_a_final_block` in `crates/cli`, which failed without the fix, and
`a_block_that_the_disk_has_refused_is_named_until_it_is_written` in `crates/chain`.
