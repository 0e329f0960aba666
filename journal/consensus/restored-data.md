# A node notices that its data is a copy

- **Decision.** Each start records the birth time of a new file beside the blocks, and of one beside the votes. If a later start finds another time, the data is a copy, and counts as a lost disk.
- **Main figure.** Three validators of four that were restored with `cp -a` made a second final block at a height that had one. They now wait for the fourth.
- **Status.** Current. An image of a whole disk keeps birth times, and is left to [the mark in memory](mark-in-memory.md).

Code: `crates/node/src/home/origin.rs`.

## The problem

A validator with an empty disk says that it is *blank*, and [nobody takes the chain to end where blank validators say](blank-disks.md). One with a backup has
forgotten just as much, but did not know it. The runbook had a recipe of nine commands that [marked a backup](../bugs/consensus/bug-backup-called-safe.md) by hand, two of them with
file names in hex. Whoever restored in the obvious way forked the chain: with three of four restored and the fourth down, a final payment of 777 was gone.

We had written that this [cannot be closed](blank-disks.md#what-cannot-be-closed), since every byte is as it once was. That is true of the bytes, but not of the inodes.

## Options

| What a start compares | Verdict |
|---|---|
| The number of an inode | In a trial the restored file got the number of the one just deleted |
| The time at which an inode last changed | No copy keeps it, on any file system. But `chown -R` changes it, and Kubernetes may do that whenever it mounts a volume. A restart of all pods would then leave all validators blank, and halt the chain. It stands in only where there is no birth time |
| A file's birth time with its own time of modification | Needs no record, and sees `cp -a`. It misses `cp -r`, which sets both anew |
| The birth time of `data/` | Misses a copy into a mount point, and one of `consensus/` alone |
| The birth time of a file from the first start | Misses `cp -a backup/. data` and `rsync`, which keep the file that is there |
| **The birth time of a file from each start** | Chosen. The backup's file is gone by the time that it is restored, so it is born again |
| A counter outside `data/` | It is restored with the home, and a home may be read-only. It was [added later](../bugs/consensus/bug-old-data-moved-back.md), for what it does show |

The time is in the *name* of a second file. Contents can rot on all nodes at once, and must not make them all blank. Only a whole stamp that disagrees counts, so nothing
is synced, and a join waits for no disk. The price is that a power cut just after a start can leave the data unstamped until the next start.

Data without a stamp is believed. So a home that `testnet` or `init` has made can be copied to its machine, and validators that all restart from `385e602` go on.

Stamps are numbered, above those of any other folder in the home. So `data.old` is noticed when it is swapped back beside the folder that was used meanwhile.

The state of genesis used to end any blankness, since it marks a founder. It now ends only one that the same start has begun, so a backup from before the first block stays blank.

## The cost

A faithful copy counts too. If more than n - f - 1 validators are copied to new disks at once, the chain waits for [an operator](../../docs/disasters.md#restart-a-halted-chain).
No node can tell that case from the fork. Two remedies were weighed, and neither was built:

- **Going on when all n answer alike.** So do n backups from one earlier stop.
- **A token that a clean stop leaves in the data and in the home.** A copy that began before the stop can end with the token and still have older votes, and a copy of the whole home has both.

## What is not noticed

- An image or a snapshot of the whole file system, an old disk that is mounted again, and data from before this release's first start on it. All are noticed if [the home's note](../bugs/consensus/bug-old-data-moved-back.md) is newer.
- Without birth times [or generations](../bugs/consensus/bug-stamps-without-birth-times.md), [a backup of a running node](../bugs/consensus/bug-copy-of-a-running-node.md) that is copied over its data with no start in between, if the newer files are deleted and the home has no newer note.

The first version also missed [hard links](../bugs/consensus/bug-backup-of-hard-links.md), and [a stamp that it could not examine](../bugs/consensus/bug-failed-stat-hid-a-copy.md).

The lab's `restore` leaves the stamps out, so that the fault scenarios still test disks whose age nobody knows. The tests of this rule are in `crates/cli/tests/cli/restored.rs`.
