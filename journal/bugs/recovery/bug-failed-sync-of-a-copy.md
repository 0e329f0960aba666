# A failed sync of a copy was only a warning

**If the disk had failed to write a copied state, the node warned and then called it held.** It now writes those files again, and does not start unless that succeeds.

**How it showed.** A review of [the sync of copies](bug-copy-never-synced.md) found it. With the error injected, a real node started.

**Cause.** We had reasoned that ending the start saves nothing, since the kernel reports a failed write once. But the page cache still has the bytes, and writing them again makes the kernel try again.

**Fix.** After a failed `syncfs`, each file is synced by itself, since the error may be another program's. One that fails is written over itself and synced.
If that fails too, it is written once more and the start ends, so that the next start's sync has those pages to wait for.

**Cost.** None on a sound disk. Pages that the cache has dropped meanwhile are damage like any other.

**Test.** `a_copy_that_the_disk_failed_to_write_is_written_again_or_ends_the_start` fails without the fix. Its errors come from a preloaded library, and not from a device.
