# A returning node filled its disk with old blocks

**A node with a short history fetched every block above its old pieces, ran out of room, and never started again.** Fetches of old blocks now spend [an allowance](bug-fill-ran-the-disk-full.md), as the fill does.

**How it showed.** An independent tester (a model) kept nodes with 28 MiB and `history_blocks = 64` away for 2,150 blocks (L1). With the fill off, they fetched 26 MiB and exited within 20 s. An incomplete node frees no room, so each later start failed too.

**Cause.** A low disk stopped only the fill, which is the one thing that would have made those blocks needless.

**Fix.** A fetch in the background stops before the disk is low, and leaves room for another copy of an incomplete state. One that a roll or a replay waits for stops at the fill's reserve. The newest 32 blocks never wait.
Not beginning a fetch that will not fit lost on reasoning: the size of old blocks can only be guessed from new ones.

**Cost.** A node whose history does not fit now says so in its log, and does not become durable. Old headers are not rationed.

**Tests.** `a_fetch_of_old_blocks_waits_once_it_has_used_up_its_room` and `old_blocks_never_make_a_disk_low_nor_take_the_room_of_the_state`.
