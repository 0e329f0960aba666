# Every header is kept, and old blocks are believed only by hashes

**Every node keeps every header, and believes a retired set's block only if headers link it to the newest set or to a pin.**
That replaced vouching, rivals, seams, disputes and the proof of a grandparent, and ended six known issues.
It costs 318 bytes a block, or 10 GB a year. `385e602` is the last release with the earlier design.

## The problem

A node could follow the chain back only through whole blocks. So a block that every node had lost parted the history, and
below it only retired keys spoke for a block. [Each](../bugs/chain/bug-below-a-lost-block.md) [fix](../bugs/chain/bug-forgery-past-the-checks.md)
[added](../bugs/chain/bug-what-retired-keys-can-still-do.md) a rule: the hash of a grandparent, the word of f + 1 validators, a
search for rival blocks and rival handovers, a file of disputes, and a second kind of vouching for what was disputed.
After about 1,100 lines, five tests were still expected to fail. In two a node served a forgery, and in three it withheld
true blocks. All five needed a header that had gone with its block.

## The options

| Option | Verdict |
|---|---|
| More rules of that kind | None can help a node that holds a forgery which nothing contradicts |
| A Merkle mountain range in each header | It changes the protocol, and does nothing for existing blocks. With blocks 15 and 16 lost, the proof of block 14 still needs the digest of 15. Not built |
| Only the digests, 32 bytes a block | A list of digests cannot be verified, so a joiner would have to trust its source. Not built |
| Headers with their certificates | Half as large again. A proof can end at any later certificate instead. Not built |
| **Headers in files of their own** | Chosen. A header is under a thousandth of a block at 3,000 transfers a second |

## The decisions within it

- **The files have the format of those of blocks,** so one piece of code writes, checks and mends both. A header is in its
  block's record too. So its file is synced only before that block is dropped, and a vote waits for no further sync.
- **What is proven is never saved.** A mark on the disk would need rules for a change of the set, a torn write, an earlier
  release and files that were copied in. Instead each start follows the hashes down from its tip, in the background.
  The same walk makes the files for an archive that has none, mends rot in them, and fetches what a joiner lacks.
  The price is that after a start, a retired set's block is a 503 until the walk has reached it. On 30,000
  blocks it covered 75,000 to 101,000 a second in three runs, which is five to seven minutes for a year of them. From an
  archive without headers it covered 32,000 to 39,000. That was a build for tests on three cores, with a warm page cache.
  [Waymarks](../bugs/chain/bug-old-blocks-refused-after-a-start.md) have since removed that price.
- **A joiner fetches old headers only once it is on duty.** At first that held for every node. So one that had been away
  over a change of the set refused its own older blocks for up to 20 s, and `voters-away` and `stranded-vote` broke `fates`.
  Such a node now fetches the headers between at once.
- **A certificate of the newest set still suffices.** Otherwise one lost header would cut off a chain whose set has never
  changed, and every start would withhold recent blocks.
- **Without the headers a node refuses,** until its operator pins a digest. An archive of `385e602` from which a retired
  set's block is lost everywhere therefore needs a pin, where a grandparent's hash or f + 1 validators used to do.
- **Handovers that no header contradicts are passed on, proven or not.** We meant to refuse the unproven ones. But a
  client cannot verify a joiner's first answer without them, and a chain on which every node has dropped its old blocks
  has no old headers. A list that leads to the newest set misleads nobody who believes only that set, as
  [both clients](../bugs/clients/bug-forged-deposit.md) now do.

## One rule for read errors

The archive used to tell a bad sector from an outage, by the error's number and a trial write, and refused to start in an
outage. Now whatever cannot be read is missing for now. A start that has met an error reads its tip and its handovers again
until that works. A record that was given up counts again once the device gives it back, where it used to be written a
second time.

The simulator found one more case, with seed 129. A file ended in a bad sector, each append had to read that sector first,
and the node never archived again. Such a file is now replaced by a copy, as one with a bad table is.

## The rate of old blocks

Both ends had a fixed rate of 4 MB a second, which is not twice what a chain at 15,000 transfers a second adds. Now the asker
keeps up to eight requests under way: one more after each reply within 600 ms, and half as many after a slower one. Both
ends take only the share that [the votes leave to background work](../joining/background-work.md). From one peer on the same three
cores, 199 blocks of 15,000 transfers came at 145, 150 and 48 MB a second. The disk was shared with builds, and we did not trace the slow run.

To find where lost blocks end, a node used to try heights at doubling steps and at random. Now it asks its peers which runs
they hold, which also tells it how many copies there are.
