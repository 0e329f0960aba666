# An archive is known by what it lies on, and an object by its name

**Two archives are one copy if they share a resolved address, a file system, a disk or a pool. An object's name says which of its 16 heights it has.**
Operators declare nothing. This amends [the first design](archives-off-the-disk.md).

## The problem

An independent tester (a model) lost final blocks in three ways: beside [one server under two names](../bugs/chain/bug-one-server-counted-twice.md), beside
[subvolumes of the node's own disk](../bugs/chain/bug-subvolumes-counted-as-disks.md), and in [a partial object](../bugs/chain/bug-partial-object-passed-for-whole.md). Each time a name was taken for the thing.

## Which places are one

The options were weighed on paper.

| Option | Verdict |
|---|---|
| Operators declare that places are independent | Rejected. The tester's operators believed that already |
| `f_fsid` from `statfs` | Rejected. btrfs mixes the subvolume into it |
| The mount's line in `mountinfo`, and `/sys` beneath it | Chosen. It has one number for all subvolumes, the pool of a dataset, and the address of a file server. `/sys` leads from partitions and volumes to disks, and needs no `/dev`, which the unit hides |
| Address and port | Rejected for other machines, since `http` beside `https`, or NFS beside S3, is one machine |
| Address alone | Rejected for this machine's own addresses, where each port may be a tunnel to another server |
| Asking each server, with its own key, for the other bucket's mark | Added. It exposes one server behind two addresses, if one key opens both buckets. It costs one more request every 2 s for each bucket |

Names that resolve differently each time may meet only now and then. So two places that have been seen to meet count once until one is swapped, or the node restarts.
A named keeper at the address of an archive's server counts once with that archive. In a container `/` is not the system's disk, so the disk of `/etc/hosts` counts as the system's too.

A node cannot see two virtual disks on one machine, or one server with two addresses and two keys. A file system in memory or in an image file counts as a disk of its own:
nobody gets one by leaving a disk unmounted, and the tests of faults use them in place of disks.

## Partial objects

| Option | Verdict |
|---|---|
| Write none | Rejected. The neighbours of a lost block, and [the last blocks before a halt](../bugs/chain/bug-halt-left-blocks-unarchived.md), would have no copy |
| One more name for each 16 heights, overwritten as blocks come | Rejected. Two writers with different blocks could undo each other |
| The heights in the name | Chosen. An object is only replaced by one with the same blocks, and a listing is exact. Earlier builds pass over such names |

The build `d595354a` wrote partial objects under whole names, and may go on doing so beside newer nodes. Only an object's table of 64 bytes shows that, and a year has two million objects.
So a node opens the likely ones before it counts them: those at the edge of a gap or of a declared loss. It opens all others at 32 a second after each start, which takes 18 hours for a year (*reasoned*).
Whoever finds one leaves an empty `NAME.partial` beside it, so that every later listing has it opened first.
Until then such an object counts as listed. It never counts as read back, so no deletion rests on it.

## Cost

- Places that counted as two may now count as one, such as two exports of one file server. Their nodes stop deleting, and say why.
- One small read for each object, after each start.
- After a rollback, a node cannot read a partial object. It asks its peers for those blocks, so [all nodes must not go back at once](../bugs/chain/bug-rollback-hid-partial-objects.md).
