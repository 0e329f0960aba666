# A starved fill may never end

**With a fifteenth of a core, a joiner fetched 1 to 3 MB in 240 s, and each jump set it back. This is open:** it needs more CPU time, or a cheaper node.

**How it showed.** While following another lead, we ran `scenarios/faults/just-complete.toml` three times at once on one core. That is twelve nodes and three labs. We repeated it twice on a development build, with the fill's log. Builds shared the core at times.

**Cause.** The fill never stands still. In the first three runs it gained about 1% of the state in 20 s. Its threads have the lowest priority, and about nine chunks were always waiting for them. But the node cannot follow the chain either,
and jumped up to four times in a run. After a jump nothing counts as held until it has been compared with a peer's. In one run it took 60 s to get back to 9%. Once that takes longer than the time between jumps, the fill gains nothing.

**What we tried.** The probes wait for the core too, and the fill takes that for a queue on its link. So its window was at its least, and each chunk was split into parts that each wait for a turn. We stopped splitting while chunks were waiting for the threads.

| | Fetched in 240 s, MB | Most held |
|---|---|---|
| As it is | 3.3, 1.8, 3.0; then 1.2, 0.8, 0.9 | 10 to 11% in the first three |
| Not split | 4.5, 9.3, 6.7 | 13 to 21% |

No run completed, and two of the three still jumped three times. A whole chunk overflows the queue of such a link, of 10 Mbit/s, so we did not keep the change.

A higher priority for the fill would take the time from executing blocks, and so cause more jumps. Fetching the paths of all skipped blocks would spare the comparison, but those are the witnesses that the node had no time for. Both are reasoned, and not run.

**Test.** `a_starved_fill_ends_although_its_node_keeps_jumping` is expected to fail. A thin link stands in for the core, and the same fill ends if the node does not jump.
