# journal/joining

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [What a fast fill spends its time on](a-fast-fill.md). A chunk is hashed without the branches inside its cells, is drafted without the writer's lock, and costs the scheduler the same however many are in flight.
- [A joiner touches as little fresh memory as it can](a-joiners-memory.md). A blank node begins without huge pages.
- [One way for background work to give way](background-work.md). All background jobs take turns from one scheduler, `Background` (`work/background.rs`, `010b1c7`).
- [A joiner behind a backlog works on the newest block](behind-a-backlog.md). An incomplete node weighs a jump again at each new tip, by the witnesses that its lag would take.
- [A blank validator skips the blocks that it is too late for](behind-a-burst.md). A blank node jumps over the large blocks that were on their way when it started.
- [A joiner votes without executing the parent, and skips what it does not sign](certified-parent.md). An incomplete validator executes a block from its parent's certified root if its own work on that parent is not done.
- [One way to execute, and when to jump](executing-and-catching-up.md). A node has no syncing mode.
- [The fill as flat leaves](fill-as-flat-leaves.md). A server sends a chunk as a flat list of its leaves, the joiner hashes them once, and each peer has a window in bytes.
- [The fill and merges as stored bytes](fill-as-stored-bytes.md). A server and a merge splice a cell's edits into its stored bytes, and decode nothing.
- [The fill's pace](fill-pace.md). The fill, a joiner's background download of the state, has no fixed rate.
- [Measuring the link's queue with probes](fill-probes.md). The fill, a joiner's background download, limits its requests in flight (its window) by the queue on its link.
- [The fill under pressure, on both sides](fill-under-pressure.md). Votes that only wait for paths leave the fill a third of the idle time, and take the link from it while they wait.
- [The fill](fill.md). The fill, which downloads the rest of the state in the background, keeps no record of its progress.
- [A joiner's first blocks](first-blocks.md). A joiner goes on asking peers for blocks until consensus has had one of its own, and it guesses from its first answers which block it may not vote on.
- [A herd of validators](herds.md). When many validators join at once (a herd), each reply says how much its server has been sending.
- [A wiped validator keeps its checkpoint, and a new one needs one word](joining-an-old-chain.md). A node writes its own checkpoint to `trust/` as well as to `data/`, so a wipe no longer stops it on a chain that is older than the trusting period.
- [Keeping all that was verified](keeping-verified-state.md). A node never drops verified state to save disk space or CPU time.
- [A joiner logs scattered paths, and stores cells only where its fill has been](log-of-paths.md). In each 256th of the keys (a slot) that holds under 2% and that the fill has not reached, a large block stores only the top branch.
- [Late votes where packets are lost](lost-packets.md). The next leader is fed as soon as its parent's transfers are known.
- [Peers that lure](luring-peers.md). A joiner treats a peer's claim to be idle as no better than the median claim.
- [One core, in the order of urgency](one-core.md). A node runs its work on separate threads by urgency: votes first, then answers, then storing, then background work.
- [A block's paths take up the fill's window](one-window.md). The paths that a joiner has asked for count against the window of its fill, the download of the rest of the state.
- [A connection for queries, and the time left](query-lane.md). Queries and the fill's probes use a third connection to each peer, so a query's reply never waits behind a witness.
- [The refill after a jump](refill.md). A node that has jumped to a newer root repairs its old state by sending a compact digest of its old leaves.
- [A validator does not lead while it fills](resting-while-filling.md). In a set of over 20, a validator gives up its turns to lead for as long as its state is incomplete, if 2f others are there and complete.
- [Coming back with an old state](returning.md). Nothing that a returning node does for its old state may delay its votes.
- [The room that a fill needs](room-for-a-fill.md). To keep a joiner's disk small, the store deletes a temporary file as soon as no kept version needs it, and postpones merging while the download (the fill) is fast.
- [Serving state](serving.md). A node serves state to its peers within one budget for bytes and CPU time.
- [Paths are asked of each server by what it delivers](sharing-by-pace.md). A joiner measures how long each peer keeps a request and how fast its replies pass, and counts what it still owes.
- [A disk that is too slow is raced against peers](slow-disks.md). When reading a block's keys from disk would take too long, a node also asks its peers for whatever is still unread.
- [A crowd of followers feeds itself](swarm.md). When hundreds of followers join at once (a crowd), the validators together give them a fixed total rate.
- [Back after ten minutes](ten-minutes-away.md). A returning node fetches the blocks that it skipped in the background, and after its state if that is quickly mended.
- [The fill's window in bytes](window-in-bytes.md). The fill, a joiner's background download, limits what it has asked for and not yet received (its window) in bytes, and no longer in chunks, the subtrees that it asks for.
- [Witnesses and cold queries](witnesses.md). A joiner asks its peers for a block's paths by key, and says for each key how deep its own knowledge goes.

## Replaced

- [Attacking hints, the size rule and the mempool's shares](attacking-the-pipeline.md). A hostile review made eight attacks that took capacity from the chain or from a joining node, and we removed the cause of each.
- [Whole cells ahead of a block](cells-ahead.md). Ahead of a block, a joiner fetches only the paths of that block's keys.
- [Hints from two blocks ahead](early-hints.md). The leader after next also sends hints, which list the keys that its own block and the one before will touch.
- [The memory for the next block is mapped before the block comes](fresh-memory.md). After each block, a thread of low priority writes to the two arrays that a block twice as large would need.
- [Hints](hints.md). The next leader sends hints, which list the keys that it is reading for its block.
- [Kestrel's own size](kestrel-scale.md). To test at the real size on one machine, the full nodes compute most of their 1.5 billion accounts from a seed.
- [Mapping the memory of every block ahead, and not only that of a large one](mapping-every-block.md). All the large arrays that a vote needs are written to beforehand by a thread of low priority, for every block.
- [What hints cost one core](one-core-cost.md). We accept that hints and reading ahead cost a small machine CPU time and memory.
- [Asking for a witness before the block is here](witness-by-name.md). A joiner asked for a block's witness, the state needed to execute it, by the block's name, at the first sight of its proposal.
