# In a halt, the newest blocks never reached the archives

**Up to 48 final blocks stayed out of the archives for as long as the chain stood still.** Blocks are now due by time too.

**How it showed.** An independent tester (a model) stopped two of four validators. 75 s later the newest blocks were in no archive, in 2 runs of 2.

**Cause.** The lag was counted in blocks, and only whole objects were written.

**Fix.** A whole object is due after the lag in blocks or in seconds. A block that has waited for 36 to 47 s goes into a partial object.

**Cost.** Each halt leaves up to 15 blocks in an archive twice. A chain that is slower than 16 blocks in 36 s does so all the time.

**Tests.** `the_newest_blocks_of_a_halted_chain_are_archived` and `each_block_is_due_within_fifty_seconds_and_a_running_chain_needs_no_partial_object`.
