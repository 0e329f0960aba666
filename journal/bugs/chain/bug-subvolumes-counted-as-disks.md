# Subvolumes of a node's own disk counted as two archives

**On btrfs, two mount points whose disks were not mounted passed for two independent archives, and the node deleted its blocks.** A folder is now known by its mount, and by what lies beneath that.

**How it showed.** An independent tester (a model) put the node's data and both folders in subvolumes of one file system, as some distributions lay a disk out. It showed in 2 runs of 2.

**Cause.** A folder's disk was its `st_dev`, and each subvolume has its own. So has each dataset of ZFS, each partition, and each export of a file server (*reasoned*).

**Fix.** The node finds the folder's line in `mountinfo`, which has the whole file system's number, and goes down to its disks, pool or server. See [the decision](../../chain/what-an-archive-is-and-has.md).

**Tests.** `folders_are_one_copy_if_they_share_a_file_system_a_disk_a_pool_or_a_server` takes lines of `mountinfo` and a made-up `/sys`. Only the tester's script mounts a real btrfs.
