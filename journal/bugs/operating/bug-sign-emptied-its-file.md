# A signature that could not be written destroyed the earlier ones

**`kestrel validator sign` now writes a new file beside the change, syncs it, and renames it.** Before, it emptied the file and wrote it again.

**How it showed.** It was suspected from the code, and a developer confirmed it on `ae96608`. With a limit on the size of files, which fails a write as a full
disk does, the command left a file of 0 bytes. The governors would have had to make the change and sign it again.

**The fix.** The new file takes the old one's permissions, and its group and owner as far as the signer may set them. If the name is a symbolic link, the file that it leads to is replaced.

**The same mistake elsewhere.** We read each place where a command writes a file. `send` already replaces its files in this way, and
the others only make new ones. `--out` can leave half a file on a full disk, but it then fails, and that file has only the approvals of that one command.

**The first fix lost the file's group.** A tester found that on `76cbef9`. Where governors shared a file through its group, or root signed for another
user, the next governor could no longer write it. The test now checks the owner and the group too, if it runs as root.

**The cost.** The signer must be able to replace files in the file's folder. So `sign` fails, and changes nothing, for another user's file in a sticky folder
such as `/tmp`, and for a file that is mounted by itself into a container. Sign a copy in those cases. A signer who is not root becomes the file's owner. A hard
link keeps the old contents, and access control lists are not copied. A kill can leave a file named `.tmp*` in that folder.

**The test** is `a_signature_that_cannot_be_written_leaves_the_earlier_ones` in `crates/cli`, which failed without the fix.
