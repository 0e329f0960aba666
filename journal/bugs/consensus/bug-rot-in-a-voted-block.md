# One flipped bit on each voter's disk halted the chain for good

**A notarized block had one copy on each voter, and any damage made that copy worthless.** Each now has a file of parity beside it.

**Who found it.** An independent tester (a model). We had suspected it.

**How it showed.** A block was notarized and not final when all validators crashed. With one bit of its file flipped on each of the three voters, all came back and abstained with "its parent did not arrive". Their logs of votes bound them to that block.

**Cause.** The file in `data/chain/voted/` had no checksum and no second copy. Its digest showed that it was damaged, and nothing showed where.

**Options.** The first three are *reasoned*.

| Option | Mends | Cost |
|---|---|---|
| A CRC in the name of an empty file | one bit | no further sync |
| Two copies, as of the votes | anything in one | twice the bytes before each vote |
| Parity at the end of the file | as below | `d595354a` could not read the file after a rollback |
| Parity in a second file, synced before the vote | 64 KiB in a row, a whole file of up to that size, or a bit in each page | 64 KiB and 4 bytes a page, and a third sync beside the two that a vote waits for |
| **The same file unsynced, with a CRC in its name** | one bit, and as above once the kernel has written it | no further sync |

We first synced the parity. The simulator's test of slow disks then counted 822 syncs for 20 blocks among four validators, where it allows 800.
A script that made the same calls to a busy disk, 100 times each way in turn, took a median of 5.5 ms in place of 2.8 for an empty block, and 5.7 in place of 5.4 for one of 3 MB.

**Fix.** `HEIGHT-DIGEST.parity-CRC` has a CRC-32 for each page of 4 KiB, and the XOR of every sixteenth page. Its name is synced with the block's. It is used only if the block's file fails, and the result counts only if it has the block's digest.
`d595354a` passes over that name, and the next upgrade deletes what a rollback has left.

**Cost.** One more file for each vote's block, and two passes of CRC and one of XOR over it, which we did not time.
The chain still halts if every voter loses more than that, or more than one bit after a power cut that took the parity too.

**Tests.** `a_voted_block_outlasts_any_flipped_bit_and_the_loss_of_either_file`, and three properties in `chain/src/voted/parity.rs`.
