# Attacking the mends of payments, searches and serving

**Decision.** A `kestrel send` that is resumed or retried must name its payment, by its id or by a file of its own. Killed at 24 points,
a `send` followed by `--resume` reported success 10 times for a payment that was never made. That now happens at none of them.
A hostile review of five earlier mends found this and six other defects. All are mended, with regression tests.

The mends were those of [payments](paid-once.md), [the index of transfers](transfer-index.md), [irreversible mistakes](irreversible-mistakes.md),
[approvals](approvals.md) and [serving](paying-for-work.md). The attacks ran against four validators on loopback, in a release build, on
a shared machine of 32 cores with a load average of 10 to 70. "Before" is `906cb13`. The attack scripts were throwaway, and only the tests are kept.

## What worked

### `send` took the last payment for the caller's

`strace` killed a `send` at its first `connect`, at each `flock`, `fsync`, `renameat` and `write`, at its first seven `writev`s, and at its exit. The key had paid
once before. Then the runbook's advice was followed, and the receiver's balance read.

| After the kill | Before | Now |
|---|---|---|
| `--resume`, which now takes the id | 10 of 24 exited with 0 and had paid nothing | 0 of 24. Where no id was printed, the command was run again |
| The same command again | 3 of 24 paid twice, 2 of them with no word of the first payment | 2 of 24 pay twice, both after the first run had printed `final at` |
| The same command with `--once FILE`, after another payment of that key | | 25 of 25 were paid once |

The record held "the key's last payment", and nothing tied that to the command that was killed. One that died before it signed left the
previous payment there, already settled. The tests killed a `send` only after it had printed its nonce, and on a key with no past.

The second row cannot reach zero. A process can be killed between its last write and its exit, and the same arguments then mean either a
retry or a second payment. Only the caller knows which, so the caller has to say.

| Option | |
|---|---|
| Let `--resume` fail on a payment that is settled | Reasoned. It would still adopt an earlier `--no-wait`, or another process's payment |
| Take `--nonce` for the payment's name | Reasoned. Two equal payments with one nonce would again both succeed |
| **`--resume ID`** | Enough for a person, but a killed command's output may be lost |
| **`--once FILE`** | The signed payment is synced to a file that the caller names, before it is sent. A plain retry loop is then right |

The first form of `--once` failed with `not paid` if another command had taken the nonce while it was dead. That was true, but 5 of the 25
kills needed a third run. It now signs anew once a block proves the conflict.

### The TypeScript client gave a receipt for a payment that was never sent

A lying node swallowed the transfer and said that it was final at height 2. Validators that had since retired signed a false block 2 that held it.
The client knew of their retirement, and believed it all the same. A rival transfer in that block would have given a `ConflictError`, which invites paying twice.
Account queries already guarded against this, and so did the Rust client. The client now takes no height at which it has proof that the nonce was unused.

### A 404 for a final transfer

A node chose its window of heights, searched it, and only then asked whether it was current. One that caught up meanwhile called its old window
conclusive. A joiner even answered `404`, not retryable, with "no block was searched". Of 35,093 replies around 19 starts, 31 were such 404s.
The node now asks first, and the same run gave none in 40,346. The earlier load run checked that `searched` was true, which it was, and not that a 404 was due.

### One address could take all downloads, or all event streams

`send` now needs the block that holds its payment. A hundred connections from one address asked for a block of 8,841 transfers and never read it. That used up
the 128 MiB for unsent blocks, and a bystander was refused 10 times of 10. Sharing CPU time by address does not help, since waiting takes none.
Likewise one address could hold all 256 event streams. In both cases the address that holds most now gives way, as it does for connections, and the bystander is served 10 times of 10.

A cap for each address was rejected by reasoning: a few addresses would fill the budget, and one slow reader would stop all others behind its proxy.

### Text with one control character became a genesis

A line of CSV that ended in Ctrl-Z, as old Windows tools write, was read as two binary accounts. Only a zero byte now marks mostly printable input as binary.

## What held

| Attack | Result |
|---|---|
| 36 retry loops with `--once` on 12 keys, half of them with a second copy, for 50 s, beside other transfers. A validator was killed every 5 s. A third of the runs went through a proxy that swallowed transfers, made up rejections and heights, replayed old accounts and altered blocks (391 lies) | 265 runs were killed and 290 failed. 590 succeeded, and 590 were paid |
| A second signature made from a first by adding the group's order, or a twin with a false one | `bad_signature` |
| Index files cut in half, emptied, zeroed after the first page, or with 300 bits flipped, also while the node ran | No wrong height, no height wrongly listed as searched, and no reply without `searched` |
| An index folder that cannot be written, in place of a full disk; three damaged places in the archive; windows of 5, 70 and 2^63 - 1; joiners with the fill on and off | The same. Searches were 503s until the cause was gone |
| 900 searches at once for a transfer in a large block, from one address | A bystander waited 2.9 s before the API's CPU time was shared by address, and at most 0.05 s since |
| A hundred uploads that stop just short of their end, from one address | A bystander's batch was refused before that same change, and is accepted since |
| A checksummed address in mixed case; hex with `0x`, a space or a digit too few; parameters that are repeated, empty, negative, too large, in another case or joined by `;` | 400. Hex in either case works, and answers are in hex |
| Accounts files with swapped fields, in UTF-16 with no mark, as JSON, empty, padded with zeros, with one address in both forms, or with `1E+09` | Refused |
| An approval replayed after its change, after another change with its number, with its base or number rewritten, after the set had returned to the same members, or with one governor twice | Refused |
| Nodes by hash from 64 addresses, with and without hanging up | Every vote was on time, and a bystander was served 7 times of 7 |
| Up to 12 [luring peers](luring-peers.md) 1 ms away, beside 15 honest ones, with 30,000 keys a block (simulated) | The slowest witness took 537 ms |

## What remains

- From 64 addresses, requests for paths left another stranger served 3 times of 7, and requests for a future version 5 times of 7. Votes were on time.
- Twenty luring peers 1 ms away win every stripe and every race, and each witness takes 1.03 s. That is more than an honest majority of a working set allows.
  On a link of 100 Mbit/s, five of them made 4 witnesses of 12 take over a second, against 0.54 s without them. Both are simulated.
- Three binary accounts with little-endian balances are accepted, as is a wrong digit in bare hex in a CSV file. Only the printed supply shows the first.
- `kestrel validator` takes the node's word for the set that it changes, and for the change being final. Read, and not run.
- A retired quorum can still lie about blocks from its own time to a client that does not start from a checkpoint.
