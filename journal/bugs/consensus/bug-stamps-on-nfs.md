# On NFS, `chown` passed for a copy, and a copy for the original

**NFS may show [neither birth times nor generations](bug-stamps-without-birth-times.md).** The stamps now go by the file's handle there. On FUSE this stays open.

**Who found it.** A review of the code. With both hidden from real nodes, `chown -R` made a disk count as lost, and a running node's copy went unnoticed.

**Fix.** An NFS server must never give two files one handle, so `name_to_handle_at` is as good as a generation. We had rejected handles because of FUSE, which `statfs` tells apart.
No real NFS was mounted: the test supplies the handles.

**A wrong first test.** It hid generations with a preloaded `ioctl`, and passed on the old code. The node makes that call past the C library, so a seccomp filter now refuses it.

**Cost.** One more call that needs `unsafe`.

**Why the rest cannot be fixed.** Without any of the three, a file has only its inode's number, which a copy can inherit, and the time of its last change. `chown` to the same owner and `cp -a` into the same inode
then leave the same facts. One of them must be misjudged, and a halt is the lesser harm.

**Tests.** `with_only_file_handles_a_running_nodes_copy_is_noticed_and_a_change_of_owner_is_no_copy` fails without the fix.
`a_change_of_owner_is_no_copy_where_files_have_no_identity` is expected to fail.
