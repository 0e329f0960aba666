# A listing says where to fetch, and only a reading lets a copy go

- **Decision.** Each node dates what it loses. Its gates count another copy only if that was read back later, and it notes those readings on its disk.
- **Main figure.** Five scripts that lost final blocks by the runbook's own steps lose none. At a year's size a restart waits for no reading, and a new disk beside archives for about two weeks (*reasoned*).
- **Status.** Current. It extends [positive evidence](positive-evidence.md) from `safe-to-wipe` to every gate that lets a copy go.

## The problem

Independent testers (models) lost blocks in five ways while obeying the gates, and a review of the design found two more. We had thought that the gates were checked, and their core was.
The mistakes were in what fed it. Each took something for a copy that nobody had read.

| Taken for a copy | Entry |
|---|---|
| An archive's list of names | [Ready on a listing](../bugs/recovery/bug-ready-on-an-archives-listing.md) |
| Peers' word, on a follower, a standby, or with the fill off. An earlier reading, after a second loss | [Ready without a reading](../bugs/recovery/bug-ready-without-a-reading.md) |
| The node's own check at its start, however long ago | [`history` read nothing](../bugs/recovery/bug-wait-for-history-read-nothing.md) |
| A snapshot that every machine had started from | [Ready on a snapshot](../bugs/recovery/bug-ready-on-an-unread-snapshot.md) |

Two took ignorance for absence: [blocks that could not be read](../bugs/recovery/bug-wipe-overlooked-unreadable-blocks.md), and [blocks declared lost that had turned up](../bugs/recovery/bug-ready-overlooked-found-blocks.md).

## The rule

`kestrel-gates` has a type for each kind of knowledge. Peers' claims are a `Count`, and archives' names are `Listed`. Those steer the fetching, and can keep a gate shut.
Peers that have read their disks since some moment are `Checked`, and what two archives or keepers have given back is a `ReadBack`. Only those open a gate. A backup is never a copy, since its folder may be shared.

`Reliance` supplies the moment. Whatever a node is set to keep and does not hold is *awaited*, from when it noticed that. So is what came as a copy and has not been read.
It stops being awaited once the node has fetched or read it, or f + 2 other validators or two places have read it since. Once the node holds it again, that evidence is dropped, so a second loss needs a second reading.

Two kinds of lack are no loss: blocks that the node has deleted right after a reading, and the newest 3,600 that it has missed and so never had.

The note `data/chain/readings-v1` is signed with the node's key. It counts for nothing if it is damaged or another key's, or if the blocks are gone, restored or copied.
On a disk without a note that `d595354a` has run on, a node with archives or with its fill off does not await the history that it lacks then.
At first that held for every node, and for the state too, which [lost accounts](../bugs/recovery/bug-upgrade-vouched-for-a-lost-state.md).

## The options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Read again at each start, as validators did | `/health/ready` is Kubernetes' probe, and a restart would take days |
| Count any reading of the last day | Each tester's rot came after a reading and before the replacement |
| Keep the dates in the archives, for all nodes to share | The same. It would also take one node's word for all |
| Read only the archived blocks that some peer still has | It would take half an hour and not two weeks, and no wipe can cost the others. But a node knows only the peers that answer, and silence would again be good news |
| Have peers read only the heights in question | It needs a new service, which strangers could keep busy. The 3,600 missed blocks cover the common case |
| Read archives only when somebody asks | `durable` would be false for good on a node that nobody probes |
| Read a copied state unasked | Every founder would read its whole state during the chain's first minutes |

## The times at a year's size

All are *reasoned*, for 15,000 transfers a second: 69 TB in 31.5 million blocks, a state of 100 GB, 1 Gbit/s, and a disk that reads 1 GB a second. A node with archives keeps 100 GB of blocks.

| Case | Before | Now |
|---|---|---|
| A restart that loses nothing, until `/health/ready` | A validator had its peers read again whatever it lacked | No reading. It lists its files, and its archives' 2 million names each, as before |
| A new disk beside one archive and a keeper, or two archives | The listing | 6.4 days for each place over one link, so 13 days. Restarts do not set it back. It votes and answers after seconds |
| A new disk that keeps all, with peers that do | 19 hours for the peers' reading, on validators only | The same on every node. A peer that restarts begins again |
| `safe-to-wipe` beside archives | 27 minutes for its own 100 GB from two places | The same, once its own replacement has ended |
| `wait --for durable` or `history` | After a restart, 7 hours for 100 GB and 200 days for all, at 4 MB a second. Later, none | Each time 4 minutes for 100 GB and the state, or 19 hours for all |
| A disk that is dead | No gate | No gate |

So on a long history, replace machines by `safe-to-wipe`, which does not wait for the last one's `/health/ready` unless it needs that copy.

## The other costs

- Each new node with archives reads the whole history from both once, which a provider may bill. It gives way to votes, and to the state's fill unless somebody asks.
- A follower that is probed during its fill has the validators read their disks, as a validator did.
- A peer that offers blocks which are declared lost, and never gives them, keeps a node unready. It could already keep it from being `durable`.
- A node with its fill off that was away for over an hour waits for a reading again.
- The note is written once in 64 blocks, and once a second while it changes.
- The date of an unfinished wait crosses a restart by the wall clock. If that has jumped ahead, readings count that are older by so much.
- An image of a node's own disk that is under an hour old cannot be told from a restart.

## The test

`gates/tests/runbook` draws 400 networks of 4 to 9 nodes with up to two archives, a liar, nodes with the fill off and declared losses. In each, an operator wipes up to eight machines, each as soon as a gate allows it.
Before each wait, rot takes most copies of something, nodes hang, and the disk that is to go fails its reads or is not mounted. Some machines start from another's snapshot, and some lose their state again.
Nothing may be lost, every gate must open once the faults end, and a restart must cost no reading. `mutants/gates.toml` takes out each fix in turn, and the test failed by seed 66 for each of the seven in `kestrel-gates`.

One mistake showed only on real processes. The note was written once a second, so a node that was stopped as soon as it was ready forgot its readings. A stop now writes it too.
