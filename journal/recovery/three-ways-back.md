# Three ways to catch up, on real processes

- **Decision.** A node that was away still jumps to the newest root and [compares the hashes of its
  cells](mending.md) with a peer's. Fetching the paths that the skipped blocks changed is used in one case only: for the
  blocks whose state an incomplete node lost in a crash.
- **Main figure.** After 160 s away, comparing took 10.1 s of CPU time and 34 MB. Fetching paths took 13.4 s and 121 MB,
  and replaying kept the node from voting for 16 s.
- **Status.** Current.

## The comparison

Paths had been tried only in a simulation. So we built both rivals into the node (`e0dcee7`, since removed), and
stopped three of ten validators together, one for each way (`scenarios/outage-ways.toml` in that commit). The state had
10 million accounts, and 1,500 transfers a second went mostly to cold keys. The links carried 200 Mbit/s. It is one run
on one busy machine, at a load average of about 50 for the first two gaps and 130 for the last.

The CPU time and the bytes cover the same period for all three nodes, until the last was complete. So they include
the work of voting meanwhile.

| Away | Way | First answer | First vote | Complete | CPU time | MB in + out |
|---|---|--:|--:|--:|--:|--:|
| 10 s | Replay | 2.1 s | 2.5 s | **2.3 s** | **3.7 s** | **3 + 0** |
| | Paths | **0.5 s** | **2.0 s** | 4.5 s | 4.5 s | 15 + 0 |
| | Compare | **0.5 s** | 2.3 s | 7.4 s | 4.3 s | 11 + 5 |
| 40 s | Replay | 2.6 s | 2.7 s | **2.9 s** | 5.4 s | **9 + 0** |
| | Paths | 0.6 s | **1.4 s** | 4.0 s | 6.5 s | 40 + 1 |
| | Compare | **0.5 s** | **1.4 s** | 5.3 s | **5.0 s** | 13 + 8 |
| 160 s | Replay | 16.3 s | 16.4 s | **16.4 s** | 12.8 s | **41 + 0** |
| | Paths | **0.8 s** | **1.9 s** | 17.2 s | 13.4 s | 121 + 5 |
| | Compare | 0.9 s | 2.2 s | 19.5 s | **10.1 s** | 34 + 18 |

We had expected comparing to finish first, and it finished last, by 1 to 3 s behind paths. That is not its cost. The
comparison is part of the fill, which waits for three prompt votes and then starts with an eighth of the cores, while
our paths began at once and at full speed. On one core, where time is CPU time, those 3 s are what keeps the first
votes on time. Paths needed more CPU time at every gap, and up to 3.5 times the bytes. They also need the skipped
blocks, and a record of which remain if the node restarts meanwhile. So they were not kept for outages.

## Is it sooner than starting blank?

Each row is one run on 60 separate machines of one core, with 20 million accounts and about 3,000 transfers a second.

| Run | Away | Complete after coming back | The same validators, blank |
|---|---|---|---|
| `rough` at `00ce4f1`, five validators | under 90 s | 10 to 16 s | 26 to 56 s |
| `one-core/return` at `d9ba2e9`, eight validators | 120 s | 10 to 44 s | 15 to 50 s |

In the second, seven were sooner, and took 0.50 to 0.90 of their blank time. **One took 33.5 s against 33.4 s, which
misses the aim.** They fetched 25 MB in place of 737, but their cores were the limit. A repair hashes every leaf of each
changed cell, as a blank fill does, and also reads and compares it. On a real node, repairing after such a gap took
6.6 s of CPU time, of which no function took over 15%, and opening the store comes on top. In the simulation, with 18%
of the keys changed, which is ten minutes there, the repair takes 1.2 times the CPU time of a blank fill. So on one core
a node that was away for ten minutes is slower than a blank one: in one run on separate machines it was complete after
56.1 s, against 27.4 s when blank (`2335ff0`). Nothing yet makes such a node discard its state.

With 250 million accounts on four hyperthreads, at 15,000 transfers a second, a validator that was away for ten minutes
was on duty after 2.8 s and complete after 232 s. One that was away for a minute took 1.6 and 19.8 s (`b784b26`, one
run). The aims are 240 and 30 s. A blank validator had taken 105 s at that size in an earlier run, so after ten minutes
repairing is the slower way, though it fetches only about 300 MB.

## Blocks that a crash lost

The drawn fault run `random-14` broke `keeps-state`. An incomplete node with a slow disk had executed 15 blocks whose
state was not yet written, and crashed. It jumped over them at its start. A jump counts nothing as held until it has
been compared, so the node's `fill` fell from 5.9% to 0, at a height that it had already reported.

| Option | Verdict |
|---|---|
| Excuse such a jump in the checker | Tried and taken back: it would also excuse a lost store |
| Count what the skipped blocks did not touch, from their keys alone | `fill` would still fall, by all that they did touch. And a subtree may count only once a verified parent names its hash |
| Execute the blocks again, as a complete node does | It needs witnesses under roots that peers may have pruned, or lost in the same power cut |
| **Fetch the paths of their keys under the tip, and store those with the jump** | Chosen (`2b185ca`). Nobody has pruned the tip, nothing is executed, and the paths name the hash of everything that did not change |

The node does this while the tip is within three blocks of what it had before. It keeps asking for as long as that
holds, since on a halted chain a plain jump would break the promise. Our first version only asked for the paths. A
review found that if no node is complete and all lose the same block, nobody has those, although together they hold
enough to execute it. So it now tries the two in turn. Once the chain has moved on, the node has been away like any
other, and duty comes first. The run now passes, and its log shows the same 15 blocks.

While checking this we found that a clean stop could lose a block from the archive. A block is shown as final before
its write begins, and the stop cancelled the task in between. One run of `joiner-jumps` broke `fates` for that. A
clean stop now writes the newest blocks (`50dbd13`).
