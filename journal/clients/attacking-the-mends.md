# Attacking the fixes to payments, searches and serving

- **Decision.** A `kestrel send` that is resumed or retried must name its payment, by its id or by a file of its own. A
  hostile review of five earlier fixes found this defect and six others. All are fixed, with regression tests.
- **Main figure.** We killed a `send` at 24 different points and then ran `--resume`. It reported success 10 times for a
  payment that was never made. That now happens at none of the points.
- **Status.** Current.

The earlier fixes concerned [payments](paid-once.md), [the index of transfers](../chain/transfer-index.md), [irreversible
mistakes](../operating/irreversible-mistakes.md), [approvals](../chain/approvals.md) and [serving state](../network/paying-for-work.md). The attacks ran
against four validators on loopback, in a release build, on a shared machine of 32 cores with a load average of 10
to 70. "Before" is `906cb13`. We kept only the tests, and not the attack scripts.

## What worked

### `send` took the last payment for the caller's

We used `strace` to kill a `send` at its first `connect`, at each `flock`, `fsync`, `renameat` and `write`, at its first
seven `writev`s, and at its exit. The key had paid once before. We then followed the runbook's advice, and read the
receiver's balance.

| After the kill | Before | Now |
|---|---|---|
| `--resume`, which now takes the id | 10 of 24 exited with 0 and had paid nothing | 0 of 24. Where no id was printed, the command was run again |
| The same command again | 3 of 24 paid twice, 2 of them with no word of the first payment | 2 of 24 pay twice, both after the first run had printed `final at` |
| The same command with `--once FILE`, after another payment of that key | | 25 of 25 were paid once |

`send` keeps a record of the key's last payment, and nothing tied that record to the command that was killed. A command
that died before it signed left the previous payment there, already settled. The tests had killed a `send` only after it
had printed its nonce, and only with a key that had never paid.

The second row cannot reach zero. A process can be killed between its last write and its exit, and the same arguments
then mean either a retry or a second payment. Only the caller knows which, so the caller has to say.

| Option | Assessment |
|---|---|
| Let `--resume` fail on a payment that is settled | Reasoned. It would still adopt an earlier `--no-wait`, or another process's payment |
| Take `--nonce` for the payment's name | Reasoned. Two equal payments with one nonce would again both succeed |
| **`--resume ID`** | Enough for a person, but a killed command's output may be lost |
| **`--once FILE`** | The signed payment is synced to a file that the caller names, before it is sent. A plain retry loop is then right |

Our first form of `--once` failed with `not paid` if another command had used the nonce in the meantime. That was true,
but 5 of the 25 kills then needed a third run. It now signs the payment again once a block proves the conflict.

### The TypeScript client gave a receipt for a payment that was never sent

A lying node dropped the transfer, and said that it was final at height 2. Validators that had since left the set signed
a false block 2 that held it. The client knew that they had left, and believed the block all the same. A rival transfer
in that block would have given a `ConflictError`, which invites paying twice. Account queries already guarded against
this, and so did the Rust client. The TypeScript client now rejects any height at which it has proof that the nonce was
still unused.

### A 404 for a final transfer

A node chose the range of heights to search, searched it, and only then checked whether it was up to date. A node that
caught up meanwhile treated its old range as conclusive. A joiner even answered `404`, which is not retryable, with the
text "no block was searched". Of 35,093 replies around 19 starts, 31 were such 404s. The node now checks first, and the
same run gave none in 40,346. Our earlier load test had checked that the reply's list `searched` was true, which it was,
and not that a 404 was justified.

### One address could take all downloads, or all event streams

`send` now needs to download the block that holds its payment. A hundred connections from one address asked for a block
of 8,841 transfers, and never read it. That used up the 128 MiB that the node allows for unsent blocks, and an honest
client was refused 10 times of 10. Sharing CPU time by address does not help, since waiting takes none. In the same way,
one address could hold all 256 event streams. In both cases the address that holds the most now loses one, as it does
with connections, and the honest client is served 10 times of 10.

We rejected a cap for each address, by reasoning. A few addresses would still fill the budget, and one slow reader would
block all the others behind the same proxy.

### Text with one control character became a genesis

A line of CSV that ended in Ctrl-Z, as old Windows tools write, was read as two binary accounts. Only a zero byte now
marks mostly printable input as binary.

## What held

| Attack | Result |
|---|---|
| 36 retry loops with `--once` on 12 keys, half of them with a second copy, for 50 s, beside other transfers. A validator was killed every 5 s. A third of the runs went through a proxy that swallowed transfers, made up rejections and heights, replayed old accounts and altered blocks (391 lies) | 265 runs were killed and 290 failed. 590 succeeded, and 590 were paid |
| A second signature made from a first by adding the group's order, or a twin with a false one | `bad_signature` |
| Index files cut in half, emptied, zeroed after the first page, or with 300 bits flipped, also while the node ran | No wrong height, no height wrongly listed as searched, and no reply without `searched` |
| An index folder that cannot be written, in place of a full disk; three damaged places in the archive; windows of 5, 70 and 2^63 - 1; joiners with the fill on and off | The same. Searches were 503s until the cause was gone |
| 900 searches at once for a transfer in a large block, from one address | An honest client waited 2.9 s before the API's CPU time was shared by address, and at most 0.05 s since |
| A hundred uploads that stop just short of their end, from one address | An honest client's batch was refused before that same change, and is accepted since |
| A checksummed address in mixed case; hex with `0x`, a space or a digit too few; parameters that are repeated, empty, negative, too large, in another case or joined by `;` | 400. Hex in either case works, and answers are in hex |
| Accounts files with swapped fields, in UTF-16 with no mark, as JSON, empty, padded with zeros, with one address in both forms, or with `1E+09` | Refused |
| An approval replayed after its change, after another change with its number, with its base or number rewritten, after the set had returned to the same members, or with one governor twice | Refused |
| Requests for trie nodes by hash from 64 addresses, with and without hanging up | Every vote was on time, and an honest client was served 7 times of 7 |
| Up to 12 [luring peers](../joining/luring-peers.md) 1 ms away, beside 15 honest ones, with 30,000 keys a block (simulated) | The slowest witness took 537 ms |

## What remains

- Requests for paths from 64 addresses left another anonymous client served only 3 times of 7. Requests for a future
  version of the state left it served 5 times of 7. Votes were on time.
- Twenty malicious peers that are 1 ms away can attract all of a joiner's requests, and each witness then takes 1.03 s.
  That is more liars than an honest majority of a node's peers allows. On a link of 100 Mbit/s, five of them made 4
  witnesses of 12 take over a second, against 0.54 s without them. Both results are simulated.
- A binary file of three accounts with little-endian balances is accepted, and only the printed total supply shows the
  mistake. A wrong digit in a hex address in a CSV file is accepted too.
- `kestrel validator` trusts the node for the set that it changes, and for the change being final. We found this by
  reading, and did not run it.
- A quorum of former validators can still lie about blocks from its own time, to a client that does not start from a
  checkpoint.
