# A start during an outage dropped a linked disk for good

**A node that started while a linked disk failed all reads gave that disk up, and did not use it again.** It now ends that start, and changes nothing.

**How it showed.** An independent tester (a model) linked `data/chain` to a disk whose root belonged to another user, and failed the device for one start.
With three validators of four, the chain stayed halted once the disks worked again. With `data/state` on all four, every node had an empty state. No file was deleted.

**Cause.** It came with [an earlier fix](bug-lost-folder-left-its-disk.md). A node that might not write beside the link's target probed the disk of the link instead, which is another device.

**Fix.** That part of the earlier fix is undone. A folder counts as lost only if a write and a read beside it work.

**Options that were not built.**

| Option | Why not |
|---|---|
| Probe such a disk by a direct read of some other file | A disk that holds only the node's folder has none that the node may read |
| Run on a stand-in folder, and try the real one at each start | After an outage the node would stay empty until somebody restarts it, where a node that ends is started again by its unit. Two folders of votes would also have to be merged |

**Cost.** If such a folder is really lost, every start ends until the operator replaces it. The same tester showed that under the unit's read-only mounts,
which the earlier fix had missed. The runbook now gives a layout in which the node can renew the folder. The expected failure is `a_lost_folder_that_the_node_may_not_renew_ends_no_start`.

**Test.** `a_start_during_an_outage_keeps_a_linked_disk_whose_root_is_not_the_nodes`.
