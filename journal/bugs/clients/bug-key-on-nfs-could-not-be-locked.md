# `send` could not lock a key on NFS

**If a key's lock is refused because the file is only open for reading, `send` opens it for appending and locks that.**

A review of the code found in `flock(2)` that NFS gives an exclusive lock only on a file that is open for writing. So every `send` with a key there would end with "cannot lock".

To open every key for writing would be simpler, but it fails for a read-only key, and tools that watch secrets would report it. A key on NFS that cannot be opened so is not locked. Its record still is,
so two commands take turns unless they name different records.

`a_key_pays_where_only_a_file_that_is_open_for_writing_can_be_locked` shows it, with a preloaded `flock` that has this rule. No real NFS was used.
