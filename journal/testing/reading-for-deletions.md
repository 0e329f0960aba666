# Reading whole crates for code to delete

Reading eleven crates from end to end saved 106 lines and left 72,048, so we stopped short of the 71,746 of `385e602`: the rest would cost a feature.

## The count

It is that of [the earlier search](what-was-left-to-delete.md), taken at `c48c0991` with these deletions. It leaves out `crates/sim` and the feature `hollow`,
which no release contains. With those two it is 76,943. The lab is not counted, so we left its benchmarks alone.

We read the chain, the command, the client, the disk, the ledger, the limits, the network, the node, the safety rules, the store and `work`,
and parts of consensus, the sync and the trie. We did not read the mempool or the repair.
A search for similar functions gave 200 pairs, of which 185 had only their shape in common.

## What each deletion gave

| Deletion | Lines |
|---|--:|
| A job's record of where its time went. Only a debug line of the fill showed it, and has lost that field | 26 |
| `Store::height_in`, `Piece::bytes` and the count of freed bytes, which nothing read | 19 |
| The sync's and the network's `Lane`, and the conversion between them. There is now one, beside `Flow` | 17 |
| A conversion between errors, and needless unpacking, in opening the chain | 17 |
| The encoding of an array of bytes, which addresses had a copy of | 13 |
| The index's copy of the archive's `clip` | 6 |
| `LeakyBucket::add_up_to`, which only its test called | 5 |
| Two constants that were each defined twice, and a stale comment | 3 |
| The chain's copy of the ledger's check of an attestation | 0 |

## What we rejected

| Candidate | Why it stays |
|---|---|
| Putting items that only tests use behind a feature | It lowers the count and deletes nothing |
| `Result` on the store's reads that cannot fail | An estimated 40 lines, for some 200 edits of tests and a change of the store's API |
| `view_files.rs` (184 lines), the store's `upgrade.rs` (72) and the notes of `send` | They read the data of `385e602`, and can go when upgrades from it do |
| The refusal of still older formats | Four lines, without which such data would be misread |
| The other types that two crates mirror | Sharing them needs a new dependency between those crates |
| A macro for the forwarding methods of consensus's `host.rs` | An estimated 22 lines, and harder to read |
| Methods of the client that the command does not call | They are the library's documented API |

## Where the lines are

| Crates | `385e602` | Now | Change |
|---|--:|--:|--:|
| `node`, `store`, `sync`, `repair`, `disk` | 32,898 | 29,173 | -3,725 |
| `consensus`, `mempool` | 13,150 | 12,864 | -286 |
| `cli`, `client` | 6,825 | 8,966 | +2,141 |
| `net`, `limit` | 3,584 | 4,822 | +1,238 |
| `chain`, `ledger`, `safety`, `trie`, `work` | 15,289 | 16,223 | +934 |
| All | 71,746 | 72,048 | +302 |

The node and its state layer did shrink. The command, the client and the network grew by nearly as much.
