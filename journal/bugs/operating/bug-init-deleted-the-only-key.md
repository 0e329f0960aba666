# `init --if-missing` deleted the only copy of a node key

**`init --if-missing --key` now builds the home around a key that it finds there, and never removes that key.**

**How it showed.** An independent tester (a model) made a key in the folder that was to be the home, and named it through a pipe, and then through a second mount of the same volume. The command failed both times, and `node.key` was gone.

**Cause.** The command took a folder with a key and no `config.toml` for one that an earlier run had left half made. If `--key` had another canonical path, it took the folder's key for a copy, deleted it, and read `--key` again. The pipe was empty by then, and the mount showed the deleted file.

**Fix.** No comparison of paths can show that a second copy exists, so the command no longer asks. It reads `--key` once, checks that the folder has the same key, and writes the other files beside it. A failure after that leaves the key too. Only an empty key file, which a killed run can leave, is removed.

Comparing device and inode numbers would have mended the mount, and not the pipe.

Test: `a_repeated_init_never_deletes_the_key_that_it_finds`.
