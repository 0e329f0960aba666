# The filler behind the disk

- **Decision.** To test a state that is too large for the machine, we put a special disk, the *filler*, under the store.
  It keeps the store's hashes, and computes the invented accounts whenever they are read. The store has only two
  functions for it, behind a build feature.
- **Main figure.** A state of 1.5 billion accounts, which the store sees as 55.3 GB, takes 1.8 GB. All full nodes on one
  machine share that copy.
- **Status.** Current. It replaced the filler inside the store that [the first real-size runs](../joining/kestrel-scale.md) used.

## Why there

The first filler was inside the earlier store. A "full" node was really an incomplete one whose missing parts were
computed on demand, and the store claimed to be complete. So the product's reads had a branch that only a test used, and
such a node's memory, writes and opening time said little about a real one's.

The new store keeps its *cells*, which are small subtrees, in immutable files called *runs*, and reads them through a
trait. The filler implements that trait around a real folder, and a node on it is really complete.

| Option | Verdict |
|---|---|
| Write runs and the log's first frame in the filler's own code | Not built. It would be a second writer of the store's formats |
| **Run the store's bulk load on a disk that drops the cells** | Chosen. The filler needs to know only where a run's cells lie, and how leaves become a cell's bytes |
| Find a cell's position from the run's own tags | Not built. It saves 12 bytes a cell, and costs a walk over thousands of tags for each read |

A computed file holds a table from offsets to positions in the trie, the keys of the real accounts in its range, and the
rest of the run as the store wrote it. The table and the keys are read when the first cell is needed, and then stay in
memory. At the real size we calculate that they take about 0.6 GB. A wrongly computed cell would fail the store's check
against its hash, like any damage.

The store's merges turn computed runs into real files, at about 17 MB a block once the log has reached a 48th of the
state's size. We accept that, since a real node writes the same.

## Figures

All on one shared machine of 32 cores, with the files in memory, so no time here says anything of a disk.

| Accounts | Load average | Making it | Kept | As the store sees it | Opening it |
|---|---|---|---|---|---|
| 100,003,596, with `--memory-mb 500` | 22 | 4.8 s, 48 s of CPU | 133 MB | 3.8 GB | 0.05 s |
| 1,500,007,200, of which 7 million real | 80 to 95 | 135 s, 17 minutes of CPU | 1.8 GB in 4,096 runs | 55.3 GB | 0.94 s, and 3.5 GB of memory |

The second row showed a defect. Only `kestrel run` raised its limit on open files, so `kestrel db` failed on such a
state under the usual limit of 1,024. Every command now raises it.

We ran one network, at a load average of 45 to 64. It was `scenarios/join.toml` with four validators, 99 million
computed accounts and a million real ones, ten versions kept, and 3,000 transfers a second. The joiner ran the default
build on a link of 1 Gbit/s. It was on duty after 1.9 s, and cast all 49 votes on time. It fetched 3,668 MB, was
complete after 51 s, and passed the audit. We did not look for merges in that run. Networks with 1.5 billion accounts
[came later](../runs/benchmarks-until-385e602.md#at-the-real-size).

`crates/filler/tests` compares a computed store with one that really holds the same leaves: the same roots, proofs and
exported bytes through 30 blocks, merges and restarts.
