# A mark in memory, and a chain that waits after a reboot

- **Decision.** A validator also notes its votes on a tmpfs, which no image of a disk has. A disk that is behind this mark counts as lost. So does one without a mark, until it has voted or its operator vouches for it.
- **Main figure.** Three validators of four that came back from images replaced 6 final heights, and from copies of their new homes 11. They now make no block. The price: after a power cut of all machines, the chain waits for f + 1 operators.
- **Status.** Current. `trust_disk` turns the wait off, and test networks have it on.

Code: `disk/src/volatile.rs`, `consensus/src/vote_store/memory.rs`, `node/src/home/memory.rs` and `node/src/doubt.rs`.

## The problem

[Stamps](restored-data.md) show a copy, and [a note in `trust/`](../bugs/consensus/bug-snapshot-of-the-last-view.md) shows an old disk beside a current home. An image of the whole home has both, and is sound in every byte.
We had called that impossible to notice, like [copies of new homes](../bugs/consensus/bug-copies-of-new-homes.md), [snapshots from a rollback](../bugs/consensus/bug-snapshot-during-a-rollback.md) and [a mark of a violation that no disk takes](../bugs/chain/bug-refused-mark-of-a-violation.md).
An independent reviewer (a model) measured the two forks above, and saw that each proof assumes that the disk is all that a machine keeps. Memory outlives a process too.

What is left of the proofs is the reboot. A quorum that boots from old images has the same bytes, and hears the same messages, as one that boots after a power cut. Either both go on, or both wait.

## Options

| Option | Images without a reboot | Images with one | Cost | |
|---|---|---|---|---|
| The operator declares each image | fork if forgotten | fork if forgotten | none | What we had |
| A signer on another machine, with its own mark | safe | safe, unless it is restored too | a machine, and a round trip and a sync for each vote | Not built: it cannot be a default |
| A mark in memory, and trust without one | safe | fork | a renaming on a tmpfs for each vote | `trust_disk` |
| **The same, and doubt without one** | safe | wait | also: the chain waits if under f + 1 validators have a mark | Chosen |

Restoring every machine from last night's snapshot is an ordinary thing to do, and it reboots them. So the mark alone would miss the usual case. A right answer outranks time.

## The design

- **Doubt is blankness for one process.** It goes through the two rules that [blank disks](blank-disks.md) already have, so the signing rule and its model are unchanged. It writes no mark to the disk, or the operator's word could not be told from undoing real evidence.
- **The word is a file that the running node renames.** A command that only set the mark would fail without a tmpfs, and for a service with private folders. The node deletes a request from before its start, which an image could have. Its engine then begins again, as when [unreadable votes come back](vote-log.md).
- **`init` sets the first mark,** but [no longer for a founder](../bugs/consensus/bug-loaded-state-vouched-for-a-founder.md). The file `newcomer` stays on the disk, and counts only with that mark. So `begin` is `vouch` for a home that has never run, and does nothing to any other. A script may repeat it.
- **A follower sets its mark once it is current,** since it never votes. Otherwise a set of new validators that had each rebooted long ago would wait after one crash.
- **Every failure of the tmpfs is a missing mark,** which is the safe case. The folder has a random name and mode 0700, so another user can neither take it first nor write to it. A place that is no tmpfs is left out, since `/run` in a container may be on the disk.
  The service has `/run/kestrel`, because its `RemoveIPC` empties `/dev/shm` at each stop. A start moves a mark there, and deletes the folders of homes that are gone.

## Wrong guesses

All were found by reasoning while we built it, and tests in `vote_store/count.rs` cover the last three.

- **Naming the mark by a random id of the home,** as the reviewer proposed. A wipe draws a new id, so an image from before the wipe would find its own old mark, and pass. The mark goes by chain, key and path, and a vote deletes the marks of that key's other homes. So a moved home is in doubt.
- **Comparing counts is enough.** After a reboot, an early image may vote, and a later one then take its place with a higher count. So each boot draws a token, which the disk must have.
- **Any vote ends the doubt.** A blank validator may `nullify` a dead view and stay blank. The mark is set only when the rule ends the blankness.
- **A disk that is ahead of its mark is sound.** After a rollback to `728ee5cb` the mark stands still, and any image from that time is ahead of it. The token is therefore named like a stamp, which that build deletes at its start. A used disk without one is in doubt.

Existing tests found two more. The token made `data/consensus` in a new home, and `db verify` took that folder for the sign of an earlier start. And a restore that failed deleted the token, which put a new home in doubt.

## What we saw

Four validators on one busy machine, in debug builds, with one to three runs each. `checker/findings/rebooted_machines_wait_for_their_operators.py` has the last five rows, and wipes the tmpfs in place of a reboot.

| Case | `728ee5cb`, in the reviewer's runs | Now |
|---|---|---|
| Three images, no reboot, `trust_disk` on | 6 heights replaced | no block in 40 s |
| Three copies of new homes, the same | 11 replaced | no block in 40 s |
| Three images or copies, with a reboot | | no vote in 25 s |
| All four killed under 1,000 transfers a second, with their memory | | no vote in 25 s. After `vouch` on two, three blocks in 8.4 s, and in 3.4 s in a second run. All 17 earlier blocks, with 16,500 transfers, were on every node |
| The same, and their memory stays | | three blocks in 8.1 s, with no operator |
| An upgrade from `728ee5cb`, one node at a time, so each is in doubt | | each votes 0.7 to 1.0 s after its start |
| The rollback in between, which has no doubt | | 0.7 to 1.1 s |

On a chain that `init` had founded, the marks moved to `/run/kestrel` at the first start, and emptying `/dev/shm` then cost nothing. Marks that belonged to another user were not believed. With no inode left on either tmpfs, the nodes voted on and warned.

The first two rows are the mark's gain by itself, and the third is the wait's. We did not time the renaming, and no systemd, container engine or cluster has run the files in `deploy/`.

## What stays open

- A snapshot of a virtual machine that includes its memory. Nothing on that machine can tell.
- An operator who vouches for an image, or has set `trust_disk`.
- A new home that was copied and begun elsewhere, while the original's machine has neither rebooted nor started it. That is one key in two homes.
- The mark of a violation that both disks refused, after a reboot.

## What went with it

`db verify` and `db snapshot` [took their seals away again](../bugs/operating/bug-check-left-a-seal.md), so that `385e602` could run on the home afterwards. Rollbacks to that build have ended, so they now raise the format, which keeps it away.
