# Many gaps hid the blocks below them

**A new node never copied the sound blocks below the highest 256 ranges of a damaged archive.** The survey now asks again below a full reply.

**How it showed.** An independent tester (a model) rotted 300 blocks on the only node that kept the history (L2). After 75 s a new node still lacked 445 that the first one served, and counted them as lost. With 200 it got all.

**Cause.** A reply of `held` lists 256 ranges, and the rest were taken as absent. After its first failure, a fetch asks only for what is offered.

**Fix.** `survey::held` goes on page by page.

**Cost.** A round trip for each further 256 ranges. A liar could list ranges for ever, so the pages end after one round of the survey, or at `MOST_RANGES`.

**Test.** `the_blocks_below_more_gaps_than_one_reply_lists_are_fetched`.
