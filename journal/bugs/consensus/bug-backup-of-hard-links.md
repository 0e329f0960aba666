# A backup of hard links passed for the data itself

**`cp -al` keeps the very files whose birth times show a copy.** A stamp that has another name when it is replaced is now spoilt.

**How it showed.** An independent tester (a model) forked a chain with such backups (V3). We had only that description, and repeated it with three validators of four.

**Cause.** We had assumed that a backup's stamp is born again when it is restored.

**Fix.** The node opens a stamp before it removes it. If the file still has a link, it gets a length that no stamp has.
The first plan spoilt it at once. But a power cut can undo the removal, and would bring a spoilt stamp back on all validators together. So the folder is synced first.

Counting links at a start was rejected: after `rm -r data && mv backup data` there is one, and a sound node with a backup has two.

**Cost.** Two syncs for each stamp that is linked, and none otherwise.

**Test.** `backups_of_hard_links_do_not_take_the_chain_back` fails without the fix.

**The fix first held up a start.** CI failed `stranded-vote` and `voters-away`, whose nodes must serve their blocks while no sync of the votes returns. We first blamed
a nearly full disk, which had failed two other runs. But the lab mocks a power cut with hard links, and spoiling those took a sync before the start.
The votes' stamp of a start is now spoilt in the background, and the running one by the next vote.
