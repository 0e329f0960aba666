# The checker took any rotten disk for one that had been complete

`duty` is not asked of a node if no disk in its reach has ever held the whole state. The checker counted every disk with
flipped bytes, and every restored copy, as one that had. It now counts such a disk only if it was once complete.

**How it showed.** A tester's drawn fault run, `random-3` of the seed `3995da38`, broke `duty` for nodes 16 and 20, with
17.9 and 15.5 s. From 151.5 to 170.9 s all eleven complete nodes refused to serve state, as the scenario had told them to. The
twelve honest nodes each held between 5% and 74%, and none of their disks had been complete. Ten of them refused some probes after 0.9 s
with `no peer delivered the paths`, which is what they must do. The machine was busy, but did not stall: the refusals
were spread over the whole time, and blocks came about once a second.

**The cause.** Node 22 had never been complete, and held 18%. But its bytes had been flipped at 90.3 s, so the checker took
it for a source of the whole state.

**The fix.** A disk with flipped bytes counts if it began with the state, or has said `complete` since it was last wiped. A restored copy counts
if any disk of that node did. No limit, workload or seed has changed. The same record now passes, with those twelve
returns excused and the other 69 still shown.

**The cost.** None to the nodes. The checker asks for `duty` wherever [the promise](../../../docs/promises.md#progress-by-the-checkers-names) does.

**The test** is `test_a_harmed_disk_counts_as_a_source_only_if_it_was_once_complete`. Three of its cases fail without the
fix. The other four show that a harmed disk which was once complete still excuses nothing.
