# A skip dropped paths that queries had verified

**A follower with under half of the state lost 7 to 10% of the paths that it had verified for queries.** Their keys are now looked up again if a skip has overtaken them.

**Who found it.** An independent tester (a model), in 4 runs of 4.

**How it showed.** The follower answered for about 600 cold accounts beside 300 transfers a second. After a clean stop, and cut off from its peers, it refused 40 to 56 of them.

**Cause.** A skip fetches the new paths for what the store holds, and for what the fill has set out to fetch. A query's paths that were on their way, or waiting to be written, were neither.
If the block changed anything below their hole, that had a new hash, and the import passed over them in silence.

**Fix.** The driver notes the keys of each query that fetched anything. Once their paths have been written, those from before the last skip are looked up at the new head, up to three more times. Only what the store lacks is asked of peers.

| Option | Why not. Neither was built |
|---|---|
| Write the queue before a skip, and count running queries as held | It misses those that begin during the skip, and lists at an older height |
| Have queries wait for the skip | Each would take up to a round trip longer |

**A failed attempt.** The first version watched only lists. Single queries take another way, and the test below lost 76 of its 200.

**Cost.** An overtaken path is fetched twice. One that went to the log of paths looks lost until it is folded, and may be fetched four times (*reasoned*).

**What is left.** A stop within about a second of the query can still lose its path.

**Test.** `the_paths_of_queries_are_kept_whenever_a_skip_comes`. With the fix, the tester's script had 0 of 639 accounts refused. On an overloaded machine it gave no verdict in four runs before that.
