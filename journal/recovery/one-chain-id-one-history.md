# One chain id, one history

**To go back to a backup founds a new chain, with a new id, and `--abandon-above` is gone.** One flipped bit in the last backup's state cost all 20,000 accounts before, and costs 19 now.

## The problem

`db restore --abandon-above` let a chain go on from a backup's height under its old id. So did the recipe that removed the marks `blank`. The blocks that were taken back kept their true
certificates, and their transfers stayed valid. Nodes and clients each had to guess which of two certified histories was the live one, and a round of fixes only narrowed the cases:

- A missed validator handed its blocks to the restored ones, which exited with 3, and a follower was drawn back ([the attempts](../bugs/chain/bug-member-current-on-abandoned-blocks.md)).
- A liar passed a height that was taken back off as the newest.
- Payers paid twice, or called such a payment final.

An independent reviewer (a model) traced ten of the 32 open losses to this one cause. The same reviewer flipped one bit in the only backup, and `db restore` then gave none of its 20,000 accounts back:
a state without its block's root can never be that chain's.

## The options

| | For | Against |
|---|---|---|
| More checks in nodes and clients | No new command | Four fixes to the poll left two expected failures, and kept a distant follower unready on a halted chain |
| An era inside one chain | Heights go on, and the id stays | The id is on 215 lines of 72 files. Trust, the archive, the roll and both clients would have to verify across a cut. Not built |
| Only remove the flag | The least code | A dead chain beside a good backup |
| **A new chain on the old state** | Every vote, poll, handshake and transfer names the id already. It also rescues a chain with over f lost keys, or a real fork | Users must be given a new genesis, and heights recur |

The reviewer's trial had 74 lines, and ran with unchanged nodes and clients. All 20,000 accounts carried over, no node exited, and the two that had missed it answered no query.

No record of the governors announces the new chain. Clients that followed one would let governors, retired ones too, take payments back unseen.

## How it is built

**The genesis** names every ancestor with a height and a digest, and has 32 random bytes. Without those, two chains from one backup would share an id, and the fault would be back.
A set has no proofs of possession, so those come from the old genesis and the handovers. A change that is final but not yet in effect counts, since it may remove a leaked key.

**The state** is a stream of leaves out of the roll, which `genesis` hashes and `db refound` loads as height 0. The trial restored a whole store and copied it, which takes twice the disk and
cannot pass a lost range that a later block has touched. Only headers are copied, and each block is compared with its header as it is read.

`genesis` could take the root from the header and read nothing. It reads all, so that damage shows before the file has gone to every user.

One run each, in a test build on four cores, with the files in memory:

| Accounts | `genesis --continue` | `db refound` |
|---|---|---|
| 10 million | 3.3 s, 538 MB | 3.9 s, 1,079 MB |
| 40 million | 10.3 s, 734 MB | 10.4 s, 1,093 MB |
| 80 million | 18.1 s, 769 MB | 19.8 s, 1,358 MB |
| 10 million, with an account fee and 12 loaded blocks | 6.2 s, 580 MB | 7.1 s, 1,014 MB |

At that pace 1.5 billion accounts would take about six minutes for each command, and more on a real disk. That was not run.

**Fees.** No block says who paid the account fee. [A roll derives that](deriving-account-fees.md) from the recipients, and lets the root decide what is left. A salvage has no root. It sweeps until its answers
stand, and takes a fee as paid only if that is certain. The first idea was to spare only the transfers to lost accounts. That overcharges: an account that held exactly the fee, and paid it for a lost one, looks new itself.
So doubt is passed back along each line of payments. Without that, two of the simulation's tests fail.

In protocol 1 an empty account looks like a new one, so many fees are in doubt although nothing is lost. There the founders fall back on the guessing roll, in a second store, before anything is spared.

**The home** changes only once the state has its root. It changes in place, since its folders may be mount points. The test kills the command before each renaming, removal and new folder.

- The folder `ended-CHAIN` bars the old id. A mark beside the data would go with a wipe.
- A home is made a founder once. If the command could be repeated after a wipe, a validator that had voted would begin the chain again.
- Each run of `genesis --continue` gives another chain, so a stale file would end a live one. A home refuses a genesis that takes all of its blocks back.

## What a flipped bit costs

We flipped 30 bits in each file of a backup, one at a time. It had 21,169 accounts, an account fee and 16 blocks.

| File | Outcome |
|---|---|
| The state's cells | Nothing lost in 5. Otherwise 10 to 25 accounts, and 1 to 9 fees spared |
| Blocks, at first | **Every later block was lost, in all 30** |
| Blocks, now | Nothing lost |
| Seal, headers, handovers, checkpoints | Nothing lost |
| `genesis.json` | Refused. Any other copy will do |

Blocks were nearly half of that backup's bytes, and the first version missed them. A lost block has no range, since its transfers may touch any account. But a record's CRC-32 locates a single flipped bit, and the header then confirms
the result. Larger damage still costs either the later blocks or the pieces from before it, and the command names both ways. Nodes do not mend, since they should notice rot and fetch the block again.

The id does not cover `protocol` and `block_limit`, so damage to those two digits would be carried over. The command prints them.

Backups of `441817a2` and `728ee5cb`, and one of a home that `385e602` had begun, each founded a chain that ran. A backup of a node that had itself lost a range promises no height, and is accepted all the same.

## What went

The poll no longer checks that some validator has the node's tip, compares heads with a relay, or limits a lease to ten blocks. Under one history every certified block is final.
That check had also cost a round trip after each lost lease.

It ended these: a missed node that spreads its blocks, an old height that passes for the newest, two missed followers that vouch for each other, and the second history from removing the marks `blank`.

## What remains

- The accounts of a lost range survive only inside hashes. So do the fees that `385e602` charged. To find either is to find a preimage.
- Nothing marks a chain that has abandoned blocks under an earlier release. It keeps two certified histories until it is refounded at its tip, which loses nothing.
- Whoever removes a node's marks by hand can still fork the chain. No document advises it.
