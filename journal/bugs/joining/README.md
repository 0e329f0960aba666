# journal/bugs/joining

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A jump outlived its block in a crash, and the validator could not vote for that block](bug-a-jump-ahead-of-its-block.md). The chain halted although three of four validators were up.
- [With no complete peer, a fill fetched the same parts again and again](bug-fill-from-sparse-peers.md). An incomplete peer that has failed at a chunk is asked only for the holes that the asker has.
- [A race took a peer out of the fill for good](bug-fill-leaks-a-place.md). If a chunk failed just after the store had been complete, the fill counted a request against a peer and never sent it.
- [The fill's window grew into a queue at one peer, and made a vote late](bug-fill-made-a-vote-late.md). As the fill reached a gigabit, its window opened to 24 MB where the path held 9, and one vote took up to 1.1 s.
- [A jump over one block counted nothing as held](bug-jump-over-one-block.md). An incomplete node that could not execute the one block that it had missed jumped to it, and its `fill` fell to 0.
- [Leaders that waste their turns keep a joiner off duty](bug-leaders-that-waste-their-turns.md). A leader whose slices have come to nothing is not read ahead, and has little relayed until it proposes.
- [Near liars kept a fill from an honest peer for ever](bug-liars-stall-the-fill.md). Peers that hung up on each chunk, or repeated one true reply, were asked again and again while an honest, complete peer was never tried.
- [A route that grows longer slows the fill for minutes](bug-longer-route-slows-the-fill.md). When a joiner's round trip rose from 20 to 250 ms under load, its fill fell to a twentieth, and was still there after 132 s.
- [Many near liars got every stripe and every race](bug-many-near-peers-won-every-race.md). Twenty near peers that sent right data late made every large witness take over a second.
- [Without a quorum, a joiner never became complete](bug-no-completion-without-a-quorum.md). A node now jumps to the state that its one peer serves, whether or not a quorum is in reach.
- [Offers that brought nothing kept the sweep from a part of the state](bug-offers-starved-the-sweep.md). While the fill has had no supply for 3 s, a scan of the sweep now drops the queued offers first.
- [One stranger could stop the fill of every follower](bug-one-stranger-stops-the-fill.md). What validators give a crowd of followers is shared among origins.
- [A height that a node holds in part is neither answered nor called `gone`](bug-partial-height-neither-answered-nor-gone.md). If no peer keeps that height any more, the node refuses with `not_yet_available` until the height leaves `retain_blocks`.
- [Restarted leaders forgot the floor](bug-restarted-leaders-forgot-the-floor.md). After all leaders restarted beside one slow validator, they held a steady load of 2,000 transfers a second at 500 a block for a minute.
- [A starved fill may never end](bug-starved-fill-never-ends.md). With a fifteenth of a core, a joiner fetched 1 to 3 MB in 240 s, and each jump set it back.
- [A joiner on 50 Mbit/s beside two faulty leaders](bug-thin-link-beside-faulty-leaders.md). It still does not come on duty in `leaders-waste.toml`.
- [A top of the fill that came during a skip made `fill` rise and then fall](bug-top-stored-during-a-skip.md). After a jump, a node's `fill` could rise during a skipped block and lose some of that when the head moved, which breaks `keeps-state`.
- [A joiner's vote waited for peers, for paths that were on its own disk](bug-vote-waited-for-its-own-paths.md). With stalled peers, a vote waited up to 2 s for paths in sparse cells.
- [Three ways in which logged paths were fetched again](bugs-of-the-log-of-paths.md). A skipped block, a file that could not be opened, and a rollback each cost paths that a joiner had verified and logged.

## Replaced

- [A backlog kept a joiner off duty](bug-backlog-kept-a-joiner-off-duty.md). Behind a halt of 15 s, a joiner on 50 Mbit/s took 16 to 31 s to come on duty, where P19 allows 15.
- [Blocks that are held back break P43](bug-held-blocks-break-p43.md). While a validator has a wish, 60 blocks behind a backlog do not fill the limit, and a liar can cause that.
- [An overload kept joiners out](bug-overload-kept-joiners-out.md). On a chain that was offered more than it carried, some joiners never came on duty.
