# journal/bugs/recovery

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A folder in `backups` gave no headers](bug-backups-gave-no-headers.md). Once every node had lost the headers of some heights, a sound backup gave neither their blocks nor its state.
- [A bad sector at the end of the state's log ended the node](bug-bad-sector-at-the-logs-end.md). An append fails if the kernel cannot read the sector that it continues.
- [Without direct reads, a check dropped the last good copy](bug-check-dropped-the-last-copy.md). On a file system such as ext4 with `data=journal`, looking for rot destroyed the cached copy from which it could have been mended.
- [A claimed piece had a joiner list all of its holes](bug-claimed-piece-listed-every-hole.md). One peer could raise a slow joiner's memory by over 100 MB, just by saying that it was busy.
- [A copy that nobody synced](bug-copy-never-synced.md). At its start, a node now syncs each file system that has its state, its blocks or its checkpoint.
- [A crash ended a node's turn at the gate](bug-crash-ended-a-turn.md). A validator that crashed after `safe-to-stop`, and was restarted at once, forgot its turn, so a second one of four passed too.
- [`kestrel db` left files of root in a node's state](bug-db-commands-as-root.md). `kestrel db` now refuses to run as any user but the node's own.
- [Blocks that were about to be dropped counted as copies](bug-doomed-blocks-were-copies.md). On a young chain `safe-to-wipe` passed on the only keeper, and its first blocks were lost.
- [A doubt about a piece deleted the blocks that it needed](bug-doubt-deleted-blocks.md). With the fill off, one flipped byte in a seal made a node delete the blocks above its only whole piece.
- [A drip of state ended a roll, and the next came late](bug-drip-ended-a-roll.md). Beside a complete liar that dripped its state, nodes rolled a part of their backups and then waited for minutes.
- [A node that had met damage said `durable` on a rotten piece](bug-durable-on-a-rotten-piece.md). After a refill, a node called itself durable while only a quarter of its state had a sound copy.
- [The headers of a peer on `441817a2` were guessed](bug-earlier-peers-headers-were-guessed.md). `safe-to-wipe` took such a peer to have every header if it gave the first.
- [A failed sync was forgotten at the next start](bug-failed-sync-forgotten.md). After a failed sync, Linux keeps the pages readable and never writes them.
- [A failed sync of a copy was only a warning](bug-failed-sync-of-a-copy.md). If the disk had failed to write a copied state, the node warned and then called it held.
- [A backup's certificate was served unchecked](bug-false-certificate-from-a-backup.md). A node passed on whatever certificate a folder in `backups` had beside a true header.
- [Two liars made the only keeper safe to wipe](bug-false-claims-of-blocks.md). `safe-to-wipe` believed any two claims to hold a block, whatever f was.
- [A false piece hid the true ones](bug-false-piece-hid-true-ones.md). A folder in `backups` with a newer piece of another chain, or of an abandoned fork, kept a sound backup from bringing the state back.
- [A fill asked for more than its room](bug-fill-asked-for-more-than-its-room.md). A fill still ran a small disk full, because replies on their way did not count against its allowance.
- [A fill ran the disk full between two looks](bug-fill-ran-the-disk-full.md). A joiner with too little room ended within seconds, though its fill was meant to wait.
- [A file of another chain counted as the history](bug-foreign-file-counted-as-history.md). A wrong file of blocks made a node call itself durable, and deny final transfers.
- [A follower counted copies of the state by hearsay](bug-hearsay-of-the-state.md). Two of seven validators could tell a follower that all seven held the state, and its only copy was wiped.
- [A hung folder in `backups` stalled every client](bug-hung-backup-stalled-clients.md). One request for an old block, while a file server was away, silenced all streams of payments on that node.
- [A node whose disk hung did not know that it was behind](bug-hung-disk-counted-as-a-copy.md). It still counted as a copy of the state, so `safe-to-stop` let the last real copy go, and it accepted transfers that it never passed on.
- [Liars can delete the blocks that they have shown](bug-liars-delete-what-they-showed.md). If at most f validators kept a block, `safe-to-wipe` went by two nodes that sent it, and both could be liars.
- [Declaring blocks lost gave up their headers too](bug-lost-blocks-gave-up-their-headers.md). With `lost_blocks`, a node was ready without headers that few others had.
- [One lost cell kept all other accounts from being rebuilt](bug-lost-cell-blocked-all-others.md). If every state was lost and the only backup lacked a few accounts, a roll stored nothing at all.
- [A lost run hid a machine's sound pieces from its peers](bug-lost-run-hid-sound-pieces.md). A node whose newest piece had lost its cells was too slow to say that it had others, so the state was not rebuilt.
- [Many gaps hid the blocks below them](bug-many-gaps-hid-older-blocks.md). A new node never copied the sound blocks below the highest 256 ranges of a damaged archive.
- [Mending from rotten peers fetched too much](bug-mending-from-rotten-peers.md). Changes that rebuild a subtree with the wrong hash are kept as a guess, and a chunk that is too large to repair is divided.
- [Missing files of handovers passed for sound](bug-missing-handovers-passed-a-reading.md). A node that had lost both files still counted as a copy after reading its disk back.
- [The newest file of the state was not missed](bug-newest-file-not-missed.md). If the newest segment of the log was deleted, the store opened at an earlier block as after a power cut, and `kestrel db verify` called it sound.
- [A returning node filled its disk with old blocks](bug-old-blocks-filled-the-disk.md). A node with a short history fetched every block above its old pieces, ran out of room, and never started again.
- [One host with three addresses made a wiped node ready](bug-one-host-made-a-node-ready.md). A follower counted each address of a peer as a copy, and was ready without blocks that one machine had.
- [A validator could not be wiped if only followers shared its old blocks](bug-only-followers-keep-a-validators-blocks.md). `safe-to-wipe` then never passed.
- [Peers counted a state that its holder did not call complete](bug-peers-counted-an-incomplete-state.md). A validator told the mesh that it was complete while its own status said otherwise.
- [Pieces beyond the working set were not put together](bug-pieces-beyond-the-working-set.md). If the last copies lay on more than eight followers, the state did not come back.
- [A wiped follower was ready before it had met the other followers](bug-ready-before-meeting-the-keepers.md). For about a second after its start, a keeper with no old block passed `/health/ready`.
- [`/health/ready` counted unread rot as a copy](bug-ready-counted-unread-rot.md). A replaced validator was ready on the word of peers whose states had rotted unnoticed, so the next wipe could take the last sound copy.
- [`/health/ready` took an archive's listing for a copy](bug-ready-on-an-archives-listing.md). With one archive and a keeper, replacing machines by `/health/ready` wiped the last sound copy of final blocks.
- [Machines were ready on a snapshot that they had not read](bug-ready-on-an-unread-snapshot.md). Machines that started from one rotten snapshot were each ready before they had met the rot.
- [`/health/ready` overlooked declared blocks that had turned up](bug-ready-overlooked-found-blocks.md). Replacing four machines by `/health/ready` wiped all four copies of blocks that had once been declared lost.
- [Readiness overlooked keepers outside the working set](bug-ready-overlooked-the-keepers.md). Replacing three keepers in turn by `/health/ready` erased the old blocks everywhere, with no fault.
- [Most nodes were ready without a reading](bug-ready-without-a-reading.md). A validator with its fill off was ready over unread rot, and the next wipe took the last copy of a block.
- [A reboot ended a turn that the disk had refused to note](bug-reboot-ended-an-unnoted-turn.md). Two validators of four passed `safe-to-stop` within one turn, and the chain halted.
- [Records out of order overflowed the stack](bug-records-out-of-order.md). The check of whether a frame divides a cell went down for ever if the frame's records were not in order.
- [A roll kept a wrong guess about who paid the account fee](bug-roll-kept-a-wrong-fee-guess.md). A sound backup could fail to restore, because an answer about the fee outlived the range of blocks that it was made for.
- [A roll ran out of guesses at the height of the upgrade](bug-roll-ran-out-of-guesses.md). With over about 28 blocks of `385e602` above a piece, a chain with an account fee could not be rolled, even if none of them had paid an empty account.
- [A rotten file of the state stayed while the chain was idle](bug-rotten-file-stays-on-an-idle-chain.md). A node that had found rot in its log or in the hashes of a run did not replace that file unless blocks had transfers.
- [A slow fill had all of its holes listed](bug-slow-fill-listed-every-hole.md). A healthy joiner whose fill was slow read all its partial cells and listed their holes in memory, again and again, though nothing could be rolled.
- [A snapshot could hold no accounts](bug-snapshot-without-accounts.md). `kestrel db snapshot` reported success on a node that was still filling.
- [A line of payments took a sweep for each link](bug-sweep-for-each-link.md). With an account fee, a few dozen valid transfers could make a roll sweep the whole state as often.
- [`safe-to-wipe` took a peer's two addresses for two copies](bug-two-addresses-were-two-copies.md). The gate passed with one other copy of the old blocks, where it promises two.
- [Two operators passed a gate at once](bug-two-operators-passed-a-gate.md). Each node counted the other, so two of four validators were both safe to stop, and two of three keepers both safe to wipe.
- [`safe-to-wipe` overlooked blocks that the node had not proven](bug-unproven-blocks-were-overlooked.md). The gate passed on the only copy of blocks below a gap in the headers.
- [A block that a backup failed to give was called gone](bug-unread-backup-was-gone.md). After one passing read error in a folder of `backups`, the node answered 410, which no client retries.
- [An upgrade vouched for a state that was lost](bug-upgrade-vouched-for-a-lost-state.md). A validator that lost its state's disk and came back with a new build was ready without any reading, and the next wipe lost accounts.
- [`wait --for history` read nothing](bug-wait-for-history-read-nothing.md). The runbook's only check before `history_blocks` passed at once over rot, and the other nodes then deleted the last sound copies.
- [With an encrypted key, a wait judged another node](bug-wait-judged-another-node.md). `kestrel wait --for durable` passed for an empty home whose node was down, and the runbook's next line deletes the old data.
- [A fill that waited for room asked for a restore](bug-waiting-fill-asked-for-a-restore.md). Beside three complete peers, a node with a nearly full disk said that no reachable disk had the state.
- [A node that had just become whole jumped over one block](bug-whole-node-jumped-over-one-block.md). Its `fill` fell from 1 to 0, which breaks `keeps-state`.
- [`safe-to-wipe` overlooked blocks that could not be read just then](bug-wipe-overlooked-unreadable-blocks.md). The gate passed on the only node with some blocks, because its disk failed to read them for a while.
- [The only sound state was safe to wipe beside unread rot](bug-wiped-beside-unread-rot.md). Three validators with the same 8 KB rotten said `complete`, so the fourth was wiped and accounts were lost.
- [What a tester found in refounding and in the gates](bugs-a-tester-found-in-refounding.md). A home now refuses to begin a chain on which it has been, whichever genesis file it holds, and a node refuses the blocks of another chain.

## Replaced

- [A node never went back to an anchor that its peers could complete](bug-anchor-refused-for-good.md). Replaced by one-way-to-recover.
- [One bad inode among the files of the state ends every start](bug-bad-inode-in-the-state.md). This bug is open.
- [One bad sector kept a node from starting, or took it off duty](bug-bad-sector-taken-for-outage.md). Replaced by seals.
- [The last good copy was dropped from the page cache](bug-cached-copy-dropped.md). Replaced by seals.
- [Cached frames vouched for a torn one](bug-cached-frames-vouched-for-a-torn-one.md). Replaced by seals.
- [Cells that skipped blocks had changed were lost](bug-changed-cells-lost-after-a-jump.md). Replaced by one-way-to-recover.
- [A `db` command made a rewind in the place of the node](bug-db-command-made-the-rewind.md). Replaced by one-way-to-recover.
- [A deleted segment of the log was not replaced](bug-deleted-segment.md). A segment of the state's log that is deleted under a running node now counts as damaged, so the node begins a new one and writes its state anew.
- [Pooling failed on holes in which many leaves differ](bug-digest-hid-a-leaf.md). Replaced by one-way-to-recover.
- [Each `db verify` wrote one more copy of the state](bug-each-verify-wrote-a-copy.md). `kestrel db verify` now writes the state anew only once for a damaged segment of the log.
- [Peers on `441817a2` counted by their word](bug-earlier-peers-counted-by-their-word.md). During an upgrade, `safe-to-wipe` let the only keeper of the history go.
- [A passing error was taken for a rotten anchor](bug-error-taken-for-a-rotten-anchor.md). Replaced by one-way-to-recover.
- [The first state of a later anchor was deleted](bug-first-state-of-a-later-anchor.md). Replaced by one-way-to-recover.
- [Four bugs that came with the fixes for rot under the page cache](bug-four-after-the-cached-copy.md). Replaced by seals.
- [Synced frames went into a segment that a copy had replaced](bug-frames-went-into-a-replaced-segment.md). A damaged segment of the state's log is now closed and measured under one lock, and an empty one is given up.
- [An error in saving a hint failed a start](bug-hint-failed-a-start.md). Replaced by seals.
- [A power cut and a few damaged cells lost the state](bug-jump-after-a-power-cut.md). After a power cut, a complete validator no longer takes the archive's last root as its head unless f + 1 others are complete there.
- [A jump could not be undone](bug-jump-could-not-be-undone.md). Replaced by one-way-to-recover.
- [A jump after a rewind left the kept state behind](bug-jump-left-the-kept-state-behind.md). Replaced by one-way-to-recover.
- [A kept state was deleted beside a damaged file](bug-kept-state-deleted-beside-a-damaged-file.md). Replaced by one-way-to-recover.
- [A kept state was deleted on a low disk, and it was the last copy](bug-kept-state-deleted-on-a-low-disk.md). Replaced by one-way-to-recover.
- [The blocks that a kept state held back could fill the disk for good](bug-kept-state-held-back-blocks.md). Replaced by one-way-to-recover.
- [A kept state had the missing accounts, and the node did not take them](bug-kept-state-left-unused.md). Replaced by one-way-to-recover.
- [Ranges were lost although one disk and the blocks had all of them](bug-missed-changes.md). Replaced by one-way-to-recover.
- [Validators jumped on each other's word](bug-mutual-jump.md). A validator now counts another as a reason to jump only if that one is above its own height.
- [One validator could keep the others from undoing a rewind](bug-one-validator-held-the-undoing.md). Replaced by one-way-to-recover.
- [Half a second of read errors destroyed the whole state](bug-outage-taken-for-lost-state.md). Replaced by seals.
- [Three ways to lose a log that was only partly cached](bug-partly-cached-log.md). Replaced by seals.
- [Sectors that failed for some seconds were given up for good](bug-passing-errors-taken-for-bad-sectors.md). Replaced by one-way-to-recover.
- [One report of pooling held the chain](bug-pooling-report-held-the-chain.md). Replaced by one-way-to-recover.
- [A state that was put back passed for whole, and the one that worked was deleted](bug-put-back-state-passed-for-whole.md). Replaced by one-way-to-recover.
- [Ranges that no disk could confirm were lost](bug-ranges-that-no-disk-could-confirm.md). Replaced by one-way-to-recover.
- [A repair wrote runs as of a frame that the device lacked](bug-repair-outran-the-log.md). Replaced by seals.
- [Lost changes that later frames had repeated](bug-repeated-leaves.md). Replaced by one-way-to-recover.
- [A replay deleted the blocks that the kept anchor needed](bug-replay-deleted-the-kept-anchors-blocks.md). Replaced by one-way-to-recover.
- [The rescue of cached cells filled the disk](bug-rescue-filled-the-disk.md). Replaced by seals.
- [A rewind deleted the newer state](bug-rewind-deleted-the-newer-state.md). Replaced by one-way-to-recover.
- [A rewind went back to an anchor that had rotted](bug-rewind-to-a-rotten-anchor.md). Replaced by one-way-to-recover.
- [Validators rewound and undid without ever backing off](bug-rewinds-without-end.md). Replaced by one-way-to-recover.
- [A rewound state kept a disk full](bug-rewound-state-kept-a-disk-full.md). Replaced by one-way-to-recover.
- [After a rewind, the older state passed for whole, and the newer one was deleted](bug-rewound-state-passed-for-whole.md). Replaced by one-way-to-recover.
- [The runbook let a node roll back while it kept an older state](bug-rollback-beside-an-anchor.md). Replaced by one-way-to-recover.
- [Rot in the log of a partly held state left accounts unavailable](bug-rot-after-a-jump.md). Replaced by one-way-to-recover.
- [One rotten byte on each validator lost the whole state](bug-rot-on-every-disk.md). Replaced by seals, but for the crown.
- [Rot under the page cache](bug-rot-under-the-page-cache.md). The scrub and `kestrel db verify` now compare the device with the page cache, and write anew from the cache what the device has lost.
- [After a jump, a salvage fetched the state beside the fill](bug-salvage-beside-the-fill.md). Replaced by one-way-to-recover.
- [A salvage fetched each account twice from every peer that held it](bug-salvage-fetched-accounts-many-times.md). Replaced by one-way-to-recover.
- [A newer file could not be set aside while a state is kept for a bad sector](bug-second-fault-while-a-state-is-kept.md). Replaced by one-way-to-recover.
- [A slow peer held the undoing of a rewind](bug-slow-peer-held-the-undoing.md). Replaced by one-way-to-recover.
- [A slow return beside a silent validator](bug-slow-return-beside-a-silent-validator.md). A validator that lacks a few cells now jumps as soon as f + 1 others are further on, complete or not.
- [A validator gave up the only whole state while its blocks were still coming](bug-snapshot-given-up-for-a-slow-download.md). Replaced by one-way-to-recover.
- [A start built on an end of the log that only the page cache had](bug-start-built-on-a-cached-end.md). Replaced by seals.
- [A state that could not be linked was given up](bug-state-given-up-without-links.md). A node that cannot keep its state as hard links now stops at a bad sector, and gives up nothing.
- [A kept state was put back although it had new bad sectors](bug-state-put-back-with-new-damage.md). Replaced by one-way-to-recover.
- [A kept state was put back although the blocks since were gone](bug-state-put-back-without-its-blocks.md). Replaced by one-way-to-recover.
- [One sender with many payees kept its range from being recovered](bug-too-many-payees.md). Replaced by one-way-to-recover.
- [Validators that are wiped in turn lose the state, and nothing said so](bug-validators-wiped-in-turn.md). A validator votes long before it holds the state, so wiping each as soon as the last one votes can destroy every copy.
- [`db verify` said `sound` of a rotten disk while a rewind was due](bug-verify-before-a-rewind.md). Replaced by one-way-to-recover.
- [Weak sectors made a node put its old state back again and again](bug-weak-sectors-restart-the-node.md). Replaced by one-way-to-recover.
