# A disk that kept a validator from voting raised no warning

The warning `slow_sync` took a vote to wait for one sync, and it waits for five or six. The warning now comes at 50 ms
and not at 300, and also while no block comes. A later fix [made the syncs fewer](bug-slow-syncs-keep-off-duty.md).

**How it showed.** With syncs of 120 ms, a validator cast 3 and 2 votes of 42 on time, and at 250 ms none. With every disk
at 250 ms the chain made one block in 50 s. No node warned of its host. `59d6e77` also cast 3 of 42 at 120 ms.

**Who found it.** The tester who checked the list of promises, on `13e0537`.

**The cause.** Besides the threshold, a sync was judged only at each final block, and 16 were needed.

**The attack on the first fix.** A second tester still saw no warning in three runs of four. A block that came twice
needed no sync, and set the time to zero. And a disk that was slow from the start never got a final block to measure. Now
only real syncs count, and so does that of a voted block.

**What no fix can give.** A validator must sync a block before it votes for it, so peers cannot stand in for its syncs as
they do for its reads. Fewer syncs in a row would raise the limit, and most of them are the engine's.

**The cost.** At 60 ms a node warns although 40 of its 42 votes were on time. If the last sync before a halt was slow, the
warning comes after half a minute of that halt.

**The test** is `syncs_of_120_ms_raise_a_warning_although_no_block_comes`, which fails with the old threshold. That of the
second fix is `the_time_of_a_sync_is_known_before_any_block_is_final_and_no_repeated_block_resets_it`.
