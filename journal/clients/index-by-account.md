# An index by account, on followers

**A follower can keep sorted files that give an account's last 50 payments among 50 million in 3 ms, and 1,000 in 50 ms.** They take 25 bytes a transfer. Validators keep none, and pass the question on.
Its rows were the node's word until [protocol 3](paying-with-bundles.md#receipts-and-statements) gave them receipts.

## The problem

An independent reviewer (a model) tried to print a statement at `728ee5cb`. The only way was the stream of payments, which read 31 full blocks a second. By calculation a month took 23 hours, or 5.6 TB if verified.

## The options

Only the last was built. The others' figures are by calculation.

| Option | Verdict |
|---|---|
| The tables of the index by id, 64 blocks each | A year has 490,000 of them, and a quiet account reads them all. Their buckets cannot page through a busy account |
| Keep each row in the index | 200 bytes a transfer, more than the blocks take |
| Keep a height, and read the block | 2 MB read and hashed for a row, so 1,000 rows read 2 GB |
| Keep a height and a place, and read only the record | 144 bytes, with nothing to check them by. Rot would be a row |
| **Keep a height and a place, and a hash for each 64 records** | 9 KB a row, checked, for 0.6 bytes a transfer. The hashes are those of the tree of receipts, so a receipt will need no whole block |

## How it works

- An entry has 12 bytes: 44 bits of a salted SHA-256 of the address, 36 of the height and 16 of the place. So one account's rows lie side by side and in order. The salt is secret, since a sender chooses recipients freely and could
  otherwise bury another's rows under its own. A row of another address with an equal hash is read and left out.
- Each block becomes a *run* in memory, in the format of the files, so there is one search and one merge. Those of 64 consecutive blocks, or 24 MB, become a file.
  Files are joined once none is over a quarter of them all, up to 16 GiB. Each page of 4 KiB has a checksum.
- A search interpolates for six pages and then halves, so a file needs no directory.
- It is a cache. A damaged file is deleted and made again, and a restart indexes again what was in memory. Only blocks that are linked by hashes are indexed, newest first.
- A page ends before a block that the index or the archive lacks, so an empty answer never hides a gap.
- A node asks its upstream with `own=true`, so no two nodes can ask each other for ever.

## Measured

The test `statements_among_many_transfers` asks a real chain and API over loopback, in a test build, on two cores of a busy machine. Blocks have 15,000 transfers among 100 million accounts, of which the busiest has a thirtieth of all rows. Each figure is of 20 accounts, in one run.

| Median and worst, in ms | 50 million transfers, files in memory | 6 million on disk, page cache dropped before each |
|---|--:|--:|
| Last 50 of a busy account | 2.2, 9.4 | 8.1, 13 |
| Last 50, spread over all blocks | 2.9, 14 | 16, 20 |
| An account without rows | 0.5, 2.4 | 1.7, 2.6 |
| 1,000 rows of a busy account | 30, 47 | 171, 906 |
| 1,000 rows, spread over all blocks | 45, 58 | 283, 370 |

The targets are 200 ms for 50, and 5 s for 1,000 that are verified. These are not verified yet, and the disk had no room for 50 million. The index of those had 1.23 GB in 8 files, beside 7.20 GB of blocks.
It took 63 s to make, one block at a time. So by calculation a month at 15,000 a second takes 14 hours, during which the newest rows are served.
A first run had a worst of 101 ms for 1,000 rows. In it, four other nodes of the test were each fetching a copy of the blocks.

`kestrel statement` also takes a poll for the present balance, which is about half a second.

## Statements without receipts

The client proves the present account, and works back from it through all later rows. A node keeps no old balance, so there is no other way to an opening one. That refuses a gap among the debits and a balance below zero, and no more.

A block of protocol 2 does not show who paid the account fee. An earlier row of the recipient would show that it was not due, but one first payment would still leave all older balances unknown. So such a fee is left out, and no balance is guessed.

`GET /v1/heights` searches by the median of 11 timestamps. With single ones, one backdated block at the wrong place sends the search into the wrong half of the chain. [A tester found](../runs/statements-operators-and-upgrades.md) that the first step lacked that guard.

## Beside it

- **`wait_ms`** wakes on each final block and asks only the mempool. It searches the index by id once before and once after, since that search takes one thread for all callers.
- **`place`** for a recent transfer comes from the mempool, in bits that its height did not use. Hashing the block for each request would have made that answer milliseconds slower.
- **`send --all`** fixes its amount when it first signs. Under the same name it keeps that, though more has come in since. Otherwise a retry would be a second payment.
- **`db total`** adds up parts that each have the hash which the part above names, so it cannot give the sum of a partial state.

## What is left

The lab and the checker do not ask these routes. A test on real processes holds the pages against the blocks, through a kill and a wipe. Blocks that a node has only in a folder of backups are not indexed.
