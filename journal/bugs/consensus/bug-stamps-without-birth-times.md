# Without birth times, `chown` passed for a copy, and a copy for the original

**The time of an inode's last change stood in for its birth, and the stamp of each vote did nothing.** Both stamps now go by the inode's generation there.

**How it showed.** A review of the code found both, and real nodes showed them with birth times hidden. `chown -R` on most validators would halt the chain, and a running node's copy that was put back in place went unnoticed.

**Cause.** [The stamps](../../consensus/restored-data.md) knew no other mark of a file's identity that a copy loses. The number of an inode is used again at once.

**Fix.** A file system that answers `FS_IOC_GETVERSION` gives each new use of an inode another generation. A start records that in a third name, and the stamp of each vote in its length.
File handles would cover NFS too. They were rejected unbuilt, since FUSE can give a new file the handle of an old one.

**Cost.** One call that needs `unsafe`. File systems with neither birth times nor generations [came later](bug-stamps-on-nfs.md).

**Test.** `without_birth_times_a_running_nodes_copy_is_noticed_and_a_change_of_owner_is_no_copy` fails without the fix.
