# A validator whose vote log was gone did not count as blank

**With a mark of a vote above the tip and no log, a start now counts those votes as lost, as it did for a log of junk.**

Two validators were killed with a `nullify` in an open view. One had both files of its log overwritten, and logged `votes may be lost`. The other had both
removed, as a repair of the file system may do, and started as if it had signed nothing in that view. With no log, the start read the files of data
format 2, and finding none of those meant no loss.

Every first start begins a log before any vote, so a mark without one proves a loss. There are two exceptions. The mark of round 0 stands for no vote. And a
folder of format 2 is judged as before: we did not establish that it has a view's files at every moment, and all validators are upgraded at once, so a
false alarm there would halt the chain. `db restore --abandon-above` leaves a mark and no log, but that mark is not above the tip.

## The recipe for a halted chain did not work with damaged logs

Two validators had empty disks, and the other two had junk in their logs. The runbook's last resort is to remove two files that say "blank". Neither existed,
since a suspected loss is worked out anew at each start, and the chain stayed at height 116. After `data/consensus` was moved aside and the node started
once, the mark was there, and removing it had the chain at 131 within 15 s. The recipe now has that step. It was tried by hand, and has no test.
