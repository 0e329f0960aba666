# A node that had met damage said `durable` on a rotten piece

**After a refill, a node called itself durable while only a quarter of its state had a sound copy.** Any damage now has all pieces read, and the node is not durable meanwhile.

**How it showed.** An independent tester (a model) rotted a follower's state and removed its log. It filled again, `/health/durable` passed, and `db backup` failed, in five runs of five.
With the log kept, that happened in one of three. It lasted about 10 s on a small state. The recipes delete old data on that word.

**Cause.** The search after damage read only the head's cells. A piece whose files the head no longer used kept counting until the slow scrub came by, so the new cells were not sealed. A restart also forgot what a check had found.

**Fix.** Each lap of the search doubts every piece, and an opening doubts those that have keys which the head lacks. Doubted pieces are checked at once.

**Options that were not built.** The mark `suspect` in the log could outlast a restart, but a store without a head has no log. A file for the purpose cannot be made on a full disk, and earlier builds would leave it behind.

**Cost.** After damage the state is read twice, and not once. A node that restarts while it mends after a jump reads its pieces once more.
One that restarts between its refill and its first new seal still believes the old piece until the scrub meets it, as with any rot that nothing has read.

**Test.** `a_rotten_piece_stops_counting_though_no_head_is_left_to_read_it`.
