# A model of a large set

Hundreds of validators run on one machine as hollow nodes in slowed time, with the hollowness hung on the node's edges and not inside the state layer.

## The problem

The target of 300 validators could be tried only on over a thousand borrowed cores. A real validator at 15,000 transfers a second needs 1.3 cores and
2.4 GB. A spike at `385e602` slowed all clocks, gave each node virtual cores, and replaced signatures and the state by their time. It ran 201 nodes in
80 GB and reproduced the backlog. But it patched 20 files, most of them in code that was about to be rewritten, and it dropped the archive.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Where paths become hollow | Inside `Syncer::load`, as in the spike: nine places in four files. Or a wrapper of the syncer's public methods, in the node | The wrapper. The store, the trie and the sync have no seam. The price is that it imitates which keys are in memory, and must follow the real rules by hand |
| Spent nonces | The spike trusted the mempool's memory of final transfers | A Bloom filter of 8 MB, so the judge can still demand that no transfer is final twice |
| The archive | None, as in the spike, so that only 12 blocks can be read. Or 300 real ones, which a minute of load would make 40 GB | A `Disk` that keeps the bulk of each block once for all nodes. The archive, its scrub and the index run unchanged |
| Charging work | A function found with `dlsym`, which takes unsafe code | An empty read of `/dev/null`, whose offset the preloaded library takes for nanoseconds |
| The lab's library for faults | Merge both, or stack them | Stack them, so that neither knows of the other |
| The timeline | Twelve new log lines at every node | The API's events, and a leader's log lines with the target `turn`, each of which becomes a column |

**Real joiners.** A whole real node cannot join, since it would compute a root that no hollow block names. `real_joiners` goes as far as is possible:
such a node really fetches, verifies and stores the paths of each block under the unchanged root, over its real link and from real servers. Only its
signatures and its hashing are hollow. Its servers read from their stores what real ones would have in memory, and the state is small.

## Memory

Seven nodes took a burst, once for each row.

| Allocator | Peak heap, median, MB | Most CPU a block, ms |
|---|--:|--:|
| No huge pages, freed memory returned after 0.4 s | 485 | 541 |
| Also after 0.1 s, with threads that collect often and keep no pages (chosen) | 368 | 445 |
| Also with large objects mapped one by one | 335 | 603 |

The last row was rejected, since its page faults would count as the node's work. The last two ran side by side on the same three cores.

## What it does not show

- Disks, the fill, and the links and servers of hollow joiners.
- The kernel's timers, such as those of BBR and of delayed acknowledgements, keep real time. Only TCP's least timeout and a socket's own are scaled.
- `host_added` counts work that ended late. It misses the time for which a woken thread waited for a real core before it began.
- A server's budget reads the real clock, so a server of real joiners takes itself for slower than it is.

## Results

One run each, on a quiet machine of 32 cores and 128 GiB unless it says otherwise.

**Against real nodes** (`scenarios/model/check.toml`, 15 s). Four validators of four cores carry 8,000 a second. The costs were fitted at 15,000.

| | Real | Modelled | Off by |
|---|--:|--:|--:|
| Vote, p50; p99, ms | 231; 376 | 177; 212 | **−23%; −44%** |
| Send to final, p50; p99, ms | 1,025; 1,633 | 911; 1,484 | −11%; −9% |
| Of the vote at p50: pieces; gathering; hashing, ms | 109; 22; 31 | 63; 22; 23 | |

So finality is within the aim of 20%, and the vote is not. Of the 54 ms, 46 are in waiting for pieces, which no hollow cost enters. Untested guesses: the
kernel's TCP timers run too fast for slowed time, or the two seeds gave 15 turns to leaders at different sites. The model's tails are too short.

**A burst among 201 of 300, all modelled,** with time slowed 5 times, before and after the chain's limit replaced flow control.

| | Flow control, 15 s | The limit, 22 s |
|---|--:|--:|
| Transfers a second behind the backlog | 18,366, and it stayed | 20,900, gone after 19.9 s |
| Copies forwarded a transfer | 7.1 | 6.3 |
| Vote, p50; p99, ms | 398; 504 | 434; 813 |
| The host added | 7.6% | 13.6% |
| Memory; a node's peak heap at the median | 73.5 GB; 345 MB | 82.2 GB; 391 MB |

**300 do not fit in 110 GB.** With 99 joiners behind the burst, three of them with real paths, and time slowed 7 times, the run had taken 132 GB after
6 s and ended itself. The median heap was 288 MB and the largest 1,199. The host added 61%, so its times say nothing. The guess that few of 300 nodes
hold a backlog, and that the allocator's settings would therefore do, was wrong. Where the rest of the memory went is known only in part:
among 31, a hollow joiner's heap peaked at about 620 MB, against 380 for a full node. One untested suspect is the trie's reserve, which a jump fills.

**The crash among 31** took seven minutes on three shared cores, under flow control, with time slowed 8 times, and in 16 GB. Ten joiners, two with real
paths, were on duty within 3.0 s. The longest gap was 4.4 s, and the backlog outlasted the run. The host added 1 to 5% in the scenario's windows.

## The rule in detail, at `fae65c84`

This runs *hollow* validators in slowed time, on [virtual cores](../../crates/lab/src/scenario/model.rs). Their consensus, mempool, chain, API and
connections are real. Signatures and the state only take their time, so each account may send once, and no root is checked. Disks and
the fill are left out, and TCP keeps real time. **Every figure is modelled,** and [somewhat too good](large-set-model.md). Raise
`model.slowdown` if the report says that the host added over 10%.

The scenarios in `scenarios/model/` have 300 validators, and need 32 cores and 75 to 110 GB. Those in `small/` have 31, and need 17 GB.

| `host`, `turn`, `forwarded` | Only in [a model](../../docs/lab.md#a-model-of-a-large-set): the work of all virtual cores, each second; a `stage` of a `node`'s turn to lead; the `transfers` that it has sent to leaders |
