# Backups and restores read the archives, and a poll confirms a backup

**`db backup` and `db restore` take from the node's archives what their own source lacks, and believe a block only by a header or a certificate.
A backup that no poll confirms says so, and then takes the archives' newer blocks too.**

## The problem

The commands were older than the archives. A backup [was never mended](../bugs/operating/bug-backup-of-a-bounded-node-was-never-mended.md) once its node had deleted the block,
and a restore [filled the disk](../bugs/operating/bug-restore-ignored-history-mb.md). After the loss of all nodes, final blocks that were newer than the last backup lay in the archives, and no command could use them.

## The options

They were weighed on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where does a backup get a block that its node has deleted? | From the node's API, which needs a running node and gives a block and its certificate apart | From the archives, with the node's settings |
| Which blocks? | All that the folder lacks. The first backup of a new node would copy the whole history | Those that it had, and has found damaged |
| Which command takes blocks above the last? | `db restore`, which was the first plan. But the recipe for reading an old chain restores its backup beside its archives, and would then have the state of blocks that the refounding took back | `db backup` without `--follow`, if no poll confirms it. A refounding begins with that command anyway |
| What does a restore leave out? | All but `indexed_blocks`, as a new node does. A short history beside empty archives would then need `backups` | The files beyond the node's bound |
| How is a backup confirmed? | By asking the validators for their heights, which is their bare word | By a poll through its own node, verified as a client does. A lying validator can make it say `unconfirmed`, but not the opposite |
| Does an unconfirmed backup fail? | Yes. Then no stopped node could be backed up | No. It warns on stderr, and its other output is unchanged |

## Cost

- The backup's unit now needs the network, for the poll and for buckets.
- A poll before each pass. It holds up the backup of a running node on a halted chain for 3 s.
- The backup of a node that was stopped long ago takes all blocks since, if the node has archives.
