# A full disk could prove no old block, and so deleted none

**True headers that find no room now stay in memory until there is some, so a node compares its old blocks with the archives and deletes them.** Before, a disk that had filled while an archive was away stayed full (KI118).

**How it showed.** An independent tester (a model) [filled a follower's disk](../../runs/attacking-the-archives.md#a-full-disk-stays-full). With the archive back, each start ended again and deleted nothing.

**Cause.** A block is compared with an archive only once headers lead to it from the newest set, and a header counted only once it was written. Two things then cut the way.
If the disk lacked the headers of its own last blocks, the whole file's walk failed on writing those, and so did the fallback to a certified block. And after a change of the set, the headers between had to come from peers.

| Option | Why not, or why |
|---|---|
| Prove from the node's own newest certified block, as the tester proposed | It does that already, but writes that header first. And a retired set's certificate proves nothing |
| Count a header as proven without keeping it | The file may hold a false one at that height, which would then be believed |
| Keep a file of spare room, and delete it then | New blocks take it first, as they took the tester's 5 MB |
| **Keep such headers in memory, ahead of the file** | Built. Only a full disk or quota does that, and each later walk tries to write them. They count as no copy meanwhile |

**On real processes,** a follower with 1,300 small blocks on a disk in memory was filled until it ended, and then given two working archives. Each case ran once.

| Meanwhile | The build before | Now |
|---|---|---|
| The limit on blocks was changed, which makes a new set | Deleted nothing | Deleted the oldest file |
| Nothing, and no header was lacking | Deleted the oldest file | Not run |

So we did not meet the tester's own failure, whose run has no change of the set on record. The lack of the last headers is our guess at it, and only the test shows that.
The file had 2 MB, and a node ends below 4 MB, so each of these starts still ended. With 4 MB more the node stayed up, and was ready.

**What stays.** It keeps 100,000 headers, so a node that has been down for over a day and has missed a change of the set needs room from its operator. And a file of blocks still goes only once its own headers are on the disk.

**Tests.** `a_disk_that_filled_while_the_archives_were_away_gets_room_at_the_next_start` and `so_does_one_whose_set_has_changed_since`, on a disk in memory. Both fail without the change.
The first form of the first passed without it: it lacked at most the tip's header, which is in memory anyway. Two other forms failed for the test's own faults, a power cut that took all headers and a refusal of writes that outlasted the restart.
