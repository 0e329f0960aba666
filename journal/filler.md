# The filler behind the disk

The made-up accounts of [the real-size scenario](kestrel-scale.md) now come from a disk under the store, which keeps the store's hashes and computes its cells when they are read.
A state of 1.5 billion accounts, 55.3 GB as the store sees it, takes 1.8 GB, which all full nodes of a machine share.
The store has no code for it but two functions behind a feature, and a node on it is really complete.

## Why there

The first filler was inside the earlier store. A full node was really a joiner whose holes were computed on demand, and the store said that it was complete. So the product's reads had a branch that only
a test used, and a full node's memory, writes and opening said little of a real one's.

The new store keeps its cells in immutable files, the runs, and reads them through a trait. The filler implements that trait around a real folder.

| Option | Verdict |
|---|---|
| Write runs and the log's first frame in the filler's own code | Not built. It would be a second writer of the store's formats |
| **Run the store's bulk load on a disk that drops the cells** | Chosen. The filler needs to know only where a run's cells lie, and how leaves become a cell's bytes |
| Find a cell's position from the run's own tags | Not built. It saves 12 bytes a cell, and costs a walk over thousands of tags for each read |

A computed file has a table from offsets to positions, the real accounts' keys in its range, and the rest of the run as the store wrote it. The table and the keys are read with the first cell that is wanted,
and then stay in memory: about 0.6 GB at real size, by arithmetic. A wrong cell would fail the store's check against its hash, like any damage.

Merges turn computed runs into real files, at about 17 MB a block once the log has a 48th of the state's size. That is accepted: it is what a real node writes too.

## Figures

All on one shared machine of 32 cores, with the files in memory, so no time here says anything of a disk.

| Accounts | Load average | Making it | Kept | As the store sees it | Opening it |
|---|---|---|---|---|---|
| 100,003,596, with `--memory-mb 500` | 22 | 4.8 s, 48 s of CPU | 133 MB | 3.8 GB | 0.05 s |
| 1,500,007,200, of which 7 million real | 80 to 95 | 135 s, 17 minutes of CPU | 1.8 GB in 4,096 runs | 55.3 GB | 0.94 s, and 3.5 GB of memory |

The second showed a defect: only `kestrel run` raised its limit of open files, so `kestrel db` failed on such a state under the usual 1,024. Every command now raises it.

One network was run, at a load average of 45 to 64: `scenarios/join.toml` with four validators, 99 million computed accounts beside a million real ones, ten versions, 3,000 transfers a second, and a joiner of the default
build on a link of 1 Gbit/s. It was on duty after 1.9 s, cast all 49 votes on time, fetched 3,668 MB, was complete after 51 s, and passed the audit. No merge was looked for in that run, and no network has yet run on this filler at 1.5 billion.

`crates/filler/tests` compares a computed store with one that really holds the same leaves: the same roots, proofs and exported bytes through 30 blocks, merges and restarts.
