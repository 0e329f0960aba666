# Backups of a running node

**A backup is a second process that copies sealed pieces and final blocks, and a restore rolls those into a new store and compares the root.**

## The problem

An operator who tried `385e602` could not back up without stopping the node, and restored in nine commands. One of them was
`touch …/marks/626c616e6b`, and leaving it out risked a fork. The history, 190 GB a day at full load, had to be on the node's own file system or be deleted.

## Options

None of the rejected ones was built, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads | A second process, with no word to the node. Pieces never change, and one that vanishes has a newer one | The node, on request: a new route that writes files, and its work inside the process that votes. Hard links to pin files: they need the node's file system and its user |
| What is copied | Seals and the files that they name | The log too. It is a cache, and a consistent copy of it needs a pause |
| Where | One folder for each run | One flat folder. After a wipe, or from another node, a different file has the same name, and a seal's checksums cover its name. The price is that a range which was only sealed again is copied again |
| What the folder promises | An empty file `height-N`, renamed after all is verified and synced | Working the height out at the restore. A rotten block would then silently give a lower one |
| What a later run trusts | Nothing that a restore needs: it hashes the pieces that it keeps, and reads the blocks above them | A mark beside each verified piece. A run would then report success on a folder that had rotted |
| Restore | The repair's own roll, with no peers, into a new store | Copying the files and leaving the roll to the node. It is as quick as `cp`, but cannot say that the backup is good before the node starts, and cannot mix runs |
| Existing data | Refused, with the `mv` to type | Moving it aside. Folders of `data/` may be mounts or links, and a failure would have to move them back |
| A restore that is killed | `data/restoring`, on which no node starts. It is renamed to `restored` at the end | Building beside `data/`, which fails for the same mounts |

## The rules

- **Deleting.** A piece goes only once newer ones were hashed from the device in the same run. A piece above `height-N` never replaces
  one at or below it, since the blocks between may yet be lacking. Among themselves the higher ones do replace each other, so runs that keep failing
  do not fill the disk. A restore holds a shared lock that puts deletions off.
- **Blocks.** One function serves both ways: from a certified block down by the parents' hashes, with each certificate checked. A backup first compares
  the two histories at the lower of their tips, so that a folder never mixes the sides of a fork.
- **Trust.** A restore begins at the home's genesis or checkpoint, never at the folder's. It does not renew the trusting period, but for `--abandon-above`, which is the operator's word.
- **`--abandon-above`**, which [a new chain has replaced](../recovery/one-chain-id-one-history.md), wrote a mark of a vote at the last certificate's round, and no mark of a blank disk. Removing marks is not enough, since a folder of votes without a round counts as blank.
  It also stamps the data, or `data.old` beside it would make it look swapped.
- **As a source,** a folder is trusted no more than a peer. A block must have the node's own proven header.

`db snapshot` stays, since the runbook of `385e602` has it.

## Figures

[The benchmarks](../runs/benchmarks-until-fae65c84.md#backups) have the times. At 100 million accounts, with a load average of about 40 on 32 cores:

| | CPU | Where it goes |
|---|--:|---|
| The first backup | 28 s | One hashing of every cell. The second took 25 s, so not trusting the folder is nearly all that a run costs |
| The restore | 298 s | 39 times as long as a copy. At 1 million accounts, hashing was about half of it, and decoding a seal's table anew for each chunk an eighth |

A restore reads and rebuilds everything twice, because the store takes a chunk only under a hash that it has, and those come from a first sweep.
By arithmetic, one sweep into a bulk load would halve it, and a cached table would save another eighth. Neither was built: both change the store or the roll for a command
that is seldom run. At this rate 1.5 billion accounts take 75 minutes of CPU, on at most eight threads.

A later profile of a restore of 8 million accounts, in the debug build on a busy machine, took 18 s and 29 s of CPU, against 2.7 s of CPU for the backup. About a third went to
decoding a seal's whole table, and sifting its cells, for each chunk: `Position::children` 11%, `Table::decode` 8%, and smaller parts. Nothing was changed. A cache of tables would have to be bounded,
and must not keep a replaced piece's files open.

On four validators with 2 million accounts and 3,000 transfers a second, 70 backups went to one folder, each from a random node and with a random time limit.
35 were killed. Each of seven restores in between verified. The pieces took 85 to 88 MB at those moments, in up to 7 folders. In an earlier run, killed runs once left 173 MB, which is the second state.
A folder on a disk of 125 MB failed six times with `No space left`, restored its last height, and went on once the disk was enlarged. A restore that was killed kept the node from starting, and worked when run again.

## Mistakes on the way

- A failed restore left `data/lock` and `data/identity.json` in a home that had only its newcomer's mark. The test that compares every file found it.
- The store's first test cut files short that a finished step had synced and relied on, which no kill or full disk can do. It now cuts only those of a step that has deleted nothing.
- `--follow` printed a line of progress every three seconds for good, and the first sweep of a restore showed none. Only runs by hand showed either.
- The first draft believed a piece from a killed run once it read back. A direct read writes the bytes, but not the name, so each piece that is relied on is now synced.

## A folder is no copy

At first each node that served a folder counted as a copy of its blocks. Two that shared one let `safe-to-wipe` pass with one copy left, and with none if that block had rotted.
Now an offer also says which blocks are in the node's own archive, and only those count.

| Option | Verdict |
|---|---|
| Count folders as none | Chosen. The price: a node that keeps blocks which others have only in folders is never `safe-to-wipe`, until it too has `history_blocks` |
| Count all folders together as one | Written, and dropped before it ran. [A pass over a folder](../bugs/operating/bug-rot-in-old-backups.md) takes half the chain's age, and none runs once backups to it have ended |
| Have offers name their folder | Not built. It does nothing for rot |
| Lock the folder | Not built. Over NFS that needs write access, which a node need not have |

We had believed that a block whose read failed was no longer offered. It was, after 10 s, since the next listing found its slot in the table. So a block that was lost everywhere
could raise no alert, and keep a joiner from being ready. Now it is left out until a listing has read it again.

The tests are `blocks_that_are_served_from_a_shared_backup_are_offered_but_are_no_copies` and `a_block_that_could_not_be_read_counts_again_only_once_it_can`.

## What stays open

Rot in old history is found and mended in turn. Until then, or until someone asks for it, a node that serves the folder still offers that block.

## The rule in detail, at `fae65c84`

It only reads the node's files, at a low priority. It adds the blocks and the sealed pieces of the state that `FOLDER` lacks, verifies them
there, and deletes the pieces that they replace. Meanwhile it needs room for a second state. `--follow` then takes each new block, and the state
once an hour. Without it, run the command more often than `history_blocks` lets blocks go. A run that is killed or fills
the disk leaves the folder able to [restore](../../docs/disasters.md#restore-a-backup) what it had. One folder can take backups from any node of the chain, one at a time. It holds no key.
Each run, or hour, also reads some old blocks again, first those that the node will drop next, and mends any that have rotted. It says `every block` only if it has read or written all.

The folder's file `height-N` says what a restore gives. Name the folder under `backups`, as below, and `KestrelBackupOld` watches that. A run succeeds only if that is the node's newest block, and the node's state is not ahead of it. While it is not, `--follow` warns and
tries again, and after ten minutes without any gain it ends with 1. It ends at once if the folder's disk fails or goes away.
