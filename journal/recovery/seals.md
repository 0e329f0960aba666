# Seals: dating the state where it lies

**Each range of the state has a seal: a small file with a height, the path from that height's root, and each cell's hash and place.**
A range's older copy is deleted only after the newer one has been read from the device and hashed.
At 1.5 billion accounts the seals take 2.5 GB beside 52.7 GB of cells. At 20 million, the hashing adds 30 to 36 ms of CPU to a block.

## The problem

A run named a frame of the log and no height, and a heap said nothing about itself. So once the log had a gap, nobody knew how old a cell was, and the
store grew rules to avoid ever losing track: anchors, notes of gaps and rewrites, parity, copies of cached segments, control reads, and whole states kept
aside. Six known issues were left in those rules, and a seventh in the notes. A merge also hashed nothing before the old run went, so one bug in it could have
spoilt the same cell on every node.

With a date on every copy, any sound cell and the later blocks give the present one. The log is then only a cache.
[The store's files](../../docs/store-files.md) has the rules. `385e602` is the last commit before any of this. The store and its disk went from 11,559 lines to about 10,200.

## Where to put the date

Only the second option was built. The figures of the first are arithmetic.

| | A seal beside each run and heap, written with it | A seal of its own for each range, pointing into any files |
|---|---|---|
| The fill | Each chunk is a piece: 360,000 of them, each with a path under a root that is already old | `import` is unchanged. Maintenance seals a range once it is complete: 4,096 pieces |
| After a jump, on an idle chain, or after an upgrade | Only a merge gives a new date: 55 GB written | 2.5 GB, and the cells' edits |
| A computed state | Those merges make all of it real | It stays computed |

A seal could keep its hashes once, since a sound cell gives its own. That would save nearly half of its size, but needs hashes of sections and a second way to decode.
Keeping all of it twice, in pages, needs neither. Its first byte is a version, and it refers to a cell's bytes without describing them. So cells can gain inner
hashes, or be sent and stored unchanged, without another kind of seal.

## When to hash

Hashing a run as it is written proves little by the time that its block is synced and the older piece may go. Hashing at both times doubles the largest cost. So a new
file is only compared with what the device gives back, and the hashing comes in the same call as the deletion. A fill replaces nothing. But what the scrub has passed is hashed again when it is sealed, which may be most of a fill. That cost was not measured.

## What it costs

The code of `kestrel-lab bench state --turns 1 --blocks 200 --cores 3`, built alone: 20 million accounts and 6,000 keys a block, on a virtual disk. `385e602` and this store took
turns, three times. The machine's other cores were overloaded.

| | Before | With seals |
|---|--:|--:|
| CPU of maintenance, ms a block | 13.0, 14.3, 13.0 | 43.0, 50.1, 49.4 |
| All CPU, ms a block | 96, 112, 101 | 130, 153, 151 |
| Executing and storing a block, p99, ms | 70, 90, 72 | 75, 83, 74 |
| Written, MB a block | 4.25 | 4.68 |
| Peak of the disk, GB | 1.35 | 1.43 |
| A joiner's import, MB/s | 120, 90, 143 | 120, 104, 80 |

That joiner gets its chunks from all over the state, so it sealed almost nothing before the run ended, and its row shows the noise. A real fill sweeps the keys in order.

One run on 1.5 billion computed accounts, in memory, on three cores:

| | |
|---|--:|
| 4,096 seals | 2.46 GB, or 4.7% of the cells |
| The computed state's folder, with them | 4.12 GB |
| Opening | 0.04 s to the head, 3.6 s in all |
| Sealing a range | 3.9 ms, so 16 s for all |
| Checking a range, with computing its cells | 115 ms |
| A call of `maintain` with nothing to do | 0.1 ms |

On a 64th of that state, really stored, maintenance went from 0.9 to 11.0 ms of CPU a block. Nearly all of it was the renewal of aged pieces, one range in eight blocks, which
makes about 80 ms a range. At full load a merge replaces about one range a block, so expect 80 ms a block there. That was not run.

## Where the plan was wrong

- **Cutting the log at its first bad frame, wherever that is.** A joiner's fill is described by its log until it is merged, so one early bad sector would have it fetch all of
  the state again. Passing over the bad slices costs under 4,500 of 100,000 leaves in the test of that, and took no code beyond the crown. So only the log's end is cut.
- **Treating every read error as rot.** Then an outage of the disk starts the search for damage, which turns the whole head into holes. Nothing is lost, but filling it again takes
  minutes. So the store first writes a few bytes and reads them back, and waits if that fails. Only speed depends on that guess.
- **Reserving room for one run.** It was meant to let a full disk renew its pieces and drop its blocks. Sealing in place does that with a twentieth of a run, and a node stops at
  the first block that finds no room anyway. So there is no reserve.

## Bugs on the way

- A power cut brought a deleted seal back after its files had gone, and a check then reported damage. The folder is now synced between the two deletions.
- A range with holes is sealed only to gain an eighth of it. That rule also applied to a complete range with one cell fetched anew, which was then never sealed. The seeded
  simulation of repairs met that five times in its first 300 seeds.
- One of its 3,800 seeds lost a piece. A heap's sector had rotted under the page cache, and an unsynced append had made that page dirty. A direct read first writes such a page, so the
  check passed, and a power cut would have brought the rot back. A piece's heaps are now synced between the check and the deletion.
- Without parity, empty frames are so small that two bad sectors took both a crown and its repetition 20 frames later, and nothing counted as held. Crowns are now repeated at doubling distances.
- On a disk that gave each new run a bad sector, every merge led to the next, and no piece could replace another. A state of 2 MB took 386 MB after 70 s. A merged run is no
  longer checked twice, and a second merge is made only for cells that the page cache can still give.
- Pieces kept whole heaps for a few cells each until they had aged. In 3 of 14 runs of one seed of the race test, a state of 166 KB took 1.9 MB. Such pieces are now
  renewed once the files take four times the state. That seed does not repeat exactly, probably because a large change is written by several threads.
- Where no seal could be read under its final name, the check of each new one made the next one due. `db verify` never ended, and wrote 8 GB of seals in nine minutes.
  Deleting such a seal was wrong: in seed 21 of the simulation the error would have passed, and it was the last copy. It now stays, and each such failure doubles the wait for the next attempt.
- On a halted chain, the last frame went on calling the store suspect after the search had ended. An empty frame now says so.

## What is weaker

- Frames that only the page cache still has are not saved, and no parity mends a slice. Either now costs holes, which peers or the pieces fill.
- Only pieces, segments and outlines are checked on the device. A cell that no piece has yet is checked through the page cache.
- The range in which a fill stands is not sealed until it is complete, or the fill has stood still.
- The check on a file system without direct reads drops the file from the cache and reads it again. [That could lose the last good copy](../bugs/recovery/bug-check-dropped-the-last-copy.md).

## The rule in detail, at `fae65c84`

`Store::maintain` writes a seal at these times (`shelf/schedule.rs`). [The journal](seals.md) has the costs.

| A range | Is sealed |
|---|---|
| that has just been loaded or merged | at once |
| that is complete, and has keys without a sound piece | at once. That covers a fill, a repair, and a folder from before there were seals |
| whose piece is below the height given to `Store::seal_from` | at once. A node asks for that if it lacks the blocks above a piece, as after a jump |
| whose piece is 64 blocks old, or 8 for each piece of the store if that is more | one range a block, so that an idle chain can drop its blocks too |
| with holes | only with a merge or after 30 calls without an import, and only to gain an eighth of the range or to renew an older piece |

They have the same format number, and open as they are (`api/upgrade.rs`, `tests/store/unsealed.rs`). Their frames' parity
and crowns are passed over. If one has a `FRAME-….anchor`, which kept the state from before a jump, the opening seals
that state first. If a part of that state's log or hashes cannot be read, the opening fails and the anchor stays.
A folder that was in the middle of going back to an older state is refused and left as it is: run the
older release until the node is complete, and upgrade then.
