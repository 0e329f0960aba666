# What a tester found in refounding and in the gates

A home now refuses to begin a chain on which it has been, whichever genesis file it holds, and a node refuses the blocks of another chain. Before, three of four founders
could give one chain id a second history. An independent tester (a model) found five faults in refounding, which are fixed, and one in a gate, which was fixed later.
It ran real processes, in homes that `kestrel init` had made.

| Fault | How it showed | Cause | Now |
|---|---|---|---|
| **A fork** | Three founders lost `data/`, got their old `genesis.json` back, and rebooted. `run` told them to use `db refound`, which took the backup again. They made other blocks 1 to 3. With the new genesis in place, they waited | The marks in `trust/` were read only if the home already had the new genesis | They are always read. The command refuses the backup, and moves the home without one |
| **Old blocks served as new** | After `db put-back` of the old chain's data without its state, a node served blocks 1, 3, 12 and 20 of that chain. It then ended with a false `SAFETY VIOLATION` | Only the state names its chain, and a block from the node's own disk was believed | A start compares the first header with genesis. `put-back` refuses another chain's state before it moves a file |
| **A removed validator came back** | `genesis --continue --height 30` seated a key that the same backup showed as removed at 40 | Only `--checkpoint` was asked for later sets | The backup's later handovers and its checkpoint count too, as the help had said |
| **Blocks taken back unasked** | A backup without its file `height-44` and its blocks was continued from block 0, with no warning | Its headers and pieces were not looked at | If they show later blocks, the command needs `--height` |
| **A false success** | Founders that had been started without the backup got 0 and "on the chain already" from `db refound BACKUP`, and the chain never began | Any data counted as having been founded | The command fails and names `db set-aside`, after which it works |

We chose the first header over a file that names the chain, since the disks that matter were written by builds that make no such file. A folder that lacks that header is still not recognised.

## Still open

**`safe-to-stop` passes beside a liar that sends nothing to one other validator** (`--misbehave starve`). The leaver sees all votes, and five blocks become final without it. Yet after the stop
no block came in 20 s, and without the liar the chain went on. [The rehearsal](../operating/bug-margin-counts-a-liar.md) withholds only `finalize` votes, so the leaver meanwhile goes on with all else that it does for the shunned validator.
That has since been [found and fixed](../operating/bug-gate-overlooked-a-lease.md).

**A founder whose whole home is lost can still take a founder's way twice,** as it can load a first genesis twice. Three such keys of four made a second history. Nothing on those machines knows better, so the manual forbids it.

## What held

| Tried | Result |
|---|---|
| 196 drawn backups, most with up to five flipped bits, zeroed sectors, cut or deleted files, and half with pieces from two heights. Some had blocks of `385e602`, empty accounts and a switch of the protocol | Each genesis had the root that a separate model gives for the printed losses and spared fees. Each restore that succeeded had the true root |
| A kill, and a full disk, at each of 168 system calls of `db refound` | A second run gave the same home. Twice the mark in memory was lacking, which `validator begin` mends |
| Two refoundings in a row, homes of `385e602` and `728ee5cb`, linked disks, a reboot before the first start, a standby, and the old backup in `backups` | The new chain ran |
| Gates beside nodes of `728ee5cb`, among 4 and 22, with three keepers at once, and beside three other kinds of liar | None allowed a halt or the wipe of a needed copy |
| Callers that asked three of four validators for leave five times a second | The chain kept 1.0 blocks a second. The fourth waited 224 s for its turn |

**Tests.** They are in `cli/tests/cli/backups/refounding.rs`. That of the gate is in `margin.rs`.
