# Without direct reads, a check dropped the last good copy

**On a file system such as ext4 with `data=journal`, looking for rot destroyed the cached copy from which it could have been mended.**
The process now keeps in memory each sector that differs after the pages are dropped.

**How it showed.** A review of the journal found that [the seals](../../recovery/seals.md) had brought back a method that an earlier design had rejected for this very loss, and that its tests had been deleted with their mock.

**Cause.** `Folder::open_on_device` dropped the whole file from the page cache, which is the only way to the device there.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Drop nothing | Rot stays hidden, and an old piece is deleted on the word of the cache |
| Copy each file first | It doubles the writes of every lap, and the copy is as unchecked as the file |
| Write the cached bytes back where they differ | This layer has no checksum. One wrong read or a flipped bit in memory would ruin a sound sector |
| **Keep the differing sectors, and give them to ordinary reads** | The layers above then see what they would with direct reads, and mend by their own checksums |

**Cost.** Without direct reads, a check reads whole windows of 2 MiB, and reads twice what was not cached. A write to that file waits for the window. Elsewhere each written file costs one `fstat`, and each write a shared lock. None of this was timed.

**Limits.** At most 256 MiB are kept, and only until the process ends. Frames of the log that only the cache has [needed another fix](../state/bug-check-left-frames-in-the-cache.md).

**Tests.** `without_direct_reads_a_check_finds_hidden_rot_and_saves_the_cached_copy` flips a byte under a real ext4 on a loop device, and is reported as ignored where none can be mounted.
Without the fix, a second `db verify` still found damage. `rotten_and_bad_sectors_read_as_they_were_cached_and_follow_later_writes` needs no privilege.
