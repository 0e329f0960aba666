# journal/bugs/consensus

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A process that never had tenure made others current](bug-attested-without-tenure.md). Three primaries were each cut off 2 s after a restart, and replaced.
- [A backup of hard links passed for the data itself](bug-backup-of-hard-links.md). `cp -al` keeps the very files whose birth times show a copy.
- [A kernel that began to show birth times made every disk count as lost](bug-birth-times-that-appear.md). After a clean restart on such a kernel, four of four disks passed for copies, and the chain was still halted after 60 s.
- [A crash at the first block made every validator count as blank](bug-blank-after-a-crash-at-the-first-block.md). No disk was lost, and the chain halted for good.
- [Validators that had lost only their handovers counted as blank](bug-blank-after-lost-handovers.md). They had all their blocks and votes, and the chain halted for good.
- [Newcomers that crashed just after their first vote were blank again](bug-blank-after-the-first-vote.md). If they had made their set's first block, that set never voted again.
- [A process that had halted the chain kept its twin out](bug-cause-of-a-halt-held-its-key.md). A process on the mesh took every halt for the fault of others.
- [A checkpoint above all blocks that were left kept a chain halted](bug-checkpoint-above-all-blocks.md). Validators whose checkpoint named a set of which no node had a block stayed blank, though their disks were sound.
- [A new checkpoint made a sound disk count as blank](bug-checkpoint-made-a-disk-blank.md). A validator whose blocks all lay below the set of its checkpoint marked its disk as blank.
- [A claim of view 2^64 - 1 aborted a joiner](bug-claim-of-the-last-view.md). A guess that saves work added one to a peer's view.
- [A key that was copied into a new home passed for a newcomer](bug-copied-key-passed-for-a-newcomer.md). The mark of a newcomer vouched for whichever key the home had at its first start.
- [A running validator's copy, put back in place, forked the chain](bug-copy-of-a-running-node.md). A backup of a running node had the same stamp as its data, so copying it back changed nothing that a start looks at.
- [A crashed leader was waited for, since it had signed the last certificate](bug-crashed-leader-signed-the-last-certificate.md). When a third crashed, the next view's leader cost 1.5 s although its connection had closed.
- [A deposed home forgot that with its data](bug-deposed-home-forgot-with-its-data.md). The old primary of a failover ran on as a standby without the flag, as the runbook allows.
- [One validator's disk vouched for another's votes](bug-disk-of-another-key.md). Nothing in `data/` said whose votes it had, so a retired validator's home passed for a good disk of any key.
- [A home of an earlier release vouched for any key](bug-earlier-home-took-any-key.md). Such data names no key, and was believed at its first start.
- [An earlier release's home without its votes vouched for any key](bug-earlier-home-without-a-log.md). Its signatures tell whose it is, and with none it was believed.
- [One start on an empty disk hid an old snapshot](bug-empty-start-dropped-the-note.md). A start deleted the home's note of its last vote if its disk lacked that vote.
- [A power cut just after an epoch was marked halted the chain](bug-epoch-marked-early.md). A validator marks an epoch, and starts its engine, only once the last block of the epoch before is synced in its archive.
- [A failed `stat` hid that data was copied](bug-failed-stat-hid-a-copy.md). An error counted as "no stamp", and the same start then replaced the evidence.
- [A failed sync of the votes ended the node with a crash](bug-failed-sync-aborts.md). An error of the disk under `data/consensus` gave a panic, a backtrace and signal 6.
- [A failover could not end a halt in which another validator had restarted](bug-failover-cannot-end-a-halt.md). A restarted validator waited for the attestation of a promoted standby that nobody could call.
- [A set that had shrunk forgot its failovers](bug-failover-forgotten-by-a-smaller-set.md). Two primaries that had been replaced came back after three of seven validators were removed, and made a second chain.
- [Faithful copies on most validators halt the chain](bug-faithful-copies-halt-the-chain.md). Open.
- [When two thirds restart together, the others lead for a minute](bug-few-lead-after-a-restart.md). If f of the f + 1 validators that did not restart are faulty, there may be no block for that minute.
- [A forced failback vouched for a replaced primary](bug-forced-failback-vouched-for-its-disk.md). After a forced failover, the old primary returned under `--standby` and got `promote --force`, both as the runbook says.
- [A standby that had once signed passed for a good disk](bug-former-primary-passed-for-a-good-disk.md). Its votes ended at the last failover, and it vouched for them as the key's newest.
- [A full disk was reported as an unreadable store of blocks](bug-full-disk-under-another-name.md). A validator that started on a full disk could end with `consensus cannot read its store of blocks`.
- [A file that had grown aborted every start](bug-grown-file-aborts-every-start.md). Several files were read into as much memory as their size said.
- [A long halt outlasted the liar, the slow disk or the crashes that had caused it](bug-halt-outlasts-a-liar-or-a-disk.md). A resting chain could wait five minutes, or a hundredth of a longer halt, after any of these causes had ended.
- [A halt went on for minutes after the congestion that caused it](bug-halt-outlasts-congestion.md). In a long halt each validator pings the others.
- [A liar that showed a final header and kept its block halted the chain](bug-header-without-its-block.md). When a node has verified a final header and its block has not come within a second, it gives the certificate to the engine, which fetches the block from its voters.
- [An image passed for sound after one start under another path or key](bug-image-started-elsewhere.md). Every start takes a disk further, also one that cannot see the mark in memory.
- [During a halt at an epoch's end, nobody was blocked for invalid pieces](bug-invalid-pieces-excused.md). From the first sight of an epoch's last block, every invalid piece was excused.
- [A key that was added again deposed no old home](bug-key-that-returned-deposed-nobody.md). Two keys left the set, and came back on new machines.
- [A killed start with a wrong key cost a sound disk](bug-killed-start-with-a-wrong-key.md). A key got its disk back only if the other had got as far as naming it.
- [A lagging leader could stream transfers that no longer applied](bug-lagging-leader-streamed-stale-transfers.md). A leader that could not get one of the blocks above its head drafted as if that block did not exist.
- [At an epoch's end, a leader could close the next epoch's stream](bug-leader-closed-the-wrong-stream.md). A leader sent its block's header in the wrong turn, so nobody could vote for it.
- [A leader outran its link](bug-leader-outran-its-link.md). On links of 8 or 3 Mbit/s, a backlog made views fail, with gaps of 9 to 11 s.
- [A leap outlives its epoch's keys](bug-leap-outlives-its-scheme.md). The store of recent blocks is given one leap at a time, and the validators' keys for that leap are kept until the store has checked it.
- [A leap to a tip that was only in memory](bug-leap-to-a-tip-in-memory.md). Consensus skips ahead to a tip from peers, which we call a leap, only once the archive has synced that tip.
- [Leases did not count a suspension](bug-leases-slept-with-the-machine.md). A primary whose machine woke from a suspension still counted on leases that its peers had long let go.
- [Liars could add tens of thousands of views to a halt](bug-liars-add-views.md). In a model, 99 liars that took turns to wake the others made 58,144 views in a day.
- [A liar could give tenure to two processes](bug-liars-gave-leases-to-both-twins.md). Tenure lasted on f + 1 leases and began with a quorum, so the two groups needed only one validator in common.
- [One liar's junk filled every honest disk](bug-liars-junk-filled-the-disks.md). A validator synced each proposed block while it still waited to see whether the block had a parent.
- [A liar's terms held up a promotion](bug-liars-terms-held-up-a-promotion.md). One liar of seven raised its own term 28 times a second.
- [Loading the first state vouched for a founder](bug-loaded-state-vouched-for-a-founder.md). `init --accounts-file` and `db refound BACKUP` set the mark in memory, so founders that had lost their homes could begin a second history by repeating their setup.
- [Views without finality used up files, disk and memory](bug-long-halt-exhausts-files.md). In a long halt, validators rest at every eighth view for up to five minutes, or longer after eight hours, until one of them connects or can vote again.
- [A chain that had been halted for ten minutes did not start again](bug-long-halt-never-ends.md). A validator asks each peer for at most 16 old certificates a second, and does not pass them on.
- [Lost votes were excused by a tip that was only in memory](bug-lost-votes-excused-by-a-tip-in-memory.md). A start overlooks the loss of a final view's votes only once the archive has synced the tip that shows that view to be final.
- [Marks of a lost disk outlived their key](bug-marks-outlived-their-key.md). Three former standbys got new keys, replaced three of four validators, and were down for two seconds across the handover.
- [An old block holds back the next epoch](bug-old-block-holds-back-the-next-epoch.md). A block that the archive cannot take holds back a leap, but not the next epoch of a validator that is running.
- [Old data passed once its successor was deleted](bug-old-data-moved-back.md). Data that was moved back, or copied before its first start, had nothing to be compared with.
- [A file of old blocks that could not be deleted ended every start](bug-old-file-that-cannot-be-deleted.md). With `history_blocks`, the failure to delete an old file was reported as the failure to write a new block.
- [One lie kept a newcomer from ever voting](bug-one-lie-kept-a-newcomer-shut.md). A validator now asks the others again whenever claims from before its set would open its fence, and not only when too few others remember.
- [A cut in one direction let two processes sign with one key](bug-one-way-cut-between-twins.md). A process kept tenure while bytes arrived, though its peers no longer heard it and had gone to its twin.
- [Other folders in the home marked a sound disk as lost, or hung the start](bug-other-folders-in-the-home.md). Each start looked for a higher stamp in every entry of the home, and took any error for a copy.
- [A snapshot that lacked one vote passed after a power cut](bug-power-cut-undid-the-note.md). A vote left before its note was synced.
- [A private validator never met a wholly new set](bug-private-validator-never-met-a-new-set.md). On a private chain, one validator was down while the three others moved to new machines.
- [A founder that restarted before the first block gave a second lease](bug-restarted-founder-forgot-its-lease.md). Every process that found a chain without a block took itself to owe no lease.
- [A peer that restarted gave a second lease](bug-restarted-peer-forgot-its-lease.md). A validator forgot its leases at a restart, and at once helped another process with that key to tenure.
- [A retired voter never opened its copies of final blocks](bug-retired-voters.md). The blocks that a validator voted for are kept with the archive, which every node opens, and no longer only with consensus.
- [One flipped bit on each voter's disk halted the chain for good](bug-rot-in-a-voted-block.md). A notarized block had one copy on each voter, and any damage made that copy worthless.
- [After three failovers at once, nothing said why the chain stood](bug-silent-halt-after-failovers.md). The halt was right, but the warning by which the runbook finds its recipe never came.
- [Bug: the first block of an epoch was dropped before its proposal](bug-slices-dropped-before-their-epoch.md). A relay keeps the slices of a coming epoch, whether or not anything holds them.
- [A slow disk under the home slowed the chain in silence](bug-slow-home-unwarned.md). Since votes wait for their note, the home's disk matters too, and nothing timed it.
- [A validator was slow to return to a long halt](bug-slow-return-to-a-halt.md). It fetched each missed view's certificate in a message of its own, at 16 a second from each peer.
- [A disk that kept a validator from voting raised no warning](bug-slow-syncs-unwarned.md). The warning `slow_sync` took a vote to wait for one sync, and it waits for five or six.
- [With a third of the validators down, the slowest lowers the load](bug-slowest-sets-the-size.md). Blocks then shrink to what the slowest validator votes for in a block time, even if smaller blocks make it no quicker.
- [Old votes passed beside a current home](bug-snapshot-beside-a-current-home.md). The note in `trust/` had only the number of a start, and was held only against the blocks.
- [A snapshot from just before a crash passed for the current disk](bug-snapshot-of-the-last-view.md). The home's note followed the votes by a block or two, named only a round, and was never synced.
- [Marks that stood still, and an image that its own term deposed](bug-stale-marks-and-images.md). A mark that may have stood still puts the disk in doubt, even with `trust_disk`.
- [On NFS, `chown` passed for a copy, and a copy for the original](bug-stamps-on-nfs.md). NFS may show neither birth times nor generations.
- [Without birth times, `chown` passed for a copy, and a copy for the original](bug-stamps-without-birth-times.md). The time of an inode's last change stood in for its birth, and the stamp of each vote did nothing.
- [A flag that was left on ended the chain](bug-standby-flag-marked-a-sound-disk.md). Three promoted standbys crashed, and were restarted with `--standby` still on their command lines.
- [The standbys of newcomers passed for newcomers](bug-standbys-passed-for-newcomers.md). Three of four validators were replaced at one handover, and the link to their standbys' site failed just after it.
- [One start before the disks were mounted ended the chain](bug-start-before-the-mount.md). A run that signed nothing made the true disks count as lost, for good.
- [An incomplete voter did not serve its only copy of a final block](bug-stranded-vote.md). A node fetches the history down to the blocks that it voted for, and archives those, also while its state is incomplete.
- [A process that could not sign kept its twin from signing](bug-stuck-process-held-its-key.md). A process kept the rank of its last vote for ever.
- [A second process passed for a restart](bug-twin-passed-for-a-restart.md). A young process was answered at once if the last connection with its key had been reset.
- [Two homes of a key that was yet to be added both vouched](bug-two-homes-of-a-pending-key.md). Two newcomers failed over while their change was pending and a validator was down.
- [Newcomers that were upgraded before their first vote counted as lost](bug-upgraded-newcomer-counted-as-lost.md). If most of a set was new, an upgrade in the second after its handover left the chain halted.
- [A log of votes that had lost its end passed for whole](bug-vote-log-lost-its-end.md). Zeros at the end of the log look like a write that a power cut prevented, so sent votes were forgotten in silence.
- [A validator whose vote log was gone did not count as blank](bug-vote-log-that-is-gone.md). With a mark of a vote above the tip and no log, a start now counts those votes as lost, as it did for a log of junk.
- [A voted block was read only once](bug-voted-block-read-once.md). If no validator could read a notarized block at its start, the chain stayed halted after the disks had recovered.
- [Voters deleted the only copies of a final block](bug-voted-blocks-deleted.md). A validator syncs every block to `data/chain/voted/` before it votes.
- [One undecided validator kept a bare quorum from voting](bug-waiting-for-a-poll.md). A validator that may not vote yet asks every member for its attestation, every 3.5 s.
- [One start with the wrong key made a sound disk a lost one](bug-wrong-key-cost-a-sound-disk.md). Naming the key of a disk could not be undone.

## Replaced

- [The runbook called an old backup as safe as an empty disk](bug-backup-called-safe.md). The runbook now has a recipe that marks a backup as blank before the node starts on it.
- [A restored backup lost its mark of a blank disk if its state went back to genesis](bug-backup-lost-its-mark-at-genesis.md). Replaced by restored-data.
- [One bad inode among the files of consensus ended every start](bug-bad-inode-in-the-votes.md). Replaced by vote-log.
- [A crash, a rollback and an upgrade made a sound validator count as blank](bug-blank-after-a-rollback.md). The two files of a view's votes then disagreed, which a start took for damage.
- [Blocks grew to 22 times the load behind a backlog](bug-blocks-grow-behind-a-backlog.md). A backlog's size has no say in that of a block.
- [Copies of whole homes that never ran can begin the chain again](bug-copies-of-new-homes.md). Open, and no rule in the nodes can close it.
- [Damaged blocks cost a validator its votes, and two forked the chain](bug-damaged-blocks-cost-the-votes.md). Replaced by vote-log.
- [Validators with damaged votes skipped a new set's first block](bug-damaged-votes-in-a-new-set.md). A validator that had lost both copies of some votes marked its disk as blank.
- [The consensus engine panics on a damaged file](bug-engine-panics-on-damage.md). Replaced by vote-log.
- [Lost votes passed for a view that had none](bug-foreign-page-beside-an-empty-file.md). If one file of a view held another view's page and the other was empty, a start dropped both and did not mark the disk as blank.
- [A validator took back votes that were lost for good](bug-lost-votes-taken-back.md). Replaced by vote-log.
- [The runbook swapped old data back in without marking it](bug-old-data-swapped-back.md). "Replace a disk" told the operator to swap `data.old` back in if the new disk did not become whole.
- [An old disk error made a start take damage for a failing disk](bug-old-disk-error-hid-damage.md). Replaced by vote-log.
- [A start during a disk's outage marked the disk as blank, and three halted the chain](bug-outage-marked-disks-blank.md). A node that could read none of its blocks took its disk for wiped, and kept that mark.
- [One refused `open` cost a validator its votes, and two forked the chain](bug-passing-error-cost-the-votes.md). Replaced by vote-log.
- [A primary that was away while its twin signed passes for a good disk](bug-primary-that-was-away.md). Open, and no rule in the nodes can close it.
- [On an old chain, a joiner that restarted early hung for minutes](bug-restart-after-a-leap.md). At its start, consensus cuts the range of epochs that its store of recent blocks must search to the newest 17, and deletes the files of older ones.
- [A set that had shrunk still began again from its handover](bug-shrunk-set-began-again.md). The fix for wiped sets allowed as many blank old members as the old set could lose.
- [Slow syncs keep a validator off duty](bug-slow-syncs-keep-off-duty.md). The promises say that a complete node with a slow disk stays on duty.
- [A snapshot from the time of a rollback goes unnoticed](bug-snapshot-during-a-rollback.md). Open, and no rule in this build can close it.
- [A rollback before the first block hid the loss of all blocks](bug-stale-no-block-yet.md). A founder notes that it has no block yet, and an earlier build never removes that note.
- [The evidence for a vote did not name its fees](bug-transition-without-its-tariff.md). An execution under one protocol's fees could pass for one under another's.
- [Votes that could not be read for a while were given up](bug-unreadable-votes-given-up.md). Replaced by vote-log.
- [Votes that had been taken back made up for a later loss](bug-votes-taken-back-twice.md). Replaced by vote-log.
- [A wiped set began again from its handover](bug-wiped-set-began-again.md). A new set may still be mostly blank, but no longer if n - 2f members of the old set are blank in it.
- [Wrong bytes in a journal cost a validator its votes, and two forked the chain](bug-wrong-bytes-in-the-votes.md). Replaced by vote-log.
- [A start believed the wrong one of a view's two files of votes](bug-wrong-file-of-votes-believed.md). Replaced by vote-log.
